# Some audited reads left no record

**Found by** an independent test of rights.

**How it showed.** An owner turned `audit_reads` off, read, and rolled back. An administrator's older transaction and a failing `ALTER ... USING` left no record either.

**Cause.** The option was taken from the transaction's own view of the table, and `ALTER TABLE` planned with other rights, whose reads were dropped.

**Fix.** A read is recorded if either the transaction's table or the latest committed one has the option. The copy of `ALTER TABLE` counts as a read.

**Test.** `ProtectedObjectsTest.aReadIsRecordedThoughItsTransactionTurnedTheAuditOff` found no record without the fix.

**Cost.** None was measured or is expected.
