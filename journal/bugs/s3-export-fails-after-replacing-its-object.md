# An export to S3 failed after it had replaced its object

**Found by** an independent test of exports.

**How it showed.** The reply to `CompleteMultipartUpload` was lost. The library's second attempt got `NoSuchUpload`, and `query` exited with 1, which promises that the object is as it was.

**Cause.** Any error of the last request was taken to mean that it had no effect.

**Fix.** Each upload marks its object with a random token. After a failure it aborts the upload and then looks at the object. Its own token means success, and another object after a confirmed abort means failure. Otherwise the command exits with 3. See [true exit codes](../true-exit-codes.md).

**Cost.** Each object has one more item of metadata.

**Test.** `TrueOutcomesTest.testExportWhoseLastReplyIsLostFindsItsObject` failed without the fix.
