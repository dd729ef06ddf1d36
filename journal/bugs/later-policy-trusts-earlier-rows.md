# An older transaction passed a new policy by a deleted row

**Found by** a lead from an independent test of rights.

**How it showed.** An owner removed a member from a table, and then made a policy that trusts that table. The member's open `REPEATABLE READ` transaction read rows that she could read at neither moment.

**Cause.** The rights of the snapshot's day were checked only if the guarded table itself had lost rows.

**Fix.** They are also checked if any table that its policies read has changed.

**Test.** `OldSnapshotRightsTest.testLaterPolicyDoesNotTrustAnEarlierMember` failed without the fix.

**Cost.** Such a transaction gets 40001.
