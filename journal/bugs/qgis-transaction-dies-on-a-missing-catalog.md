# A refused read took the edits of QGIS and GDAL with it

**Shown by** `qgis-transaction-dies-on-a-missing-catalog` and `gdal-edits-die-with-a-refused-read`: change a feature, do one of the things below, and save or close. The edit was gone. Found by an independent test of clients;
the rows marked * by the author, who ran 226 such scenes with QGIS 3.22 and GDAL 3.6 beside PostGIS.

**Cause** Both read inside the transaction that holds their edits, and go on if the read fails.

| what the user does | what failed | now |
|---|---|---|
| opens a form or the attribute table | `domain_name` of `information_schema.columns` | NULL |
| asks for the extent, with estimated metadata | `pg_stats` | it is empty |
| counts a filtered layer, with estimated metadata * | `EXPLAIN (FORMAT JSON)` | the plan's lines, with no estimate; QGIS's count is unknown |
| filters by `make_time` * | that function | it exists |
| `GetExtent(force=0)` | `ST_EstimatedExtent` | NULL, as without statistics; GDAL asks for the exact one |
| `SetNextByIndex`, or `rewind()` * | `FETCH` and `MOVE ABSOLUTE` | a cursor keeps its rows, up to 16 MiB, to go back to |

GDAL fetches 500 rows before it moves, so even its first move can be backwards. To run the query again lost: its rows can come in another order.

**What still fails the transaction** A move back after more than 16 MiB; a duplicate key, which is found at the commit; and another editor's update of the table (40001), as [documented](../../docs/transactions.md#conflicts).
For those two, QGIS's `commitChanges()` returned true and its transaction group signalled `commitError` with the reason, in each of six scenes that saved, and none of the edits was stored.

**Test** `ReadsOfEditorsTest`; `CursorsTest.aRowKeepsItsNumberWhereverTheCursorHasBeen` and `aCursorGoesBackOnlyToRowsThatItHasKept`.

**Cost** A cursor of `DECLARE` without `NO SCROLL` holds up to 16 MiB more at the gateway, while its user keeps less than a quarter of what is allowed.
`pg_stats` and `ST_EstimatedExtent` stay so after `ANALYZE`, where PostGIS has estimates. Speed: not measured.

**Attacked** by an independent test, at 9072ce14. Some 1,000 random moves of 40 cursors, with and without HOLD, gave PostgreSQL's rows and tags. `make_time` differs only by refusing seconds that would round into range; QGIS itself was not run.
