# A load was taken for a retry, though its table was dropped since and is empty

**Shown by** finding 14 of the [promise check](../promise-check.md), as `retry-into-a-replaced-empty-table`. A labelled `INSERT`; a labelled `DROP TABLE` and `CREATE TABLE AS`; a `TRUNCATE`; and the first load again.
It succeeded and stored nothing. P8 asks for 42710, which 2ac506ec gave, so this came with the fix of `label-refill-is-dropped`.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** A table that a labelled load replaces in one step inherits the `Ancestry` of its namesake, so that late retries succeed. `RetryCheck` then could not tell it from a copy that `ALTER TABLE` made,
for which a retry must succeed even after a `TRUNCATE`.

**Fix.** `Ancestry` also keeps the version that the last such replacement read. A load that is in that version is refused while the table has no rows. Ids would not do: a load may take its id before the replacement, and write after it.

**Test.** `LabelRetriesTest.soIsOneThatWasReplacedUnderALabelAndIsEmptyNow`, also for `system.append`, and for the loads from the replacement on, whose retries still succeed.

**Cost.** A new optional field in a table's entry.
