# Views of earlier builds failed for a `regclass` or a star

**Shown by** some 1,700 views and materialised views that b587c5f and 2ac506ec each accepted, read after an upgrade. Thirteen that use `oid::regclass` or its like as text failed (42883, 42804, 22P02, 42P01),
and so did `SELECT *` from `system.workers`, `system.queries`, `pg_roles` and `system.definitions` (42804). Backups then left them out.

**Cause** A view is kept as text. That cast gave a text then and is [a type now](regclass-prints-as-a-number.md), and those tables have gained columns.

**Fix** A stored query that fails after such a cast is translated once more, with the cast giving a text. A new query is not. If a query has more columns than its view, the view's are found by name.
A backup now judges a view by reading it as any query would, and a restore gives the view of an earlier backup the types and columns that it had.

**Test** `EarlierBackupTest.viewsMayUseTheAliasOfAnOidAsText` and `aStarKeepsTheColumnsThatASystemTableHad`.

**Cost** None for a view that works. One that renamed the columns of such a star still fails, since nothing says which they were. The other views that now fail were wrong before:
PostgreSQL rejects them or gives another answer, or they make a NaN height, a `box3d` with Z or a `"char"` beyond ASCII, which are refused rather than changed.
