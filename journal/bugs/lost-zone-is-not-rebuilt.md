# A lost zone was rebuilt only by hand

**Mended.** The review of 7e613a31 listed it against the promise that a cluster heals unasked. Every tile stayed on two replicas until somebody called `system.rebalance()`.

**Cause.** The grace period never ran for a zone that was absent as a whole, because the others might lack room, and nobody knew their room.

**Fix.** Workers report their free space. `LostZones` gives a zone up after ten grace periods, which is 15 minutes by default, if every other disk could take its new share and as much again for merges. Otherwise it logs that, and asks again after each grace period.
One grace period lost: a zone usually returns within minutes, and the rebuild copies half as much again as the others hold.

**Test.** Two tests of `HealingTest` lose a zone, with and without room. Without the fix the zone kept its tiles in both.

**Cost.** A zone that is away for longer gets its tiles by a second move. Workers that share one disk each count its free space, so the estimate is too hopeful there.
