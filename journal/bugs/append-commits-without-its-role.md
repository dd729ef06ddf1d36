# A procedure committed after its role was revoked

**Found by** the review of 7e613a31.

**How it showed.** A loader sent `CALL system.append` and held back the Sync. His role was revoked, and his Sync then dropped the source and filled the target.

**Cause.** Only the commit of a load checked the login and the rights again. Also, the role that a statement needs as a whole was not among the rights that the commit checked.

**Fix.** `Transaction.commitChanges` makes the last check for all three kinds of commit, and `Session.execute` adds the statement's role to its rights.

**Test.** `LoneStatementsTest.testProcedureDoesNotCommitAfterItsRoleIsRevoked`. Without the fix `system.append`, `forget_history` and `create_snapshot` all committed.

**Cost.** These commits, and changes of users, pin one more snapshot.
