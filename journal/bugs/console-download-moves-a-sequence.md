# The console's download moved a sequence again

**Found by** a reading of the console.

**How it showed.** After `SELECT setval(...)` or `nextval`, a download was offered, and ran the query once more.

**Cause.** Every query counted as safe to repeat.

**Fix.** No download is offered for a query that names either, and each download is read-only, as `query` is.

**Test.** `ConsoleTest.testDownloadDoesNotRepeatAChangeOfASequence` failed without the fix.

**Cost.** Such a result cannot be saved. Where a view hides the call, the download is offered and then refused.
