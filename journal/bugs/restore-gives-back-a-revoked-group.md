# A restore gave a revoked group back

**Found by.** A reading of the restore's code at 7e613a31.

**How it showed.** A whole restore into a running cluster put an existing user back into a group that had been revoked since the backup, without a warning.

**Cause.** All memberships were granted after the users, whether or not the restore had made those.

**Fix.** `SavedRoles` restores a membership only if it makes one of its two roles, and in that role's commit, so that a second run needs no memory of the first. Any other that the cluster lacks is named.

**Test.** `ClosedRestoreTest.testRevokedMembershipIsNotGivenBack`. Without the fix the user had both groups.

**Cost.** None that is known.
