# A recursion saw its own statement's writes

**Found by** an independent test of clients and transactions.

**How it showed.** In `WITH RECURSIVE ... INSERT ... ON CONFLICT DO UPDATE`, the recursion counted the rows that the statement had just inserted. In `DELETE ... RETURNING` it missed the deleted rows.

**Cause.** A recursion runs while its query is planned, and those parts are planned again after the writes.

**Fix.** Each part is also planned before the first write. `SharedWithQueries` keeps the rows of that run; see [cte-is-drawn-again-in-a-change](cte-is-drawn-again-in-a-change.md).

**Test.** The two tests of recursion in `CompoundChangesTest`, which failed without the fix.

**Cost.** None; the recursion runs once instead of three times or more.
