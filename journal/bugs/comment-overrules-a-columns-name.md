# A column's comment spoiled the load of its table's own export

**Shown by** the case `comment-overrules-a-columns-name`: a table that was made from `ID` and `id` refused a file with `id` and `id_2`, or shifted it.

**Found by** an independent test of the fixes to files. Those fixes had caused it.

**Cause.** The comment sent `id` to `id_2`, whatever else the file had.

**Fix.** A file that has only the table's names, and among them the column that a comment points to, is loaded by name.

**Test.** `FaithfulValuesTest.testFieldsThatDifferInCaseKeepTheirColumns`, whose third load failed without the fix.

**Cost.** None.

**Left.** The case's third scene still says `BUG`. A file with `id` alone follows the comment into `id_2`, as the manual says, where the case wants `id`. The same bytes can mean either.
