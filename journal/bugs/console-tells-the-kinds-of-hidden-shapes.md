# The console's list of tables told the kinds of hidden shapes

**Shown by** its test: the entry of a table changed when a hidden polygon was added.

**Found by** a reading of the console.

**Cause.** It took `points` and `areas` from the statistics of all rows.

**Fix.** For a role that a policy binds, they follow from the column's declared type.

**Test.** `ConsoleTest.testListOfTablesDoesNotTellTheKindsOfHiddenShapes` failed without the fix.

**Cost.** Such a role gets fewer example queries for a column that declares no kind.
