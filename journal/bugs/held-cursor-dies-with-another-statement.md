# A held cursor died with another statement

**Shown by** the block `held-cursor-dies-with-another-statement`: its `FETCH` reported the timeout of an unrelated query.

**Found by** the review of 2ac506ec.

**Cause.** A cancellation stopped all of a session's queries.

**Fix.** A held cursor's query is stopped by a statement's cancellation only while that statement reads it. A `FETCH` that fails closes its cursor, which would otherwise skip the rows that were not sent.

**Test.** `CursorsTest`.

**Cost.** None.

**Attacked.** A held cursor outlived another statement's error and timeout, and kept its place.
Held cursors were fetched into an error, and fetched and closed inside savepoints that were rolled back, beside PostgreSQL. No row was skipped.
