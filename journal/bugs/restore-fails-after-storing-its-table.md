# A restore failed after it had stored its table

**Found by** an independent test of backups, which saw it once, and again as `restore-cut-in-its-commit-hides-the-lost-loads`.

**How it showed.** `restore --table` lost its gateway, exited with 1, and had stored the table.

**Cause.** Only `load` told a lost answer to `COMMIT` from a failure.

**Fix.** Both commands commit through `CommitInDoubtException.commit`. `restore` then exits with 3, and prints its warnings all the same, since no later run would reach them. A second run restores the tables, or finds their names taken and changes nothing.

**Cost.** Scripts may meet a new exit code.

**Test.** `TrueOutcomesTest.testRestoreThatMayHaveStoredItsTableSaysSo` failed without the fix.
