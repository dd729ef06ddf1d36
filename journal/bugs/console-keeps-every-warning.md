# The console kept every warning

**Shown by** a download of `pg_cancel_backend(-n)` over a long series, which needs only `reader`: the gateway's live heap grew from 28 to 266 MB in 15 s, and in no budget.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** [The bound on warnings](session-state-in-no-budget.md) is for one batch, after which the SQL port sends them. `ConsoleSession` keeps them to the end of the request.

**Fix** It keeps 1,024.

**Test** `ConsoleTest.warningsDoNotPileUpWithoutBound`.

**Cost** Later notices of that request are dropped.

**Attacked** by an independent test, at 9db9cf50. One large query, five in one request, and 3,000 DROP IF EXISTS each returned 1,024 notices; the heap was not measured.
