# A later right met an earlier permit

**Found by** an independent test of the fixes of rights.

**How it showed.** An owner deleted an analyst's permit, and then granted the table. Her older transaction read and deleted its rows.

**Cause.** The [first fix](later-policy-trusts-earlier-rows.md) compared only policies, and only for reads.

**Fix.** The check now stands where any command's policies are applied. If they read a table that has changed, the role must have had the privilege, and the same policies or none, at the snapshot.

**Test.** All four cases of `OldSnapshotRightsTest.testLaterRightDoesNotMeetAnEarlierPermit` failed without the fix.

**Cost.** Such a transaction gets 40001.
