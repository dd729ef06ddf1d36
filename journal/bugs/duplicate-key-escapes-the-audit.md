# An error printed an audited value without a record

**Found by** an independent test of the fixes to rights.

**How it showed.** A failed `ADD UNIQUE`, or an `UPDATE` that named no column, printed a key of a table with `audit_reads`. The audit had no read.

**Cause.** Only queries record reads, and a failed transaction records nothing.

**Fix.** Such an error leaves the values out, as it does for a role that cannot read the table.

**Test.** `SmallRightsTest.testDuplicateKeyOfAnAuditedTableIsNotPrinted` failed without the fix.

**Cost.** To find the duplicate in an audited table takes a query.
