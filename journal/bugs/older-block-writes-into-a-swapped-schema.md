# An older block wrote into a schema that had been swapped out

**Found by** an independent test of [the swap of schemas](swap-of-schemas-leaves-a-load-behind.md).

**How it showed.** A `REPEATABLE READ` block had its snapshot when another swapped two schemas by renaming them. Its `INSERT` was acknowledged, and the row lay in the old schema. So did the rows of a `system.append` beside the swap.

**Cause.** A commit checked that the table still had the name by which it was found, but knew the schema only by its oid. The last fix relied on locks, which an old snapshot passes and an append does not take.

**Fix.** The schema's name is part of what a write relies on: in `Table.Definition` for small loads, and in `WriteSet.validate` for all others.

**Cost.** Such writes get 40001, as they do after `SET SCHEMA`. A small load carries one more short text.

**Test.** `CopiesOfThePastTest.testWriteOfAnOlderBlockFailsAfterASwapOfSchemas` failed without the fix, for all four kinds of write. The append is a race, which only the independent test's case tries.
