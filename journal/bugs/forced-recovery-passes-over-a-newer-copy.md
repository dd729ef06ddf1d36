# A forced start passed over a waiting coordinator that had the load

**Shown by** `forced-recovery-passes-over-a-newer-copy`: four of five coordinators were forced one after another, and the first three formed a quorum without the only one that held a load.

**Found by** the review of 2ac506ec.

**Cause.** A forced coordinator voted at once, and asked nobody.

**Fix.** Force only strikes off those that have not answered once in ten seconds. The usual rules apply to the rest. One that has answered and then falls silent is waited for, since it is most likely being restarted with the same option.

**Test.** `ForcedRecoveryTest.itWaitsForACoordinatorThatAnswersAndIsAhead`.

**Cost.** A forced start takes ten seconds more if a coordinator is silent.
