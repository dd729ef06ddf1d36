# The clock of an external ZooKeeper could change what a time means

**Found by** a reading of [the fix that dates commits](../versions-and-times.md).

**How it showed.** With `--zookeeper`, the leader's clock went back, as when a leader with a slower clock takes over. A commit then got a time that had already been resolved, so that time came to mean a later version, and periods of `system.added` could skip rows. This was shown on the store in memory, with a plain ZooKeeper's times.

**Cause.** Only the built-in servers make their times rise.

**Fix.** Where times come in plain milliseconds, `ResolvedTimes` notes the latest resolved time with its version, and refuses with 72000 any later answer that contradicts such a note. A note stays for as long as a backdated commit is in history.
Waiting five seconds before a time counts as closed lost: it covers only small steps, and slows every watcher. A check of the closing in each commit lost, since watchers would starve a feed.

**Cost.** One more write to such a catalog for each new time. A leader's clock that is steadily wrong still dates all commits wrongly, as a PostgreSQL server's does, since that ensemble is not ours to correct.

**Test.** `RandomTimesTest.testResolvedTimeIsRefusedRatherThanChangedByAnExternalStore`. Three of its six seeds failed without the fix.
