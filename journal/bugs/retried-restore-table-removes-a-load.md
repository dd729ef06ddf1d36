# A repeated `restore_table` removed a load

**Found by.** An independent test of the fixes to commits and history.

**How it showed.** A row that was acknowledged during the call was gone after the call had succeeded. No release had this.

**Cause.** Lone statements had just begun to run again after a conflict. The second run's snapshot had the new row, so it removed that too.

**Fix.** The call is not run again, and fails with 40001, as the manual says.

**Test.** `LoneRestoreTableTest` holds the commit back. Without the fix the call succeeded.

**Cost.** None that is known.
