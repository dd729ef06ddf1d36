# A loop of nested blocks could not go back after 256 rows

**Shown by** the promise check (P76): after 300 times `SAVEPOINT`, `INSERT` and `RELEASE`, a `ROLLBACK TO` ended the connection with 40000. That is how psycopg and Django load row by row.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** A sorter cannot give up rows, so each savepoint sealed one, and that is limited.

**Fix** A small sorter keeps a `RedoLog`, and going back fills a new one from it. Only one that outgrows 256 KiB is sealed. The limit stays for those: see [the manual](../../docs/transactions.md#savepoints).

**Test** `SavepointsTest.aLongLoopOfSmallWritesCanGoBack`. The tests of the limit now send large rows.

**Cost** Up to 256 KiB of heap for each table and savepoint, to about 32 MiB in all, and as much sorted again at each `ROLLBACK TO`. Such loops commit far fewer parts. Not measured.

**Attacked.** Someone who did not write the fix ran 74 random transactions of nested savepoints, small and large writes, `COPY`, `TRUNCATE`, `ALTER` and `DROP` beside PostGIS; all 2,799 statements agreed.
