# A load is taken for a retry, though its table was dropped since and is empty (open)

**Shown by** finding 14 of the [promise check](../promise-check.md), seed 6101. A labelled `INSERT`; a labelled `DROP TABLE` and `CREATE TABLE AS`; a `TRUNCATE`; and the first load again.
It succeeds and stores nothing. P8 asks for 42710, which 2ac506ec gave, so this came with the fix of `label-refill-is-dropped`.

**Cause.** A table that a labelled load replaces in one step inherits the `Ancestry` of its namesake, so that late retries succeed. `RetryCheck` then cannot tell it from a copy that `ALTER TABLE` made,
for which a retry must succeed even after a `TRUNCATE`.

**Fix.** None tried yet. `Ancestry` could also keep the id of the last such replacement, and `RetryCheck` refuse a load that is older than that if the table has no rows. That adds a field to the catalog.

**Test.** `LabelRetriesTest.soIsOneThatWasReplacedUnderALabelAndIsEmptyNow`, expected to fail.

**Cost.** None.
