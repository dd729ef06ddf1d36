# The retry of a load that dropped a table was refused

**Shown by** the promise check (P6): `DROP TABLE IF EXISTS own; DELETE FROM marks` under its committed label got 42710 once there was a new `own`.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** Every table that a `DROP` named had to be one that the first attempt had written to.

**Fix.** That is asked only if an earlier write of the load may have read the table, since a new one then has rows that were never moved. `RENAME TO` names its target itself.

**Test.** `LabelRetriesTest`.

**Cost.** None. Sources are told by words, so a column of the dropped table's name still gets the retry refused.
