# A temporary table ended all history

**Found by** an independent test of storage.

**How it showed.** On a disk that was 70% full, a user without any right filled a temporary table and left. A wrong `DELETE` could then not be undone. An open transaction did the same, and so did the scratch files of a gateway on a worker's disk.

**Cause.** A worker took only its own scratch files for passing, and the controller never asked whether history took any room.

**Fix.** When the workers report a shortage, the controller asks every worker and gateway what it fills its disk with (`DiskSurvey`). All that belongs neither to a lasting table nor to history counts as free, added up over the nodes that share a file system.
History gives way only if the disks are still short, and only while it takes a twentieth of the wanted space there, or a tenth of the room. The former alone kept a small history on a disk without any room. `HistoryOnDisksTest` and `SickWorkerTest` failed for that. With the latter alone, `passing-rows-end-a-large-history` failed.

Refusing temporary rows on a short disk lost, since a cluster that is four fifths full could then run no query that spills. So did discounting every recent rise in the use of the disk, which would have hidden the lasting rows of other workers on it.

**Test.** The cases `temporary-table-ends-all-history` and `passing-rows-end-a-large-history` showed the bug before, and hold now. The second also shows that history still gives way to a lasting table. `DecisionsTest.testHistoryGivesWayOnlyToLastingRowsAndWhereItTakesRoom` covers the rule.

**Cost.** A single load that is larger than the free space gets 53100, even if history holds the room that it needs, until an administrator calls `system.forget_history()`. A user who may create lasting tables can still fill the disks with them, and history then goes oldest first, whoever's it is.
