# A true retry was refused after a labelled swap of its empty table

**Shown by** `retry-after-a-labelled-swap-of-an-empty-table`, found by an independent test of the promises: a labelled `INSERT INTO t`; `TRUNCATE t`; a labelled `CREATE TABLE u AS TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t`; another load; and the first again, which got 42710. 2ac506ec let it succeed.

**Cause** Since [an earlier fix](label-refill-is-dropped.md), only a new table with rows succeeded its namesake.

**Fix** So does one whose namesake had none either: such a swap removes nothing. While the table is empty, the retry [is still refused](retry-into-a-replaced-empty-table.md).
So it is if a table with rows was replaced by an empty one, since whoever sends the load then may mean to fill it again. That stays among the [retries that fail](some-true-retries-fail.md).

**Test** `LabelRetriesTest.aRetryMayFollowALabelledSwapOfEmptyTablesOnceThereAreRows`.

**Cost** No format changes. Not measured.

**Attacked** by an independent test, at 9072ce14. Tried five histories with a labelled swap. The true retry succeeded after each of three swaps of an empty table, and stored nothing; all other answers were those of 0e6dd529.
