# A damaged spool of the audit was believed

**Found by** an independent test of the operator's tools.

**How it showed.** One bit flipped in the file in which a gateway keeps audit records while the catalog is away. In a name, the audit then had a login of a user who never logged in. In a record's kind, the gateway never started again.

**Cause.** The file was a bare message without a checksum, and its reader caught only failures of the disk.

**Fix.** The file has the frame of the catalog's entries, with their checksum. One that cannot be read is renamed to `audit-spool.corrupt`, the log says so, and the gateway starts. A spool that release 0.5 left is still read.

**Cost.** The records of a damaged spool are missing from the audit.

**Test.** `AuditLogTest.testSpoolIsBelievedOnlyIfItIsSound` flips every bit in turn. It failed without the fix.
