# A copy that caught up just before its coordinator stopped was not pinned

**Shown by** the test: a coordinator returned after an absence, copied the catalog, and then refused to start for another reason. The version on its disk was trimmed. A recovery forced from it would have named rows that were gone.

**Cause.** A coordinator moved its pin only at the end of its start.

**Fix.** Before it joins a running quorum, it opens a new span at the head, and pins the version that its disk has beside that until it is known to have caught up.

**Test.** `ForcedRecoveryTest.aCopyIsPinnedThoughItsCoordinatorStopsJustAfterCatchingUp`.

**Cost.** One more write in such a start.
