# Segments that cover keys and versions

**Problem.** The catalog listed a table's parts, and every task named them all. So each small load made every later query dearer until a merge, and a merge
was a commit that all workers had to prepare: there was one at a time for the whole cluster. An open snapshot kept every part that it listed: with 300 of them, a worker's files grew by 15 a second.

## The options

| | a merge | a snapshot | history |
|---|---|---|---|
| parts, as now, but with files cut by shard | still one commit for the cluster | a list of parts | keeps every old part |
| parts merged for each shard, in the catalog | a commit for each shard: 1,600 shards would write more than the feed | a list for each shard | the same |
| **rows carry versions, and each worker merges alone** | no commit | one number | keeps only dead rows |

The first mends repairs and nothing else. The third is chosen, and the first remains the way back, since the third begins with the same files.

## The model

**A change** is what one commit did to one table's storage: its version, the version of the change before it, and its parts with their footprints.
The catalog keeps each storage's `ChangeLog`. A table in a snapshot is the interval (floor, version] of that log. `TRUNCATE` raises the floor, which spares the loads that
committed meanwhile, and `system.append` is a change that has the staging table's whole log inside it.

A task carries the log abridged to its last six parts. A worker remembers the changes that tasks and commits tell it of, and asks a gateway for any that it lacks.
I had planned to ask "whoever sent the task", but a call does not name its sender, and any gateway has the log in memory.

**A layer** has every row and tombstone that the changes in an interval (from, through] put in some key ranges. The word is Neon's, whose layer files likewise cover keys and log positions.
It is a list of *pieces* of parts, and one rule reads all kinds:

| kind | its parts | where its interval comes from |
|---|---|---|
| one change | those that its load wrote | the change log, and later the worker's manifest |
| merged | one of rows and one of tombstones, each with a last column for the version | the manifest |
| empty | none | a footprint that lies elsewhere, and later the manifest |

So the commit's protocol stayed as it was, and **the files of formats 1 and 2 need no rewrite**: the upgrade makes all of a table's parts its first change.
A piece names a part and not a file, so a salvaged file takes the place of a damaged one without touching the manifest.
A merged layer also records `oldest`. A row that was deleted at or before that version may be gone, together with its tombstone.

**I first gave each row a second version, the one that deleted it.** That needs tombstones as well, for rows in older layers, so a deletion had two forms.
With tombstones alone, a deletion never changes a file of rows or its join indexes.

**I also tried, on paper, to drop the intervals,** and to merge any segments of a table by size, as before. It fails for shapes. If one load lies in two files for different keys, and
only one of them merges with a file that covers both, a shape on the border is in two files at one key. A merge must be a rectangle of keys and versions.

## Reading

`LayerMap` reads a key at a table's version *v*. It begins with *need* = *v*, and repeats until *need* is the floor:

1. Take a layer that covers the key, with from < *need* ≤ through and oldest ≤ *v*. Of several, take the one that reaches furthest back. If there is none, the key is **missing**.
2. Use its rows and tombstones whose versions are at most *need*. Then *need* = from.

The rows of later versions become a bitmap that the scan treats like deleted rows, so no fast path needed to learn of versions. My first loop for that bitmap read one row at a time,
and took 3% of a worker under Peak, because under a feed most tasks are a commit or two behind the newest merge. It now unpacks chunks, without a branch.

Copied and local layers overlap, so some layer must be cut. **Only the top of the older one may be cut.** My first rule cut either, and it is wrong.
Take (0, 10] and (7, 15], and a row that was added at 9 and deleted at 12. The newer layer may have dropped both the row and its tombstone.
If versions 8 to 10 are taken from the older one, the row comes back to life. A peer may cut the bottom of what it sends only at or above the layer's `oldest`.

## What keeps it safe

