# Segments that cover keys and versions

*The format, the rule of reading and the merge are built and tested. No worker uses them yet; the last section has the steps that remain.*

**Problem.** The catalog lists a table's parts, and every task names them all. So each small load makes every later query dearer until a merge, and a merge
is a commit that all workers must prepare: there is one at a time for the whole cluster. An open snapshot keeps every part that it lists, and there is no history.

## The options

| | a merge | a snapshot | history |
|---|---|---|---|
| parts, as now, but with files cut by shard | still one commit for the cluster | a list of parts | keeps every old part |
| parts merged for each shard, in the catalog | a commit for each shard: 1,600 shards would write more than the feed | a list for each shard | the same |
| **rows carry versions, and each worker merges alone** | no commit | one number | keeps only dead rows |

The first mends repairs and nothing else. The third is chosen, and the first remains the way back, since the third begins with the same files.

## The model

**A change** is what one commit did to one table's storage: its version, the version of the change before it, its parts of rows and of tombstones, and their footprints.
The catalog is to keep each storage's *change log*. A table in a snapshot is then its storage's id and the version of its last change, and that is all that a task carries.
`TRUNCATE` and a rewriting `ALTER` begin a new storage.

**A layer** has every row and tombstone that the changes in an interval (from, through] put in some key ranges. The word is Neon's, whose layer files likewise cover keys and log positions.
There are three kinds, and one rule reads them all:

| kind | its files | where its interval comes from |
|---|---|---|
| one change | the segments that its load wrote, as today | the change log, since the version is not known when they are written |
| merged | one of rows and one of tombstones, each with a last column for the version that added the row or tombstone | a `LayerHeader` in both footers |
| empty | none | a change whose footprint lies elsewhere, or a worker's manifest, which remembers that after the log is trimmed |

So the commit's protocol stays as it is, and **the files of formats 1 and 2 need no rewrite**: an upgrade turns a table's parts into a log, rows before tombstones.
A merged layer also records `oldest`. A row that was deleted at or before that version may be gone, together with its tombstone.
A column that is constant takes no room, so a merged bulk load is no larger than it is today.

**I first gave each row a second version, the one that deleted it,** as the proposal had. That needs tombstones as well, for rows in older layers, so a deletion had two forms.
With tombstones alone, a deletion never changes a file of rows or its join indexes, and `DeleteVectors` works as it is. The price is matching tombstones once for each segment, as today.

## Reading

`LayerMap` reads a key at a table's version *v*. It begins with *need* = *v*, and repeats until *need* is 0:

1. Take a layer that covers the key, with from < *need* ≤ through and oldest ≤ *v*. Of several, take the one that reaches furthest back. If there is none, the key is **missing**.
2. Use its rows and tombstones whose versions are at most *need*. Then *need* = from.

The greedy choice finds a cover whenever there is one, because any layer can be cut at its top. For the latest snapshot the test of versions costs nothing, since through ≤ *need* is known from the header.

Copied and local files overlap, so some layer must be cut. **Only the top of the older one may be cut, never the bottom of the newer.** My first rule cut either, and it is wrong.
Take (0, 10] and (7, 15], and a row that was added at 9 and deleted at 12. The newer layer may have dropped both the row and its tombstone.
If versions 8 to 10 are taken from the older one, the row comes back to life.

## What keeps it safe

| danger | rule | built |
|---|---|---|
| a merge hides a missed load | a merge is a read of its interval by the rule above, so it cannot cross a gap | yes |
| dead rows go under an open snapshot | `oldest` makes that snapshot *missing*, not wrong. A merge inherits it from its sources | yes |
| the catalog goes back to old disks, and versions are used again | whoever starts to commit draws a random *timeline*, and a layer counts only if the catalog has its last version in that timeline | the check, not the drawing |
| one of a layer's two files is lost | both must have the same header | yes |
| a worker vouches for keys that it did not hold | an empty layer enters the manifest only for keys at which the change log shows no footprint | no |
| the log is trimmed under a worker that was down | its keys are missing, and it copies files. The log is trimmed only below what all live replicas have in their manifests | no |
| a merge takes in a load that is later aborted | only changes in the committed log have an interval | no |
| an old snapshot is served while a file is replaced | the inputs are deleted only after the output is synced, and a task holds its files open | no |
| a snapshot that is still wanted is dropped | workers drop only below the horizon that the controller publishes: the oldest pin, named snapshot or history | no |

**A digest of the table's history was my first guard against a catalog that went back,** stored at both ends of a layer. It fails where a layer is cut: nothing stores the digest in its middle,
so a layer of an abandoned history could be read below a sound one. Timelines judge each layer by itself. They need oldest ≤ through, or a layer could lack rows that only the abandoned history deleted.

**A second reader found two more holes.** A merge wrote only the columns that it was given, so a snapshot from before a `DROP COLUMN` would have read NULLs; it now refuses to omit a column
that a snapshot from the horizon on still has. And a worker's copy of the timelines could predate a fork; it now knows up to which version it speaks. One leak is left: a tombstone
whose row a cut layer had already dropped is kept for good. It changes no answer, but rows less tombstones is not a count of a layer.

## The test

`LayersTest` keeps three replicas of real files, with points, shapes and giants in three shards. It loads, merges any interval and keys, copies files and moves the horizon, and with faults it also
misses loads, loses files and takes the catalog back. After each step, three snapshots must equal plain lists or be missing; without faults none may be missing. It runs 40 seeds, and 1,000 passed once.
Seven bugs were planted one at a time, and each was caught within the first four seeds:
ignoring `oldest`, ignoring the timeline, cutting the bottom, not cutting the top, taking a gap for empty, forgetting the sources' `oldest`, and dropping recent tombstones.
It has no threads, no network and no crash between two writes. Those belong in the cluster's simulation, once the store keeps layers.

## The steps that remain

1. The catalog keeps a change log and timelines, and a task names a version in place of parts. `SegmentStore.view` asks `LayerMap`, and a scan applies a slice's newest version as a range filter on the last column.
2. A worker merges by itself: only neighbouring intervals, in tiers by size. `Compactor`, `Compaction` and the leases that freeze tables go. Conflicts by row find the tombstones since a snapshot by their versions.
3. Files are cut by [shard](replica-groups.md), and moves and repairs copy them whole. Derived data lies beside them, under the checksum of the footers that it was made from, so it survives restarts and travels with a move.
   Mirrors may merge differently, so damaged replicas are combined by key and version, and the mending of sectors goes.
4. An epoch of small loads is a change like any other, whose layer is a record in the worker's log.

`LayerMerger` already matches columns by id. Once scans do too, adding, dropping or renaming a column need not copy the table.
