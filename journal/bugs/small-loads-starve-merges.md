# A stream of small loads starved merges

**Shown by** ten sessions that each insert single rows: the controller logged "other writers changed the catalog first, 300 times in a row", and after 14,000 commits a count took over 20 s.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** A merge takes longer to decide its commit than a small load does, so it lost every race for the catalog's head, and the more parts piled up, the longer it took. A move's commits could lose alike, and so could a load that is slow to commit, which then got 40001.

**Fix.** After three lost races, a commit of the controller claims the priority that a cutover has: loads wait for it, for two seconds at most. A load does so after thirty.

**Test.** `HealingTest.aMergeGetsPastLoadsThatAlwaysCommitFirst`, and the like for a move and for a slow load.

**Cost.** Under such a stream, loads pause for each merge.

**Attacked.** Someone who did not write the fix read it, and found nothing: a claim that is never released ends at the controller's next look.
