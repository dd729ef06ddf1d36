# A restarted sequence had two counters

**Found by** an independent test of clients and transactions.

**How it showed.** After `ALTER SEQUENCE ... RESTART`, an older `REPEATABLE READ` transaction counted on from the old position, and its `setval` was lost.
A row that was appended beside an open `TRUNCATE ... RESTART IDENTITY` was kept, and its number was given again.

**Cause.** A restart gives the position a new origin, so that it can be rolled back. Each call used the origin of its own snapshot, and no commit compared origins. PostgreSQL prevents the overlap by a lock.

**Fix.** A call now uses the latest committed definition, and `SequenceRestarts` validates the second of two overlapping commits:

- A restart fails with 40001 if others have since drawn numbers that it would reach. A lone one is run again.
- A load that drew from the old origin moves the restarted sequence past its numbers. It fails with 40001 only if that sequence has reached them already.

A small load tells the committer its origins, and commits by itself if one is outdated. Both checks thus run against the very version that the commit follows.
Failing every load that overlaps with a restart is simpler, but appends are promised not to conflict.

**Test.** `SequencePositionsTest`. Its seven cases of these faults failed without the fix.

**Cost.** A statement of a `REPEATABLE READ` transaction that draws pins the latest snapshot once.
