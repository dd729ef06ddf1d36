# `load --writers` said that nothing was loaded, and the rows were there

**Shown by** `many-writers-fail-but-have-loaded`: exit code 1 after 53300 just past publishing, after a late `system.append`, and on a machine that was waiting.

**Found by** the review of 2ac506ec.

**Cause** Only the errors that are worth another attempt counted as doubt.

**Fix** Once publishing may have begun, or another machine may have all of this one's shares, a failure is exit code 3, unless it says that the label is another load's. After 42P01 the labels are read again.

**Test** `ManyWritersTest.aFailureAfterPublishingLeavesTheOutcomeOpen`.

**Cost** A refusal of `system.append` itself now gives 3 where 1 would have been true.
