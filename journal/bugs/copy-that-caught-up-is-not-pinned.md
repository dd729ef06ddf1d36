# A copy that caught up just before its coordinator stopped was not pinned

**Shown by** the test: a coordinator returned after an absence, copied the catalog, and then refused to start for another reason. The version on its disk was trimmed. A recovery forced from it would have named rows that were gone.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** A coordinator moved its pin only at the end of its start.

**Fix.** Before it joins a running quorum, it opens a new span at the head, and pins the version that its disk has beside that until it is known to have caught up.

**Test.** `ForcedRecoveryTest.aCopyIsPinnedThoughItsCoordinatorStopsJustAfterCatchingUp`.

**Cost.** One more write in such a start.

A server that catches up with no start is [the leader's to pin](resumed-copy-is-not-pinned.md), which has since taken the place of that new span.

**Attacked.** Someone who did not write the fix killed a coordinator five times within eight seconds of its start, once on an empty directory, under loads. No load was lost, and a table that was dropped afterwards gave its space back within 10 s.
