# An append beside a TRUNCATE let two updates of one row commit

**Found by** an independent test of loads.

**How it showed.** A staging table with one deleted row was appended while a `TRUNCATE` of the target was open. Much later two updates of one row were both acknowledged, and the row was there twice. Changes of different rows got 40001.

**Cause.** A truncation spares what others appended meanwhile, and counted that by the growth of `everAdded`, which includes a staging table's deleted rows.
`RowConflicts` compared a scan with that count, so an error of one hid one conflict for good.

**Fix.** There are three parts.

- A truncation commits only if nothing was deleted meanwhile, so the growth of the live count is exact, even if both counts were wrong (`Table.without`). Leaving deleted rows out of `everAdded` would have been shorter, but that number tells whether an extent shows removed rows.
- The search for conflicts no longer reads the catalog's count. One query scans the same version with and without the load's tombstones, and the two must differ by their number.
  My first version ran two queries. The simulation's `TurnsTest` showed that this doubles the turn in which a search holds a feed back.
  The search for duplicate keys no longer skips a table whose count is 1, and an append compares its source's deletions too.
- After an upgrade, `RowCountRepair` counts every table once and corrects the wrong ones. Each correction is a load with a label, so only one of the gateways makes it.
  Making it depend on an unchanged table would never have succeeded under a feed of updates.

**Cost.** A search for conflicts counts the table twice. The first start after an upgrade counts each table in the background. A correction shows in `system.loads` as `geoquilt:recount:...`, and fails an open `TRUNCATE` of that table with 40001. Rows that were already doubled stay, since nothing tells which is right.

**Test.** `RowCountsTest` compares the count with the rows after seeded random appends beside truncations, and provokes conflicts in a table whose count is wrong. Both failed without the fix.
It also tests the correction. The simulation now compares the count with its model at every version; it has no appends of tables, so it would not have found this bug.
