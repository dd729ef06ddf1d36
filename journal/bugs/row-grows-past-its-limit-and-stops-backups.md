# A row grew past its limit, and stopped all backups

**Found by** an independent test of limits.

**How it showed.** Eight updates each copied a text of 15 MB into another column of its row. On heaps of 512 MiB every backup then failed with 53200.

**Cause.** `RowSizeLimit` listed the kinds of vector that it counted, and values that come from a stored row were not among them.

**Fix.** It now counts every column but those of numbers and plain points. A write reads those values anyway.
Rows that workers write were held only to the writing worker's own heap. Their plan now carries the smallest heap of the gateway and the workers.

**Two more ways** showed when I tried rows within the limit. With 36 rows of 14 MB among 600,000 small ones, four readers each had one in transit, and together passed their user's 128 MiB at the gateway. A shard that fails with 53200 is now read again alone, in the same snapshot (`ShardTurns`). Always using one reader would have slowed every backup.
And a scan sized its batches by the mean of a column, so a run of large values among small ones made one huge batch. A step of a scan now ends where its values pass 8 MiB.
An independent test then stopped backups with 14 million one-letter elements of arrays, which counted as 28 MB and take 700 MB as objects. A value now counts as at least a third of its objects.

**Cost.** A row that release 0.5 let grow still needs larger heaps for a backup. A write by the workers reads their heaps' sizes from the catalog once.

**Test.** `RowSizeLimitTest.testValuesThatComeFromAStoredRowCount` failed without the fix. `TrueOutcomesTest.testShardThatRunsOutOfMemoryBesideOthersIsReadAgain` and `KeyLookupTest.testScanOfUnevenValuesHasNoHugeBatch` failed without theirs, and so did `RowSizeLimitTest.testArrayOfLettersIsMeasuredByItsObjects`. No test has nodes of different heaps.

## Rows of release 0.5 could not be changed

An independent test upgraded a multipoint of 12 MB and an array of 4 MB on heaps of 512 MiB. By the new measure they were over the limit, so no other column could be updated or dropped.
A write now says which values it carries over, and the limit binds only a row that gets a new value of over 4 KiB. So a row can pass the limit by at most that much for each column. Counting carried values by the old measure lost, since eight updates could then add eight such arrays. Comparing with the old row lost, since the workers' writers do not have it.
`RowSizeLimitTest.testRowOverTheLimitTakesOnlyShortNewValues` failed without the fix, and the independent test's case holds.
