# History

## The problem

A wrong `DELETE` could not be undone. Rows already carried their versions, so a day of history looked like a lower horizon and a day of the catalog's versions. Neither would do:

- A feed of 200 loads a second made 18 versions a second, or 1.5 million a day. Each has chunks of its own in the coordinators' heaps.
- With a lower horizon no table is purged for a day. A rollup is not used on a segment of which half is deleted, and every task matches all tombstones.

## The catalog

| option | verdict |
|---|---|
| keep every version | See above |
| keep one version a minute, and each that changes a definition | Each keeps its layout, so garbage collection would leave rows on workers that they have moved from |
| **an undo log of definitions, inside the latest version** | Chosen. A commit of rows adds nothing. The past is read with today's layout, so moves and repairs need only the logs of dropped tables besides |

A table at version *v* is its latest log, cut at *v*. Its row count then is not known, so the optimiser gets an upper bound.

**Times** are copied from the roots when those are trimmed, so a commit pays nothing. I first meant to sample one a second. But the first thing that anybody tries is `INSERT`, `now()`, `DELETE`, within milliseconds.
So the last 65,000 are exact. Before those the *last* version of each second stays, which keeps whole seconds exact. That is at most about 150 pages of 4 KiB, by calculation.

## The workers

| option | verdict |
|---|---|
| leave dead rows in the layers | The present pays |
| keep the old layer beside the purged one | Each purge copies the live rows again, and repair must learn of two sets of layers |
| **move dead rows and their tombstones into pieces of the same layer** | Chosen. The layer means what it meant, so repair, moves and garbage collection did not change |

- A small table that changes often would rewrite its whole history with each merge. So archives are carried over, and merge by size among themselves.
- A cut through an archive can part a row from its tombstone, so it makes ordinary pieces.
- A named snapshot could simply have held the horizon. It would then keep every row that came and went after it. Dropping those under an unchanged header would make a late reader wrong, and not missing.
  So a layer lists the named versions that it still answers.
- A dropped table that is lost on all replicas must not block moves, since dropping it is how an administrator goes on. History counts towards a tile's health only where some worker has it.
- The fault check moves clocks by 400 days. One look at such a clock would have expired everything, so expiry is paced by the monotonic clock.

## Rights

Today's grants and policies are put on the old definitions, by oid and column id. That alone leaks in several ways, each of which has a case in `PastRightsTest`.

| leak | rule, and what lost |
|---|---|
| a table is dropped and loaded again with a policy | Only its owner reads a dropped table. Its last grants lost, since nobody can revoke them. The namesake's grants lost, since the namesake may be a blurred copy |
| `ADD secret DEFAULT false`, then an `UPDATE` and a policy | Refused. Giving old rows the default would show them all |
| a policy's subquery reads a list of clearances | It reads today's. So one plan can scan two states of a storage, and past tables have ids of their own |
| a row is marked as sensitive later | An anti-join with the rows that are hidden today. A semi-join with the visible ones would be closed, but would leave out every deleted row, which is what history is for |
| a view filters or blurs by such a mark | Refused once its tables have changed, unless it cannot depend on one |

I first refused only views with `security_barrier`. A review by another model showed the same leak through plain and materialised views. It also found a replaced function, a retyped key, and a restore into a table that another role had made under the old name.

Matching rows still leaked, so the second, fourth and fifth of these rules were replaced by [one that guesses no identity](bugs/hidden-row-loses-its-identity.md).

## Restores and backups

`restore_table` copies rows in an ordinary load. Pointing the table at its old rows would be instant, but a log has one floor and no way to skip versions.

A backup holds each named snapshot as a manifest of its own, and `restore --snapshot` brings back one. Replaying them all into the new cluster's history takes several commits.
A restore that died between two would leave last season's tables looking like the present.

A staging table's rows are not kept after `system.append`, or every bulk load would be stored twice for a day. The fault check showed that a snapshot with such a table then failed every backup.
So a snapshot that exists keeps them, and the dump of one that is named later leaves the table out.

## Measured

The figures are [below](#what-it-cost-in-release-03). Each was taken once, on a machine with a load of 70 to 340. The scans ran in four turns of 15: 23.4, 21.8, 21.5 and 20.8 ms beside archives, and 22.7, 22.2, 20.8 and 20.8 ms on a fresh copy.
The first turn in the past took 243 ms a scan, most likely to match half a million tombstones. `forget_history` gave the archives' 27 MB back within 10 s.

Under the feed the coordinator's live heap grew by 1.8 MB in the first minute, and by 0.8 MB in the second. That includes the bounded records of loads. The feed was not run without history, so history's share of it is calculated, and not measured.
Peak deletes far less than a tenth of its rows in a day, so its dead rows stay in their segments with or without history.

## What it cost in release 0.3

| measured on 3 workers with Atlas at scale 0.0075, on 4 cores of a busy machine | result |
|---|---|
| an archived sighting and its tombstone | 52 bytes on each replica |
| a scan of 2.1 million rows, after a quarter of them were archived | 21 to 23 ms of CPU, as for a fresh copy of the rest |
| the same scan as of the version before | 38 to 40 ms, after a first run of seconds |
| two minutes of Peak's feed: 200 loads and 20 corrections a second | 18 versions a second, and 12 to 13 files on a worker |

From those figures, a day of that feed has 1.5 million versions, whose times take about 0.6 MB of the catalog. At one row for each correction, its history takes 270 MB in all three replicas, beside 200 GB of new rows.
