# `feature_id` was NULL where the property `id` equals it

**Found by** an independent test of the latest fixes to files.

**How it showed.** If some features had a property `id` that differed from their own, the others had NULL in `feature_id`. Likewise, each file of a folder chose for itself, and each feature chose between `feature_id` and `feature_id_2`.

**Cause.** The column was chosen feature by feature, and [an earlier fix](members-of-features-change-their-column.md) made only one exception to that. A first fix was taken back because `FileLayoutsTest.testFeatureIdIsKeptBesideAPropertyOfThatName` demanded the NULL. That test described the bug, and now demands the id.

**Fix.** `FeatureMembers` chooses once for all the features of a load. `--round` still lets a property take the place of the id.

**Test.** That test and `FaithfulValuesTest.testOwnIdOfAFeatureHasOneColumnInAllFiles` failed without the fix.

**Cost.** A file whose features have an id is parsed once more, now also if every property equals it. One thread does so for all the files of a load. That was not measured.

**Left.** A later load chose anew, [until its table recorded the choice](later-load-moves-feature-ids.md).
