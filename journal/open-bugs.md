# Open bugs

The README names the worst of these. This page loses a line whenever a bug is mended and gets its file in [bugs](bugs).

## With a test that CI expects to fail

Each is marked `@KnownBug` in the suite, or is listed in `faults/cases/expected-failures`.

| name | what goes wrong | what was tried |
|---|---|---|
| **Lost data** | | |
| `temporary-table-ends-all-history` | On a disk that is 70% full, any user's large temporary table makes the cluster give up its history. | Nothing yet. [Scratch files and passing faults](bugs/passing-shortage-ends-all-history.md) no longer do so. |
| `restore-keeps-later-labels` | After a restore beside other tables, a load that it took back gets 23G01. A producer can also stay behind the backup, and load twice. | Freeing those labels [stored loads twice](bugs/restore-keeps-later-labels.md). It is mended for a cluster without tables. |
| `foreign-segment-of-0.1-is-believed` | A lone worker believes another cluster's file of release 0.1. | [Other replicas are asked](bugs/foreign-segment-of-0.1-is-believed.md), where there are any. |
| **Hidden places and logins** | | |
| `copied-out-rows-follow-hidden-places` | `COPY TO` and `pg_dump` send rows in the order of their places, and a table that is loaded from them keeps it. | Nothing yet. |
| `limit-in-an-update-follows-places` | A `LIMIT` without `ORDER BY` inside an `UPDATE` or `DELETE` picks rows by their places. | Sorting made a batched `DELETE` twelve times slower and let joins time out, so it was taken back. |
| `floods-keep-logins-out` | A flood with varied user names keeps first logins out. | [Users who have logged in before are spared](bugs/floods-keep-logins-out.md). |
| **Wrong answers** | | |
| `nested-exists-differs-after-a-wait`, `merge-with-a-subquery-runs-again-whole` | After a lock wait, these take other rows than PostgreSQL does. | [The plain forms are mended](bugs/waiter-accepts-a-new-partner.md). |
| `console-map-omits-projected-rows-near-the-date-line`, `console-map-omits-eastern-longitudes-of-an-added-system` | The console's map [leaves rows out](bugs/console-map-omits-more-rows.md) without a notice. | Nothing yet. |
| `default-regclass-follows-the-name` | A `regclass` constant in a default, and by reading in a check, follows the name. | Nothing yet. Views, functions and policies are bound. |
| `lost-column-of-0.3-shows-in-another` | After a forced recovery, a lost column shows in a later one if 0.3 added both. | [The stored data cannot tell them apart](column-ids.md). |
| `earlier-view-reads-a-later-catalog` | A restored view of 0.1 over a table `pg_indexes` reads the catalog of that name. | Nothing yet. |
| `sample-of-a-view-draws-for-pairs`, `sizes-of-relations-are-null`, `to-regtype-ignores-the-schema` | They differ from PostgreSQL as their names say. | Nothing yet. |
| `small-shape-differences`, `mvt-geometry-differs` | The Z that an overlay guesses, and parts of a tile that are under a unit wide, differ from PostGIS. | They were measured, and no fix was tried. |
| `long-geography-edges-are-inexact` | A distance to a long edge is off by metres, as in PostGIS. | True geodesics [differ from PostGIS in nine tests](bugs/long-geography-edges-are-inexact.md), so it stays. |
| **Failures** | | |
| `export-needs-a-right-on-the-systems` | An export in an added system fails once `SELECT` on `spatial_ref_sys` is revoked. | Nothing yet. It [came with a fix](bugs/export-needs-a-right-on-the-systems.md). |
| `paused-gateway-fails-transactions` | A gateway that is silent for 10 s loses the transactions that have sent rows or created a table. | Nothing yet. |
| `appends-can-conflict` | An explicit `nextval` gets 40001 beside a restart of its sequence. | A column's own sequence is mended. |
| `rollback-to-ends-the-connection` | It does so among over 1,500 savepoints of different names. | Savepoints of one name are mended. |
| `two-coordinators-after-power-loss` | Nothing is served until all three run. | [No safe fix is known](bugs/two-coordinators-after-power-loss.md). |
| `forced-recovery-keeps-space` | Loads that were aborted around a forced recovery keep their space. | Committed rows are freed. |
| `some-questions-do-not-scale`, `work-is-not-equal`, `placement-cuts-too-many-shapes`, `growth-copies-too-much`, `repair-copies-too-much` | They miss limits of memory, balance and copied bytes. | They need work on speed. |

## With a case that CI does not run

