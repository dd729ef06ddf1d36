# A change back to an old snapshot was taken for no change

**Found by** an earlier test of comments, and listed as a known issue in release 0.3.

**How it showed.** Under `REPEATABLE READ`, removing a comment that was made since the snapshot was acknowledged, and left the comment.

**Cause.** The commit inferred what a transaction had changed by comparing its result with its snapshot. `CREATE OR REPLACE FUNCTION` with the snapshot's body was dropped in the same way.

**Fix.** `TableEdit.redefines` records that a statement replaced the definition, and `WriteSet` keeps an edit of another object even if it is equal to the snapshot's.

**Test.** `DefinitionConflictsTest.testChangeBackToTheOldSnapshotIsNotTakenForNoChange`. Without the fix both blocks committed.

**Cost.** A definition that changes nothing can now fail with 40001 beside another.
