# A REPEATABLE READ block overwrote a later update

**Found by** an independent test of transactions under load, before the release of the new locks.

**How it showed.** With no fault, a block committed an `UPDATE` of rows that others had changed or deleted since its snapshot. A primary key was then stored twice, a deleted row came back, and the catalog's count of rows stayed wrong.

**Cause.** A statement searches for conflicts early if the keeper of locks is unsure, or if its key has been used since the snapshot. That search marked the table's edit as having seen the latest deletions, as the commit's does.
The block then added tombstones from its old snapshot to that edit, and nothing compared them with those deletions.

**Fix.** The early search puts the write set back afterwards. The progress of the search for keys was already put back, the read set lowers its mark with each new row, and a rebase resets the edits to its own snapshot.

**Test.** Both runs of `LockWaitsTest.testEarlySearchForConflictsHidesNoneFromALaterStatement` committed without the fix.

**Cost.** Such a block counts the table's rows again at each early search, and at its commit.
