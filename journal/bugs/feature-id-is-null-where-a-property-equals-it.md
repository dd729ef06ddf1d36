# `feature_id` is NULL where the property `id` equals it (open)

**Found by** an independent test of the latest fixes to files.

**How it shows.** If some features have a property `id` that differs from their own, the others have NULL in `feature_id`, and their id only in `id`. Release 0.3 does the same.

**What was tried.** Filling it in every row works, but `FileLayoutsTest.testFeatureIdIsKeptBesideAPropertyOfThatName` demands the NULL, so that was taken back.

**Mended.** Since [an earlier fix](members-of-features-change-their-column.md), `--round` dropped a feature's only id. It keeps it again. `FaithfulValuesTest.testRoundingKeepsTheOnlyIdOfAFeature` failed without that.

**Test.** `faults/cases/expected-failures` runs the case.
