# With transaction groups, QGIS lost its edits

**Shown by** `qgis-transaction-loses-its-edits`: edit a feature, redraw and save. QGIS reported success, and the edit was gone. A second edit was stored even if it was discarded. Found by an independent test of clients.

**Cause** In a transaction QGIS reads by cursors `WITH HOLD`, which were refused after a write. It answers a failed read with `ROLLBACK`, only logs that, and goes on outside any block. Its last `COMMIT` got a warning.

**Fix** Such a cursor is allowed. No pin keeps a transaction's own rows after its end, so the commit first reads what is left of the cursor, as PostgreSQL's does.
A read can still fail where PostgreSQL's would not, above all by another editor's update (40001). After the `ROLLBACK` of such a block, a `COMMIT` without a `BEGIN` now fails, and so do writes once a `SAVEPOINT` has shown that the client takes the block for open.
To answer that read from the older snapshot lost: it would be stale, and the commit would fail all the same.

**Test** `CursorsTest.aHeldCursorSeesTheWritesOfItsTransactionAndOutlivesThem`, `aHeldCursorFailsTheCommitByItsValuesButNotByItsSize` and `aCommitAfterTheRollbackOfAFailedReadFails`.

**Cost** The gateway keeps about 16 MiB of such a cursor at most, and a `FETCH` of more gets 53200. Those two errors, which PostgreSQL does not make. QGIS's `commitChanges()` returns true even if its `COMMIT` fails; the error is in its log.

**Attacked** by an independent test, at 12a2db0a. Ten scripts of cursors WITH HOLD, with later writes, savepoints, rollbacks, a dropped table, a failing value and REPEATABLE READ, gave PostgreSQL's results. A cursor of 57 MB did not cost its commit, and failed with the documented error; QGIS itself was not run.
