# Others could use a temporary table, and it outlived its gateway

**Shown by** `others-use-a-temporary-table`, found by an independent test of the promises. `pg_class` listed another session's table as `pg_temp_..._mine`. A reader could read it, even an administrator's copy of
`system.definitions`, and a loader could change it. After its gateway was killed, it stayed for good.

**Cause** A session hid only the prefix of its own tables, and nothing told whose a prefix was.

**Fix** Statements, catalogs, `system.append` and the console see no other session's temporary table. Its views still hold what they read, as in PostgreSQL.
The prefix now names the gateway, whose `TemporaryTableSweeper` drops the tables of sessions that it does not have. Any gateway drops those whose own has been down for an hour, or that an earlier build left.
The author found by reading that `DISCARD ALL` succeeded when it could not drop them; it now fails.

**Test** `TemporaryTablesTest`.

**Cost** Each gateway reads the catalog's head every 5 s; not measured. A session loses its temporary tables if its gateway is cut off from the catalog for an hour.
Until a dead gateway's temporary view is swept up, the table that it reads can be dropped only with `CASCADE`, or [after that view](temporary-table-on-a-lost-tile-stops-all-loads.md).

**Attacked** by an independent test, at f42ae11e. Another session reached the table through none of 18 statements and none of the catalogs, but nor can an administrator drop it any more, so one on a tile that is gone for good stops all loads ([what became of it](temporary-table-on-a-lost-tile-stops-all-loads.md)).
