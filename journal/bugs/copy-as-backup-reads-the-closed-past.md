# COPY in a backup's format read the closed past

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** Under `geoquilt.as_of`, or in an older transaction, `FORMAT backup` gave rows and columns that were removed before the user's grant.

**Cause.** It asked for today's `SELECT`, and then made a scan of its own.

**Fix.** It asks `TableAccess`, and `LayeringTest` lists who may make a scan; see [one door](../one-door.md).

**Test.** `OneDoorTest.testBackupReadsNoPastThatIsClosed` and the family `past` of `TwinDatabasesTest` failed without the fix.

**Cost.** None.
