# Leads on storage, backups and upgrades

Independent tests left these leads at 7e613a31.

| lead | outcome |
|---|---|
| A lagging controller, or a rewound layer, cuts a first load | Covered by [the rule for late orders](bugs/late-discard-cuts-a-new-load.md). |
| A missing manifest deletes merged segments; `abandoned/` is not synced | Mended; `UnlistedSegmentsTest` covers both. |
| `shrink` deletes before it saves, and a failed save is not repeated | See [the list of deletions](deleting-on-recorded-facts.md). |
| ZooKeeper logs a digest mismatch | [A false alarm](catalog.md). |
| A coordinator rejoins beside a dead link | Reproduced, and [mended](bugs/rejoin-beside-a-dead-link-stops-the-cluster.md). |
| `status` by the PG variables overlooks a dead worker without tiles | [Mended](bugs/status-overlooks-a-dead-worker.md). |
| A gateway's disk freezes | [Mended](bugs/gateway-disk-hangs.md). |
| A warm-up after a move lacks an added column | Mended; `IndexPrebuilderTest` covers it. |
| A move excuses scattered history | [Mended](bugs/move-leaves-scattered-history-behind.md). |
| `restart` drops `--memory` | [Mended](bugs/restart-forgets-the-heap.md). |
| `restart` takes a cluster of an earlier release | By reading, it first requires a migrated catalog. |
| A backup of 0.2 with the table `"a"."b"` | [Mended](bugs/quoted-name-spoils-an-old-backup.md). |
| A restored `idle_session_timeout` stops a restore | [Mended](bugs/invalid-role-default-stops-a-restore.md). |
| Old labels in a producer's form | [Mended where the data allows](bugs/labels-of-earlier-releases.md). |
| A restore moves a live producer ahead | It does not, and so can leave one behind; see [the labels' open bug](bugs/restore-keeps-later-labels.md). |
| `system.loads` lacks a restored producer's loads | No bug: a producer keeps only its number. |
| A user's `pg_views` of 0.2 is hidden after the upgrade | Reproduced. PostgreSQL's search path does the same, and `public.pg_views` has the rows. |
| A view of a user's `pg_indexes` in a backup of 0.1 | Reproduced, and [mended](bugs/earlier-view-reads-a-later-catalog.md). |
| A serial of 0.2 without its default leaves an unowned sequence | Reproduced, and [open](bugs/serial-of-0.2-leaves-an-unowned-sequence.md). |

These were not tried:

- Other records that keep a file of the log, and a full `java.io.tmpdir`.
- Slow drains, and false verdicts of `CopyFailures`.
- A purge during a throttled move, merges of a truncated table under a snapshot, and the race in `IndexSummaries`.
- The restore of a materialised view over a table function, and the hint of a backup whose snapshot has a lost tile.
- Gateways that exit after a forced recovery, and a forced recovery after a tile's workers were all removed.
