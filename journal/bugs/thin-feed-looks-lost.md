# Peak's checker took a wholly deleted load for a lost correction

**Shown by** the first runs with `--feed-thinning 20`. One of two reported 12 lost and 8 unseen corrections, in three runs of four ids.

**Cause.** The server was right: the rows were gone, and all the printed corrections were deletions. Half of the thinnest loads had four rows, all of which may be corrected.
When all four were deleted, the checker saw no row of the load, and concluded that the snapshot was older than the load and so than its corrections.

**Fix.** A load has at least five rows. Only a thinning of 17 or more is affected, and the checker is unchanged.

**Test.** `ThinFeedTest.testThinnestLoadsHaveARowThatNoCorrectionDeletes`.
