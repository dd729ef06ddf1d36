# An independent test of the last fixes of release 0.6

It tried the commits from 1da0cb9a to 9f159666 on clusters of one or two workers and one coordinator. No node was killed or cut off.
The verdicts on the changed tests are in [changed tests](changed-tests.md).

## Finds

- `swap-of-schemas-still-loses-a-feeds-rows`. Beside a feed of lone inserts, 39 swaps of schemas committed, and 20 of 122 acknowledged rows went with the old schema. Swaps by `SET SCHEMA` lost none of 123. Renaming a schema takes no table's lock, so an insert that was bound before the swap commits into the old table after it. PostgreSQL does the same, and the journal says so of open writers, but the manual promises 40001.
- `temporary-table-ends-small-history`. On a disk that is 83% full, 10 MB of temporary tables of a user without rights make the worker sick, and all history goes. `DiskChecker.requireRoom` does not count their segments as room, and `DiskShortage.wouldGain` gives up any history once probes fail.
- `limit-counts-hidden-rows`. A reader under a policy finds the table's whole number of rows to within 25, by the `LIMIT` at which a subquery begins to fail. `StatementBindings.largestTable` reads the true count.
- `large-rows-of-0.5-cannot-be-changed`. A multipoint of 12 MB and an array of 4 MB, stored by 0.5 on heaps of 512 MiB, get 54000 when another column is updated or dropped. The manual's formula for a row's size is out of date. Backups and restores of them pass.

## What held

- 17 ways to copy a table or its past, each followed by a load and by a swap, a drop or a truncation: all 51 got 40001 and kept the row.
- 33 queries, as `SELECT` and as `COPY`, gave PostgreSQL's rows, among them long pages with subqueries and windows. Seven of eight exports of a table without shapes came in the order of loading.
- Cut CSV files were refused with CRLF, with CR, in gzip, with rows of 20 kB, and with a cut after a comma. A whole file without its last line end loaded.
- Under a quota that lasting rows filled to 82%, temporary tables got 53100 and history stayed.
- Collections with millions of nested parts were backed up and restored.

## Leads

- The eighth export, with `count(*) OVER (PARTITION BY k)`, did not come in the order of loading. That may be meant.
- `HeapSize.ofValue` counts only top-level parts, so one collection round a multipoint evades the new limit of a row's size. No harm was seen.
- `system.restore_table` gave 53200 for the two large rows above, in 0.5 too.
- A CSV file that is cut between the two quotes of a doubled quote loads with only a note.
- With a `LIMIT` over 100 on a table under 25 times as large, a subquery still fails for rows beyond the limit.
- The guard of a copy of the past notes the table as it is at the copy, so a load between the copied version and the copy is not guarded. That was only read.
- Exit code 3 and the late mends of the barrier were only read.
