# A run was committed although its query would have failed

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** An `INSERT` followed by a query that divides by zero in its 100,000th row showed 20,000 rows and was committed. In psql it fails and stores nothing.

**Cause.** Every result was closed at the page's limit, and the run went on as if the statement had succeeded.

**Fix.** The remaining rows are computed and dropped. Only the last result of a run that writes nothing stops early (`SubmittedSql`), so a look at a huge table stays quick.

**Test.** Without the fix, `PageWritesTest.testErrorBeyondTheShownRowsFailsTheRun` stored the row in three cases and showed no error in the fourth.

**Cost.** A run that writes takes as long as it does in psql.