| danger | rule |
|---|---|
| a merge hides a missed load | a merge is a read of its interval by the rule above, so it cannot cross a gap |
| dead rows go under an open snapshot | workers drop only below the horizon that the controller publishes. If that is wrong, `oldest` makes the snapshot *missing*, not wrong |
| the catalog goes back, and versions are used again | a manifest names the catalog's starts and forced recoveries. After a recovery the worker cuts its layers at the fork; without one it refuses to start |
| one of a layer's files is lost | the layer counts only at the keys where all its pieces are sound |
| a worker vouches for keys that it did not hold | an empty layer arises only from a footprint that lies elsewhere |
| the log is trimmed under a worker that was down | its keys are missing, and it copies them. The log is trimmed only if the inventories show that the shorter log can be read |
| a merge takes in a load that is later aborted | only committed changes have an interval |
| a crash, or a reader, while a file is replaced | the sources are deleted only after the manifest is synced, and a task holds its files open |
| a load's part is one of two copies, on a worker that lacks an earlier change | the part stays until layers have all of its keys |

**A digest of the table's history was my first guard against a catalog that went back.** It fails where a layer is cut, since nothing stores the digest in its middle.
**My second ignored every layer that ended in an abandoned timeline.** That would have lost whole tables: all three replicas soon merge a table's oldest rows with its newest.
Cutting at the fork keeps them.

**The horizon is a version of the table, not of the catalog.** With changes at 5 and 9 and a snapshot at 7, a layer with `oldest` 7 would refuse the table's version 5.

## The cutover

A move used to win a race against loads, and paused them all for up to 16 s when it kept losing. The choices were:

| | loads | queries |
|---|---|---|
| cut over with the last changes missing, and let repair bring them | wait for the repair, if all three replicas change | the same |
| a second layout in the catalog, to which loads also write | every writer must know two layouts | unaffected |
| **list the old and the new replicas on the tile for one round** | need all but one of them, which is a quorum of either set | may ask a new replica too early, and then ask another |

The third is two lines in `WriteQuorum`. A tile is shared only if a plain cutover was overtaken, and a new controller gives shared tiles back first.

**I first trusted that quorum until the cutover,** and thought a lost disk before it no worse than one after it. But the cutover itself then takes a load from its sound copies and leaves it on one.
Ignoring the restarted worker's report was the next attempt, and was not enough, since the other two can pass for all the older changes. Now any restart during the sharing makes the cutover prove every change.

**The first trimmer knew only the last checkpoint that it had ordered.** A replica that was always one step behind would have stopped it for good. It now tries the last five.

## The tests

- The cluster's simulation runs the real `LayerStore`, `LayerCompactor`, `LogTrimmer` and garbage collection on disks that are sets of rows. Processes also die between two writes.
  It found two bugs of mine. A `DELETE` overlooked a `TRUNCATE` that had spared later loads, and a damaged layer at keys that had moved away was never discarded.
  It also showed that an overlapped layer was never shrunk. Of the bugs in `faults/planted/simulation`, these were each caught within 14 seeds: trimming early, vouching for trimmed keys,
  purging under a snapshot, reading later versions, deleting sources without a manifest, and taking a missing part for empty.
  Taking an *unknown* change for empty was not caught, because a simulated task always fetches the changes before it reads.
- `LayersTest` runs three real stores against plain lists. It has what the simulation lacks: shapes and giants, appends, arbitrary overlaps, and a catalog that goes back.
- `RandomJoinsTest` runs joins on layers whose borders differ from key to key, and whose files also hold truncated and later rows.

## Measured

Each was run once, on four cores of an overloaded machine, so only the counts mean much.

| what | result |
|---|---|
| 300 open snapshots beside 44 to 69 writes a second, on four workers that still wrote a file for each epoch | a worker had 155, 160 and 288 files after 20, 40 and 60 s |
| a tenth of Peak on three workers with production shares, 497 loads and 3 late ones | the bulk segments of 883, 93, 30 and 19 MiB were never rewritten. A worker had at most 39 segment files for four tables, and 9 once the feed had ended |

The 39 are more than the policy allows. I guess that the merges on disk, which give way to queries and carry join indexes over, fell behind on saturated cores; I did not profile it.

## What is left

- Files are not cut at shards, so a move rewrites what it sends, and join indexes are not stored. Twelve segments for each table would cost every task 20 to 50 µs each.
- A coordinator that is down holds the horizon, so deleted rows stay until it returns.
- Columns are matched by position, so dropping one still copies the rows. [Adding one](added-columns.md) does not. [History](history.md) builds on this design.
