# `restore_table` did not undo a `setval`

**Found by** an independent test of the operator's tools.

**How it showed.** A script deleted a table's rows and set its sequence back. `restore_table` brought the codes N1 to N3 back, and the next row got N1.

**Cause.** A restart leaves the old position behind, but `setval` overwrites the only one.

**Fix.** A sequence's entry lists the positions from which `setval` went back, each with the catalog's version at that time. The restore takes those since its version into account. Beyond eight, the oldest two are merged, which can only skip numbers.
The high-water mark lost, because one wrong row with the greatest integer, mended long ago by `setval`, would have exhausted the sequence at every later undo.

**Test.** `RestoredCountersTest.testNumbersFromBeforeASetvalAreNotGivenAgain`. Without the fix the code was N1.

**Cost.** `setval` reads the catalog once more.
