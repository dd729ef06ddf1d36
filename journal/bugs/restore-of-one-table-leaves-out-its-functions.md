# `restore --table` left out the functions

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** A table whose policy called a function lost all its policies, and a view that called one was broken without a warning.

**Cause.** `RestoreSelection` took no function, and nothing tried a view whose types the backup had.

**Fix.** The selection takes the missing functions and sequences that the chosen relations call, directly or not. A function that the cluster has stays as it is. After the rights, every restore asks the gateway which views do not work, and names them.

**Test.** `ClosedRestoreTest.testSingleTableComesWithItsFunctions`. Without the fix the only remark was of the policy, and none named the view.

**Cost.** A restore with views lists the definitions once more.
