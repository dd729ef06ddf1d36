# `restore_table` computed old values by today's formula

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A table was made again with a generated column. The restore stored the formula's results in place of the old values.

**Cause.** The call kept today's rules if the types were the same.

**Fix.** [The stored objects are put back](../putting-objects-back.md), and the copy computes and checks nothing anew.

**Test.** `RestoreInTransactionsTest.testTodaysFormulaDoesNotReplaceOldValues` and `testOldRowsAreNotCheckedAgain`. Without the fix the first had other values, and the second failed with 23514.

**Cost.** None that is known.
