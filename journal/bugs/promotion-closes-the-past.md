# A promotion closed the past

**Found by** an independent test of the first fixes of rights.

**How it showed.** A reader who became a loader, or got `BYPASSRLS`, was refused old rows that she could always read. The fix for old snapshots had caused this.

**Cause.** A new attribute dated the whole account anew, and the role that `loader` implies had no date of its own.

**Fix.** Each attribute has its own version, and so has the implied role.

**Test.** `OldSnapshotRightsTest.aPromotionClosesNoOldRow` got 42501 without the fix.

**Cost.** None was measured or is expected.
