# The rows of a commit that only a cut-off leader had logged were deleted

**Shown by** the test. Found by reading, in a review of [the leader's pins](resumed-copy-is-not-pinned.md); it was not seen in a cluster.

**Cause.** A load's commit reaches a leader that is then cut off. The gateway sends it again to the others, who refuse it, as for a conflict or a lost lease. It is then sure that the load failed, and told the workers to delete its parts.
But that leader's log names them, so a recovery forced from it alone would have had a table with missing rows. Garbage collection spares such parts; the gateway did not.

**Fix.** A load takes nothing back once one of its commits was lost on its way (`Lease.hasLostCommit`). It leaves its parts to garbage collection.

**Test.** `LoadTest.theRowsOfACommitThatWasLostOnItsWayAreLeftToGarbageCollection`, which failed before.

**Cost.** Those parts stay a little longer, or until a coordinator that is away is back.

**Attacked** by an independent test, at e78dc49d. Nine writers, three of them in conflict, ran while ZooKeeper's leader was paused or killed six times; all 715 acknowledged loads were whole, all 156 refused ones absent, and a `DROP` freed every segment, but no commit is known to have been lost and then refused, and no recovery was forced.
