# A reservation failed when its table was altered

**Shown by** `faults/short`, at b0dcf851: a transaction that only reserved tiles got 40001 beside an `ALTER TABLE`. It has no case.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** Since [each statement takes a new snapshot](stale-copy-loses-a-load.md), a conflict was reported at the next statement, also to a transaction that is never committed.

**Fix.** `COPY FROM` and `CALL`, which read no rows, stay on the old snapshot if the load conflicts with the new one. The commit, or the next read, still fails.

**Test.** `ReservationTest`.

**Cost.** Such a statement checks the load's edits once more.

**Attacked.** By reading only: a `COPY` on the old snapshot cannot outlive the conflict by a `ROLLBACK TO`, and the commit still checks its table.
