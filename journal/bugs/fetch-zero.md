# FETCH 0 gave no row

**Shown by** the block `fetch-zero`: PostgreSQL gives the current row again.

**Found by** the review of 2ac506ec.

**Cause.** It was taken for a fetch of no rows.

**Fix.** A cursor remembers the rows that it gave last.

**Test.** `CursorsTest.fetchingZeroGivesTheCurrentRowAgain`.

**Cost.** A cursor may hold one batch longer.

**Attacked.** `FETCH 0` before the first row, after the last, at the edge of a batch and after `MOVE` gave PostgreSQL's rows.
