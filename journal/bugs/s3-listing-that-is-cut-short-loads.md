# A listing without a continuation token counted as complete

**Shown by** the case `s3-listing-that-is-cut-short-loads`: 10 of 25 objects were loaded, with exit code 0.

**Found by** an independent test of outside services and formats.

**Cause.** The SDK's paginator stops at a page without a token, and never looks at `IsTruncated`.

**Fix.** `S3Download.list` refuses such a page. Falling back on the first version of the listing would be a second implementation for a few old servers.

**Test.** `PassedOverFilesTest.testListingThatCannotBeContinuedIsRefused`, against a server on loopback. Without the fix, nothing was thrown.

**Cost.** None.
