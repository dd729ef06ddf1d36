# A repair yields to queries while two replicas are well

**Problem.** Under Peak on 96 workers at 3ff2fc71, a worker came back with an empty disk. For 25 s of its rebuild, wide queries took 4 to 6 s. While it was simply gone they had taken under 1.5 s.

**How I knew.** Its two mirrors carried its queries, and were each 15 to 30% idle. The rebuild lasted 45 s, and took every table from one of them. That one's export, calls and network then used about a third of its core.
Tasks moved to the other mirror, and both had under 5% of idle time. One of the two was the last worker in 84% of the wide queries. A move's copies already gave way to tasks, but a repair's never did.

**Decision.** The controller marks a copy as one that can wait if two other workers hold each of its keys. Its source then uses idle time, and at least a third of the time (`BackgroundThrottle`).
A tile on its last replica, and whatever a load or a cutover waits for, are copied at full speed as before.

| option | why not |
|---|---|
| Treat it as a throttled move | A warm-up of up to a minute follows such a copy, and would hold up that worker's next repair |
| Stop yielding under overload, as a move does | A burst of wide queries counts as overload. The copy would then take the time that is needed to end it |
| Copy from both mirrors | Tasks already move between them, so only the sum counts |

**Cost.** Under full load a tile may stay at two replicas three times as long. A copy that has begun keeps its pace if a second replica is lost. If two mirrors cannot carry the queries at all, their overload lasts longer.

**The gain is not shown yet.** On one machine, two mirrors shared a core at 80% of their capacity while the third fetched 389 MB. In three runs each, by turns, the p99 was 0.10, 0.17 and 0.11 s without yielding, and 0.07, 0.08 and 0.20 s with it.
The last of those had its worst wait before the copy began. On loopback a copy costs its source too little to fill the core: the one that I timed took 5.5 s. Only a run on separate machines can decide.

## Not a fault

In the same run, 32 statements failed with 58000 or 08007 during the two cuts. Only the gateway that was cut off logged the loss of the catalog.
The controller's coordinator used about half of its two cores. The repairer's thread, which asks the workers about each new commit, had a tenth of a core. Nothing waited for it, and it was left alone.
