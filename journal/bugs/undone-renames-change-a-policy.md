# A policy read the wrong column after renames

**Found by** an independent test of `restore_table`. The review of 7e613a31 had named the cause.

**How it showed.** After an undo of two renames, a policy tested one column twice and showed a hidden row. A cursor also went on under a new policy whose text, after two renames, was that of the old one.

**Cause.** A policy held the names of its table's columns, and each rename rewrote its text.

**Fix.** It holds their ids; see [the columns of policies](../columns-of-policies.md).

**Test.** Eight cases of `PolicyColumnsTest` failed without the fix, among them `testCursorTellsAnEqualTextFromAnEqualPolicy`. `testUndoOfTwoRenamesKeepsThePolicy` was written after the fix, and was not run without it.

**Cost.** An `ALTER TABLE` of names or columns analyses each of the table's policies twice.