- `huge-row-of-0.3-stops-a-backup` needs release 0.3. A row of 230 MiB still fails on a heap of 1 GiB, after three attempts to save copies.
- `console-map-is-emptied-by-an-empty-shape` depends on which row comes first. Under a policy, an empty shape can [give the map a wrong system](bugs/console-map-omits-more-rows.md).
- `limit-in-a-change-reads-everything` depends on timing. A `LIMIT` in `CREATE TABLE AS` or `INSERT` computes its whole input, because it must not pick rows by their places.

## Without a test

**Lost data**

- Scratch files of other nodes on the same disk can still end history.
- A restore that dies just after it has freed an empty cluster's labels leaves them freed. That was only read.
- Two loaders of 0.1 get 23G01 for each other's labels, and a backup of 0.3 lacks a label of 0.2 in the form `producer:NAME:N`. A snapshot lacks what history gave up before it was named. The stored data allows no fix.
- A lone gateway does not notice a copy of an external ZooKeeper.

**Wrong answers**

- After a lock wait, an `EXISTS` with its own `WITH` keeps its partners, and a subquery among a volatile function's arguments reads the latest rows. The [isolation specs](isolation-specs.md) have more differences.
- PostgreSQL rejects [194 statements of its suite](regress-before-release-0.4.md) that are answered here.
- `ST_Covers` on geography says that a shape covers itself, which PostGIS denies. Two of 3,000 random offset curves differ.
- A serial column of 0.2 whose default was dropped leaves a sequence that nobody owns.

**Security**

- The console's port and the ports between nodes have no defence against floods.
- A stored column of cells or longitudes orders the groups of a query that hides it, as a sorted grouping does in PostgreSQL.

**Failures and broken promises**

- A feed now stands still behind an open `TRUNCATE`, where 0.3 let it append (`feed-waits-for-a-reload`). A program that drives both from one thread hangs, and [two saved fault cases do](bugs/lone-insert-fails-an-open-alter.md).
- Two groupings that each barely fit the disks can [crowd each other out for minutes](bugs/short-check-goes-silent.md) (`crowded-queries-hold-each-other-up`).
- `system.queries` once lacked another gateway's queries, which failed `SystemTablesTest` on a loaded machine. By reading, `CachedClusterDirectory.liveGateways` waits only 200 ms for the members, and then takes its last list, which starts empty.
- A [start once hung](bugs/start-that-hangs.md), and [short joins wait beside abuse](bugs/short-joins-wait-beside-abuse.md). No test shows the mend of `threads-run-out-on-1000-workers`.
- Schemas, functions and grants take no locks, so their changes get 40001 where PostgreSQL waits. A second change of type right behind a first gives a waiting `RETURNING` 0A000.
- Behind a transaction pooler, one client's failed `COMMIT` is repeated to another's.
- A policy in a backup that 0.3 wrote is restored closed beside a later overload. `restore --snapshot` brings no grants or policies.
- `status` by the PG variables overlooks a dead worker without tiles. A dead gateway's shuffle files stay for five minutes.
- `load` refuses lines with a partial M, the code pages `LATIN6` and `LATIN8`, and Windows' extra letters under `--encoding SJIS`.
- The promise that 58000 names a tile has been narrowed to roles that may see tiles, because the name can tell where hidden rows lie.
- Seven [contradictions between pages](contradictions.md) are open.

## Debts

- Backups, which hold SQL text, and `system.restore_table`, which uses stored objects, are still two ways back. Grants still store names; see [references to roles](references-to-roles.md).
- The independent check of the promises counts a true deadlock of two table locks as a violation. The planted patch `tile-local-chain` has not been run.
- The manual still leaves out five promises of earlier releases.

## Leads

These were seen once, or only read. The pages on [storage](leads-storage.md), [transactions](leads-transactions.md), [rights](leads-rights.md) and [files](leads-files.md) say what became of earlier ones.

- **Transactions.** On starved cores, gateways took live committers for failed, and an upsert took 160 s. A volatile function in `RETURNING` read old rows after a wait. A read-only block moved a lasting sequence through a temporary table.
- **Rights.** An export that is loaded again probably keeps the order of places, as `COPY TO` does. `PARTITION BY geom` stored rows in that order, and `UPDATE ... FROM` picks its partner in no order.
- **Files.** JSON-FG's `time` is lost beside a property of that name. A `.prj` beside plain Parquet is ignored. An S3 profile with an endpoint and no keys fails. In an array, -0.0 becomes 0.
- **Not yet tried by an independent test:** the fixes of what the latest such tests found in waits, labels, files and function names; the changes to the audit, heap shares and floods; the fixes for crowded, slow and hung disks; starts with long logs; and a coordinator's rejoin beside a dead link.
