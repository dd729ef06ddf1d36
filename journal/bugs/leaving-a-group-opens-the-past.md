# Leaving a group opened the past

**Found by** an independent test of the first fixes of rights.

**How it showed.** A restrictive policy hid a row from a group. The row was deleted, a user left the group, and she read it in the past.

**Cause.** The roles of an earlier version were today's less the newer ones. That errs on the safe side for grants, but not for restrictive policies. The first design knew this, and wrongly judged it minor.

**Fix.** Each user records when it last lost a group. For earlier versions, every restrictive policy counts.

**Test.** `OldSnapshotRightsTest.leavingARestrictedGroupDoesNotShowARowThatWasDeletedBefore` got no error on release 0.3.

**Cost.** None was measured or is expected.
