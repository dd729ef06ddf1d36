# Open bugs

The README names the worst of these. This page loses a line whenever a bug is mended and gets its file in [bugs](bugs).

## With a test that CI expects to fail

Each is marked `@KnownBug` in the suite, or is listed in `faults/cases/expected-failures`.

| name | what goes wrong | what was tried |
|---|---|---|
| **Lost data** | | |
| `foreign-segment-of-0.1-is-believed` | A lone worker believes another cluster's file of release 0.1. | [Other replicas are asked](bugs/foreign-segment-of-0.1-is-believed.md). Without any, nothing tells the files apart. |
| **Hidden places and logins** | | |
| `stored-cells-order-groups` | A stored column of cells or longitudes orders the groups of a query that hides it, as a sorted grouping does in PostgreSQL. | Ordering all groups by their first rows [broke lines through days](bugs/stored-cells-order-groups.md). |
| `reader-traces-removed-rows` | The role `reader` can trace where removed rows lay, by tiles, time and errors. | Roles with only grants cannot. The same defence [makes some joins 300 times slower](one-door.md), and leaves tiles and time. |
| `floods-keep-logins-out` | A flood with varied user names keeps first logins out. | [Users who have logged in before are spared](bugs/floods-keep-logins-out.md). |
| **Wrong answers** | | |
| `lost-column-of-0.3-shows-in-another` | After a forced recovery, a lost column shows in a later one if 0.3 added both. | [The stored data cannot tell them apart](column-ids.md). |
| `long-geography-edges-are-inexact` | A distance to a long edge is off by metres, as in PostGIS. | True geodesics [differ from PostGIS in nine tests](bugs/long-geography-edges-are-inexact.md), so it stays. |
| **Failures** | | |
| `nested-subquery-fails-after-a-wait` | After a lock wait, an `EXISTS` with a further subquery, or a `MERGE` with a subquery in `ON`, gets 40001 if its row may have lost its partner. PostgreSQL answers. | [It took other rows before](bugs/nested-exists-differs-after-a-wait.md). |
| `passing-insert-deadlocks-with-a-reload` | `INSERT ...; UPDATE ...` in one message can get 40P01 beside a block that truncates and then alters. | Nothing. It [came with a fix](bugs/feed-waits-for-a-reload.md) of a worse bug. |
| `definitions-conflict-where-postgresql-waits` | Schemas, functions and grants take no locks, so their changes get 40001 where PostgreSQL waits. | [Lone statements are retried](bugs/definitions-conflict-where-postgresql-waits.md). |
| `waiter-fails-after-two-changes-of-type` | A second change of type right behind a first gives a waiting `RETURNING` 0A000. | [One change is mended](bugs/waiter-fails-after-a-change-of-type.md). |
| `failed-commit-is-repeated-behind-a-pooler` | Behind a transaction pooler, one client's failed `COMMIT` is repeated to another of the same application name, if that sends `COMMIT` without `BEGIN`. | [Nothing tells such clients apart](bugs/failed-commit-is-repeated-behind-a-pooler.md). |
| `dumped-join-on-shapes-does-not-load` | A view that joins by `USING` or `NATURAL` on a shape, or looks for a row with a shape in a subquery, does not load into PostGIS. | [All other comparisons are mended](bugs/dumped-views-do-not-load.md). |
| `appends-can-conflict` | An explicit `nextval` gets 40001 beside a restart of its sequence. | [A column's own sequence is mended](bugs/appends-can-conflict.md). |
| `rollback-to-ends-the-connection` | It does so among over 1,500 savepoints of different names. | [Savepoints of one name are mended](bugs/rollback-to-ends-the-connection.md). |
| `serial-of-0.2-leaves-an-unowned-sequence` | A serial column of 0.2 whose default was dropped leaves a sequence that nobody owns. | [The stored data cannot tell its owner](bugs/serial-of-0.2-leaves-an-unowned-sequence.md). |
| `two-coordinators-after-power-loss` | Nothing is served until all three run. | [No safe fix is known](bugs/two-coordinators-after-power-loss.md). |
| `some-questions-do-not-scale`, `work-is-not-equal`, `placement-cuts-too-many-shapes`, `growth-copies-too-much`, `repair-copies-too-much` | They miss limits of memory, balance and copied bytes. | They need work on speed. |

## With a case that CI does not run

These depend on timing, and `faults/cases/run` expects them to fail. Each case's first lines have its cause. No fix was tried for any.

| name | what goes wrong |
|---|---|
| `paused-gateway-loses-its-snapshots` | Without history, a gateway's open snapshots are purged after a pause of over 10 s, and the error advises dropping the table. |
| `silent-gateway-lines-up-logins` | Beside a paused gateway, each login of a user with a `CONNECTION LIMIT` waits 2 s longer than the last. |
| `cut-off-gateway-fails-statements-late` | Statements at a cut-off gateway fail after up to 37 s, where the manual says 25. |
| `large-definition-on-a-slow-link-deposes-the-leader` | A leader that sends a large entry is taken for silent. |
| `silent-sockets-block-the-console` | Connections that send nothing [can block the console's port](bugs/silent-sockets-block-the-console.md). |
| `updates-in-one-transaction-take-cubic-time` | Each update in a transaction costs the square of the number before it. |
| `every-write-checks-every-table` | A write costs each worker time for every table. |
| `serial-column-makes-each-insert-wait` | Each statement asks the catalog for its number. |
| `export-computes-one-row-again-and-again` | An export of rows that each make millions computes them dozens of times. |
| `nearest-search-ranks-a-whole-pile` | A nearest search ranks all rows of one coordinate. |

## Without a test

**Lost data**

- A lone gateway [cannot tell a copy of an external ZooKeeper](bugs/copy-of-an-external-zookeeper.md) if it reaches no worker at its start.
- Under a quota that the free space does not show, [a user's lasting rows can displace](bugs/users-rows-end-all-history.md) the history beyond its reserve, or all of it if small loads fill the quota before any larger write meets it. A test needs a real quota.
- A CSV file that is [cut at a line's end, or in a short file](bugs/cut-csv-loads-with-only-a-note.md), still loads. The labels of a table that 0.5 has rewritten [are believed by a restore](bugs/restore-keeps-the-label-of-a-rewritten-table.md).
- Two loaders of 0.1 get 23G01 for each other's labels, and a backup of 0.3 lacks a label of 0.2 in the form `producer:NAME:N`. A snapshot lacks what history gave up before it was named. The stored data allows no fix.

**Wrong answers**

- With `--zookeeper`, a leader's clock that is steadily wrong dates all commits wrongly, though [no time changes its meaning](bugs/external-clock-changes-a-time.md). Wrapped serial numbers that an earlier release [cut in a merge](bugs/wide-serial-numbers-escape-filters.md) cannot be mended.
- A coordinator that was not forced, and leads forced ones, [can take a commit](bugs/commit-precedes-a-forced-recovery.md) before they record the loss. That was only read.
- A first page without `OFFSET 0` takes any rows, and a view that picks among tied groups of shapes [may pick others in a saved result](same-rows-twice.md). SQL allows both, and ordering every page was measured at up to 45 times the cost.
- The [isolation specs](isolation-specs.md) differ from PostgreSQL in 18 of 110 permutations, by not waiting or by an error. None stores other rows.
- The Z that an overlay guesses, some subdivisions, the ties of a concave hull, and 2 of 52,000 polygons of vector tiles [differ from PostGIS](bugs/small-shape-differences.md), whose own answer there changes with the order of the vertices.
- PostgreSQL rejects about 200 statements of its suite that are answered here. Those that [dropped a clause](bugs/answers-that-drop-a-clause.md) are mended, and the others have one plain meaning or none.
- A `regclass` name of release 0.3 stays a name if two schemas could be meant, which the stored data cannot tell. For the same reason [a body of 0.4 or 0.5](bugs/replaced-body-of-0.3-calls-a-new-built-in.md) can call a later function of a built-in name. A dump [keeps a literal as typed](bugs/dump-changes-rules.md) if a simple `CASE` reads it as time and as text.

**Security**

- A blurring view's own computed column, if it fails, fails first on the row that is first by place. The time of a reader's expression still depends on hidden boxes.
- The coordinators' ports have no defence against floods.

**Failures and broken promises**

- Two gateways whose link is dead can take each other for lost although a relay would work, and a row lock then goes to its waiter. So `CommitterElectionTest.testGatewaysWithoutALinkShareTheirLocks` fails by chance: once in a whole run, and once in 186 runs under load.
  There, one probe waited its whole 2 s. The likely cause is that `GatewayRoutes` has no relays while `Members.cached()` is stale, as just after a start. The last known list would do for relays; that has not been tried.
- On one starved core [a feed still collapses](bugs/starved-committer-is-deposed.md), and its slowest write took 126 s.
- An upsert that changes a key can still [deadlock with that key's reinsertion](bugs/update-of-a-key-deadlocks-with-its-reinsertion.md), as in 7 of 2,298 random transactions.
- Each user keeps eight of a gateway's 64 places. So when eight or more overload it, [fewer queries meet a `statement_timeout`](attack-on-retries-and-prefetch.md) than with shared places, which one user's timeouts could close.
- A commit can end in 53000 beside [a second committer](bugs/slow-commit-loses-to-a-second-committer.md) if one attempt takes over 2 s.
- After a restart of everything, the first answer takes 9.3 to 11.1 s, and [the rate is low](quicker-starts.md) at first.
- After a cut of 9 to 10 s, a gateway's first write takes 4 to 7 s, apparently for the catalog. It waits 5 s if the committer failed during the cut and no other gateway had a load. A coordinator can lead nobody for 20 s.
- After a forced recovery, the rows of lost commits keep their space until an administrator calls `system.forget_lost_commits()`.
- A runaway query keeps its reserved third, so its user's queries of a few seconds can wait long beside it. On a machine at a load of 400, two large groupings beside a hung disk [exceed the fault check's 180 s](beside-a-runaway.md).
- On a worker that is never idle, [a cheap wide query waits seconds](beside-a-runaway.md) for older ones. Without a `queue_timeout`, windows wait at a client whose connections all hang on wide queries.
- A recursion over more than a million rows or 16 MiB, or over hidden rows, takes 5 ms a step.
- New statements wait for a commit that is being synced, so they stall while most of the catalog's disks do. The first spill that meets a shared quota can stall all statements briefly.
- A large load waits for merges before it releases its locks, and a load's sketches and sample count against nobody's memory. `ALTER TABLE ... SET DEFAULT` needs brackets around an `AND`.
- `AddRasterConstraints` adds nothing, with a warning.
- In the first minute after a bulk load, [wide queries wait up to 5 s](peak-on-96-again.md) on 96 machines. After a power loss of everything under Peak, they wait a minute and more, and are still behind two minutes later (`slow-cold-start`).
- At a drain's cutover under Peak, [wide queries wait up to 7.6 s](peak-on-96-again.md#what-stands-in-the-way). A wide query's CPU time still rises by a third in ten minutes, and a hot group gets relief only after 20 s to over two minutes.
- Two groupings that each barely fit the disks can [crowd each other out for minutes](bugs/short-check-goes-silent.md) (`crowded-queries-hold-each-other-up`).
- A [start once hung](bugs/start-that-hangs.md), and [short joins wait beside abuse](bugs/short-joins-wait-beside-abuse.md). No test shows the mend of `threads-run-out-on-1000-workers`.
- Release 0.4 failed 17 of 100 large copies at once with 53200. The [new sort](bugs/sorted-copy-runs-out-of-memory.md) has not been tried so. An export with `ORDER BY`, a grouping, or a right or full join [sends nothing until all its rows are computed](exports-in-runs.md).
- A worker cannot compute with, sort or merge a value that does not fit its heap (53200). Such a value can be selected, backed up and restored.
- `FETCH` gives 0A000 for the portal of a change. A path such as `host:folder`, without a slash, counts as local.
- A policy in a backup that 0.3 wrote is restored closed beside a later overload. `restore --snapshot` closes all tables if any role, owner or policy has changed since the snapshot.
- The promise that 58000 names a tile has been narrowed to roles that may see tiles, because the name can tell where hidden rows lie.

## Slower than release 0.5

- In the first 10 s of an overload, clients with a short `statement_timeout` get [a half to a quarter of the answers](attack-on-the-changes-for-peak.md), since no query is refused early any more (P220 and P221).
- A bulk load returns [about 25 s later](settled-loads.md), and a repair on saturated workers takes [a sixth longer](peak-on-96-again.md#on-one-machine-by-turns). A late load waits [about 0.6 s for its indexes](a-worker-that-does-not-age.md).
- On workers of one or two cores, queries that fill the heap can cost [10 to 30% more CPU time](a-worker-that-does-not-age.md), for the sake of shorter pauses.
- Some [exact rewrites](exact-rewrites.md) cost more: `ST_Envelope(ST_Union(...))` takes 1.9 s in place of 0.06, for which no exact shortcut was found, a union of 60,000 lines 1.5 s in place of 0.4, and the centroids of 500,000 small groups 5.5 s in place of 2.2.
- `LIMIT 10` under a policy [takes about twice as long](one-barrier.md), and that grows with the table. A whole union of 60,000 overlapping polygons takes 2.1 s in place of 1.0.
- A nearest search whose `row_number()` has fewer keys than its `ORDER BY` [takes half as long again](bugs/limit-changes-the-row-numbers-of-equally-near-rows.md). It was wrong on ties.

## Slower than release 0.4

- `viewport` [costs a worker 4 to 13% more](a-worker-that-does-not-age.md).
- A `SELECT` that omits or blurs a geometry is sorted, which [hides its places](bugs/shards-follow-hidden-places.md). A million rows take 1.1 s of CPU in place of 0.4, and the first comes after 0.23 s in place of 0.02.
  A cursor over a very wide or multiplying result [may get no row for over 15 s](trials-of-chains-walks-and-sorts.md), and one beyond the scratch space fails after 151 s in place of 10. Such unions and right or full joins go wholly into the first shard.
- `protected_share` costs 1.1 times as much, and `weekend_circle` 1.2 times. In the 30 s after a bulk load, six workers [take a tenth fewer loads of the feed](release-0.5-by-turns.md).
- Points near points in place and time are [a tenth slower](inside-outside-or-in-doubt.md).

## Debts

- The cases and the fault checks share how they harm nodes, but start them in two ways. Trials that lack a Python module or a checkout say BROKEN where they should be skipped.
- About 320 comments still begin without a subject.
- Backups, which hold SQL text, and `system.restore_table`, which uses stored objects, are still two ways back. Grants still store names; see [references to roles](references-to-roles.md).
- The planted patch `relay-reads-all-rows` makes its test run out of memory, which `faults/planted/tests.sh` does not count as a verdict.

## Leads

These were seen once, or only read. The pages on [storage](leads-storage.md), [transactions](leads-transactions.md), [rights](leads-rights.md) and [files](leads-files.md) say what became of earlier ones.

- **Transactions.** On starved cores, gateways took live committers for failed, and an upsert took 160 s. A lone `INSERT` got 40P01 just after its gateway's restart; [a race that could cause that](bugs/late-declaration-makes-a-deadlock.md) is mended.
- **Storage.** Deleted rows that no merge has room to archive never give their room back on a full disk. Beside a dead link, a restart of the freshest coordinator stopped loads until the link returned. Release 0.3's own `backup` once failed with XX000. A full catalog [once took an `INSERT`](verdicts-after-the-last-fixes.md) just after it had refused one.
- **Release 0.6.** A repeated restore may count logins twice. A longitude of 500 is loaded beside a generated geometry. `currval` runs ahead after `FETCH 1` of a cursor that draws.
  `function-of-names-spoils-an-old-backup` once ended without a verdict.
- **The changes for Peak.** A deleted row may stay in a neighbour's file of a rim after `system.forget_history()`, where no query reads it. A function's body from 0.4 or 0.5 may call a later function that has a built-in's name. [Several paths have had no independent test](attack-on-the-changes-for-peak.md#only-read-or-not-tried).
- **The console.** A nearly hemispheric geography is drawn inside out. A run that changes `spatial_ref_sys` draws its result by the old definition. Log out at a dead gateway ends on the browser's error page.
- **Not yet tried by an independent test:** the last fixes of `load`, of views over closed tables and of history's threshold; heap shares and floods, the fixes for crowded and crawling disks, torn sectors in logs of 0.3, and a restore that is killed in its commit.
