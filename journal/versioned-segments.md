# Segments that cover keys and versions

*This is a design. Its last section says how much is built.*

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

**A change** is what one commit did to one table's storage: its version, the version of the change before it, a part of rows, a part of tombstones, and their footprints.
The catalog keeps each storage's *change log*. A table in a snapshot is its storage's id, the version of its last change, and a digest, which is the wrapping sum of the nonces
of all its parts so far. That is all that a task carries. `TRUNCATE` and a rewriting `ALTER` begin a new storage.

**A staged segment** is what a load writes, before its version is known. It is today's segment: every row of one part in some key ranges. The change that names its part
gives it the interval (previous, version]. Until then nobody reads or merges it but its own transaction. So the commit's protocol stays as it is,
and **the files of formats 1 and 2 need no rewrite**: an upgrade turns a table's parts into a log, rows before tombstones.

**A merged segment** covers key ranges and an interval (from, through] of one storage. It has every row that was added in the interval and is present in the ranges, each with the version
that added it and the version, if it is in the interval, that deleted it. Deletions in the interval of *older* rows stay tombstones, each with its version, in a companion
that is written, copied and dropped with it. It records the digests at both ends, and `oldest`: rows that were deleted at or before that version may be gone.
Fields that are constant take no room, so a merged bulk load is no larger than it is today.

## Reading

To read a key at snapshot *v*, begin with *need* = the table's last change at or before *v*, and repeat until *need* is 0:

1. Take a segment that covers the key, with from < *need* ≤ through and oldest ≤ *v*. Of several, take the one that reaches furthest back.
2. Use its rows that were added at or before *need*, and all its deletions at or before *v*. Then *need* = from.
3. If there is no such segment, and the log or the worker's manifest shows that the change at *need* did not touch the key, go on with the change before it. Otherwise the key is **missing**.

Copied and local files overlap, so some segment must be cut. **Only the top of the older one may be cut, never the bottom of the newer.** My first rule cut either, and it is wrong.
Take (0, 10] and (7, 15], and a row that was added at 9 and deleted at 12. The newer segment has that deletion in the row's own field, and no tombstone.
If the row is taken from the older one, it comes back to life. Deletions themselves are facts, and applying one twice does no harm.

For the latest snapshot the test of versions costs nothing: if through ≤ *need*, every row counts, and the dead ones are one bitmap for the segment's life.

## What keeps it safe

| danger | rule |
|---|---|
| a merge hides a missed load | a merge is a read of its interval by the rule above, so it cannot cross a gap |
| a worker vouches for keys that it did not hold | the manifest's "nothing happened here up to this version" is written for a shard only if the worker could read that shard at that version |
| the log is trimmed under a worker that was down | it cannot show that there is no gap, so its keys are missing, and it copies files. The log is trimmed only below what all live replicas have in their manifests |
| the catalog goes back to old disks, and versions are used again | a segment is used only if its digests join the chain that ends in the catalog's. Others are set aside, never deleted |
| a merge takes in a load that is later aborted | only changes in the committed log have an interval |
| dead rows go under an open snapshot | `oldest` makes that snapshot *missing*, not wrong. Workers drop only below the horizon that the controller publishes: the oldest pin, named snapshot or history |
| an old snapshot is served while a file is replaced | the inputs are deleted only after the output is synced, and a task holds its files open |
| two transactions delete one row | the commit compares row ids, which merges never change. Tombstones since its snapshot are found by their versions |

## Files

A file holds one shard of one storage. Columns are named by their ids, so that adding, dropping or renaming one need not copy the table. Each file has a random id that copying keeps.
Derived data lies beside the files, under the ids of those that it was made from, so it survives restarts and travels with a move. Losing it loses nothing.
An epoch of small loads is a change like any other, whose staged segment is a record in the worker's log.

Merges are by age: only neighbouring intervals merge, in tiers by size. Mirrors may merge differently, so damaged replicas are combined by key and version, and not by position in a file.

## What is built

Nothing yet.
