# A row grew past its limit, and stopped all backups

**Found by** an independent test of limits.

**How it showed.** Eight updates each copied a text of 15 MB into another column of its row. On heaps of 512 MiB every backup then failed with 53200.

**Cause.** `RowSizeLimit` listed the kinds of vector that it counted, and values that come from a stored row were not among them.

**Fix.** It now counts every column but those of numbers and plain points. A write reads those values anyway.
Rows that workers write were held only to the writing worker's own heap. Their plan now carries the smallest heap of the gateway and the workers.

**Two more ways** showed when I tried rows within the limit. With 36 rows of 14 MB among 600,000 small ones, four readers each had one in transit, and together passed their user's 128 MiB at the gateway. A shard that fails with 53200 is now read again alone, in the same snapshot (`ShardTurns`). Always using one reader would have slowed every backup.
And a scan sized its batches by the mean of a column, so a run of large values among small ones made one huge batch. A step of a scan now ends where its values pass 8 MiB.
An independent test then stopped backups with 14 million one-letter elements of arrays, which counted as 28 MB and take 700 MB as objects. A value now counts as at least a third of its objects.

**Cost.** An `UPDATE` that leaves a row over the limit fails with 54000, also if the row was that large before. A row that release 0.5 let grow still needs larger heaps for a backup. A write by the workers reads their heaps' sizes from the catalog once.

**Test.** `RowSizeLimitTest.testValuesThatComeFromAStoredRowCount` failed without the fix. `TrueOutcomesTest.testShardThatRunsOutOfMemoryBesideOthersIsReadAgain` and `KeyLookupTest.testScanOfUnevenValuesHasNoHugeBatch` failed without theirs, and so did `RowSizeLimitTest.testArrayOfLettersIsMeasuredByItsObjects`. No test has nodes of different heaps.
