# Two fields of one usual name swapped their columns

**Shown by** the case `append-fills-a-namesake-column`: `age >18` of a later file went into the column of `age <18`.

**Found by** an independent test of files.

**Cause.** Both become `age_18`, and each command numbered them anew by their order. The table did not say which was which.

**Fix.** A column whose name loses a symbol or an end, or was decided by order, keeps its field in its comment. `ColumnNaming` follows those comments, and never gives a column to a field with other symbols.
Names that keep the symbols would have renamed the columns of every existing feed. A refusal would have stopped files whose order never changes.

**Test.** `FaithfulValuesTest.testFieldsOfOneUsualNameKeepTheirColumns`, `testFieldsThatDifferInCaseKeepTheirColumns` and `testFieldWithAnotherSymbolIsAnotherField`. Without the fix, the values were swapped.

**Cost.** None.

**Left.** A table that 0.3.0 made has no such comments until its owner adds them.
