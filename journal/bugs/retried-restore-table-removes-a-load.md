# A retried restore_table removed a load

**Found by** an independent test of the fix for [lone-statements-are-not-retried](lone-statements-are-not-retried.md), which had caused it. No release has it.

**How it showed.** An `INSERT` was acknowledged during a `system.restore_table`. The call succeeded, and the row was gone, though such a load is promised to be kept or to fail the call.

**Cause.** The commit rightly failed with 40001, and the gateway ran the call again on a snapshot that had the row. I had assumed that any procedure whose effect is a load may run again.

**Fix.** Of the procedures, only `system.append` runs again.

**Test.** `LoneStatementsTest.testRestoreIsNotRunAgainOverALoadThatCameDuringIt`, which failed without the fix.

**Cost.** None.
