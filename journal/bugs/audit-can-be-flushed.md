# Any user could flush the audit

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** After 200 long comments, no record named the table that the same transaction dropped. After 2,000 more, an administrator's record was gone.

**Cause.** Records beyond 128 KiB of a transaction were only counted, and all users shared one queue for each kind.

**Fix.** Later records of a transaction drop their details and keep their objects' names. A full kind is thinned out by the largest user and then the largest action. A fixed share for each user lost, since 5,000 users would either fill the catalog or get 200 bytes each.

**Test.** `AuditLogTest.testFloodDisplacesNoOtherUserOrAction` and `testLongTransactionStillNamesItsLastObject` both failed without the fix.

**Cost.** Once a kind is full, the controller rewrites its MiB for about every 64 KiB that is added.
