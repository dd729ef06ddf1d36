# The audit lost reads and logins

**Found by** the list of known faults, since the manual admitted it.

**How it showed.** A gateway that stopped lost the records of its last 3 seconds, and a lost answer counted some twice. `system.append` left no record of its read at all.

**Cause.** The records were gathered in memory, and a batch in doubt was stored again under a new name. Only a query recorded reads.

**Fix.** A read or login waits for its record, in a group commit (`AuditWriter`). An ephemeral receipt has the number of the last batch. Sending a batch again under its old name is not enough, since the controller may have archived it.
A login waits only 2 seconds, because an operator must get into a gateway that is cut off. So that record is lost if the gateway dies before the coordinators answer. A batch counts twice if its answer is lost and the gateway's session then expires.

**Test.** `SmallRightsTest.testLoginAndReadAreStoredBeforeTheyAreAnswered` and `testAppendRecordsItsReadOfAnAuditedTable` failed without the fix. `AuditLogTest.testReadWhoseAnswerIsLostCountsOnce` covers the receipt. In `faults/cases/rights-hold-under-faults`, with six kills, 1,652 reads were tried, 1,651 recorded and 1,649 answered.

**Cost.** Each login and each read of an audited table waits for one write of the coordinators. The time was not measured.
