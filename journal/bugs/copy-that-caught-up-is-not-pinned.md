# A copy that caught up just before its coordinator stopped was not pinned

**Shown by** the test: a coordinator returned after an absence, copied the catalog, and then refused to start for another reason. The version on its disk was trimmed. A recovery forced from it would have named rows that were gone.

**Cause.** A coordinator moved its pin only at the end of its start.

**Fix.** Before it joins a running quorum, it opens a new span at the head, and pins the version that its disk has beside that until it is known to have caught up.

**Test.** `ForcedRecoveryTest.aCopyIsPinnedThoughItsCoordinatorStopsJustAfterCatchingUp`.

**Cost.** One more write in such a start.

**What remains** is `resumed-copy-is-not-pinned`, shown by `ForcedRecoveryTest.andSoIsOneThatCatchesUpWithoutAStart`. A server that was only paused or cut off catches up with no start, as does one in a start of all, and its coordinator moves the pin up to a second later.
It does harm only if that coordinator dies just then, stays away, and both other copies are then lost. The leader could write the pin before it lets the server follow. That was not built: the write needs a quorum, which may need that very
server, and a server reports the version that it has applied, so one whose disk hangs would lose the pin of the version that it has synced.

**Attacked.** Someone who did not write the fix killed a coordinator five times within eight seconds of its start, once on an empty directory, under loads. No load was lost, and a table that was dropped afterwards gave its space back within 10 s.
