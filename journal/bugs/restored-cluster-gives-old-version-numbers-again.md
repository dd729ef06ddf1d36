# A restored cluster gave old numbers to new versions

**Found by.** An independent test of history, at 128b8ce3.

**How it showed.** After a restore into a new cluster, the alert of the tutorial failed for a while, and then silently skipped half of the new rows.

**Cause.** The new cluster counted from 1, and reached the number that the restored table `seen` held. A forced recovery and a clone also counted on from a version that another history had passed.

**Fix.** In all three cases the numbers leap far ahead, and those in the gap get 72000, also in `forget_labels`. See [the design](../versions-and-times.md).

**Test.** `InheritedVersionsTest` has the three cases, and each failed without the fix.

**Cost.** Such a cluster has versions of about 13 digits. A number that is meant as "all", such as a billion in `forget_labels`, is refused there.
