# A TRUNCATE after a copy of what is new lost a load

**Found by** an independent test of the core, by reading.

**How it showed.** A block copied a table by `system.added`, under `geoquilt.as_of` or by `restore_table` with a new name, and then truncated or dropped it. A row that was acknowledged in between was in neither table.

**Cause.** Scans of the past and of changed rows have ids of their own. `TableGuards` looked for those in the present, found nothing, and so noted no copy.

**Fix.** A copy of any state of a table counts as a copy of today's table, even if that has since been rewritten (`PastSnapshot.tableToday`).
The guard begins [with the transaction](copy-of-the-past-lacks-a-load.md), and not at the copied version. Otherwise nobody could undo a mistake by copying an old version and emptying the table.

**Cost.** Such a block now gets 40001 beside a feed, as one with a plain copy does.

**Test.** `CopiesOfThePastTest` pairs six ways to copy with four ways to take a table away. It failed without the fix.
