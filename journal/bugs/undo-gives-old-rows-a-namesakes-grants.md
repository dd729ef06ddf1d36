# `restore_table` put old rows under a namesake's grants

**Found by** an independent test of the operator's tools.

**How it showed.** A table of exact places was dropped, and one of blurred places took its name and was granted to an analyst. After `restore_table`, the analyst read the exact places, unaudited.

**Cause.** Of a namesake, the call compared only the owner and row security.

**Fix.** `NamesakeTable` also demands that each of the namesake's `SELECT` grants was one of the old table's, that reads stay audited, and that no view or function is bound to it. Otherwise the call fails with 55000, and says to rename the namesake first.

**Test.** `RestoreTargetsTest.testNamesakeThatGuardsLessGetsNoOldRows`. Without the fix all four calls succeeded.

**Cost.** A table that was made again together with its views must be dropped or renamed before the undo.
