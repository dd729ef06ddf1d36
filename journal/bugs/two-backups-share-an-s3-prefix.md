# Two backups shared a place, and both exited with 0

**Found by** an independent test of backups.

**How it showed.** Two clusters were backed up to one new prefix at the same moment. They overwrote each other's files.

**Cause.** `BackupFolder` listed the place and then wrote, without a condition. A directory had the same race, for as long as the first backup had written no file.

**Fix.** A backup claims its place atomically: a directory by creating `begun` exclusively, and a prefix by `S3Claim`. [True exit codes](../true-exit-codes.md) has the design.

**Cost.** Two more requests to a bucket, and the right to read it.

**Test.** `TrueOutcomesTest.testAtMostOneOfTwoBackupsGetsAPrefix`, with stores that obey, ignore and refuse conditions, and `testBackupThatHasWrittenNothingYetKeepsAnotherOutOfItsFolder`. All failed without the fix.
