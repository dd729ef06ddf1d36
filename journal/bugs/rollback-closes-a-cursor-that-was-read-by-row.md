# ROLLBACK TO closed a cursor that was read row by row

**Found by** an independent test of drivers.

**How it showed.** After asyncpg's `fetchrow("FETCH NEXT ...")` and a return to a savepoint, the next `FETCH` got 34000.

**Cause.** A failed `FETCH` may have taken rows that its client never got, so a rollback closes its cursor. A `FETCH` counted as failed until it was read to its end, which an Execute with a limit never does.

**Fix.** It counts as failed only until its Execute has sent what was asked for. The next `FETCH` first passes the rows that the last one left unread, so the cursor stands where PostgreSQL's does, whatever the size of a batch.
Two small differences went with it: `CLOSE ALL` closes portals too, and an Execute of a `BINARY` cursor sends text.

**Cost.** Reading on in a suspended `FETCH` after a later one of the same cursor gives 0A000. PostgreSQL keeps those rows.

**Test.** Three tests of `SharedNamesTest`, one of them seeded and random. Each failed without the fix.
