# Fields were swapped when a later file changed their letter case

**Shown by** its test: after `Rh+` and `Rh-`, a file with `RH-` and `RH+` went into the wrong columns.

**Found by** an independent test of files, by reading.

**Cause.** Only the exact spelling in a column's comment was looked up. Otherwise the order decided.

**Fix.** A field goes to the column of the one known field that differs from it only in letter case.

**Test.** `FaithfulValuesTest.testFieldsInAnotherCaseKeepTheirColumns` failed without the fix.

**Cost.** None.
