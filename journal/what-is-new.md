# What is new: `system.added` and `system.removed`

## The problem

Nobody could learn which rows had arrived. Polling a feed by serial id missed 20 rows of 14,660, because a load with small ids can commit late. Comparing two versions by hand took 7 s to find 101 rows among 9 million.

## The model

Rows and tombstones already carry the version of their commit, so the commit did not change, and nothing new is stored.

- **Added rows** are the table's log with its floor raised to `since`. That is how `TRUNCATE` spares later loads, so the layers could read it already.
- **Removed rows** are the rows up to `since` that a tombstone in (`since`, `until`] names. The log gets a `Delta`, and `LayerMap` takes only layers that answer both versions.

A row is what one `INSERT` or `UPDATE` wrote. No values are compared, so an update that changes nothing is in both results.

| question | choice | what lost |
|---|---|---|
| Two views for removed rows, or one? | One cover of layers, which must answer both versions | A view at `since` and another of the later tombstones. Layers overlap, and the second could take one that has dropped a row with its tombstone. That would be a partial answer, and not *missing* |
| How do joins learn of it? | They do not. `DeltaSegments` gives them ordinary segments | A filter in each scan. Join indexes, rollups and the boxes that prune the other side would all have been those of the whole segment |
| Few rows in a large segment | They are copied into a segment in memory, which has its own derived data | Hiding the others, as for a later version. That stays as the plain twin, for over an eighth of a segment, 65,536 rows or 8 MiB |
| Rims | None for a delta | A rim is keyed by its floor, so each look would have left a copy behind for ten minutes |
| Rights | The call is a table of the past under another id, so `PastTable` decides | Rules of its own. Only the search for rows that are gone was narrowed, so a role under a policy is refused only if one of *these* rows is gone |
| A `TRUNCATE` that spared a load | If `since` lies between the two commits, an anti-join by row id | Reading the old log at the new floor. No layer need answer that version. A watcher beside a feed meets this case at every truncation |
| A rewritten table | 55000 | Reporting all rows as removed and added. `ADD` and `DROP` of one column would then repeat every alert |
| Another table has taken the name | All of one are removed and all of the other added, if their columns agree | Following the oid. A stored join would keep the old table's rows without a word |
| Views | Refused | The table's name is a string, so a view would not follow a rename, and it would lend its owner's past |

## Measured

Three workers and a gateway shared two cores of a busy machine, with 9 million points, 20,000 reserves and 100,000 burns. Each of 20 turns added and deleted about 100 scattered rows of each kind, and then ran each three-way join once. So nothing of the change was cached.

| the join of | median | worst | CPU |
|---|--:|--:|--:|
| a window with 940 points, which one worker answers | 19 ms | 71 ms | 6 ms |
| the added points | 33 ms | 62 ms | 17 ms |
| the removed points | 38 ms | 87 ms | 20 ms |
| the added burns, with all points | 55 ms | 152 ms | 46 ms |
| the removed burns, with all points | 59 ms | 75 ms | 45 ms |
| the whole tables, from their rollups | 147 ms | 311 ms | 184 ms |

**My first build took 20 ms longer for any query.** I suspected the two snapshots of the past, or the extra parsing. A profile by wall time showed a pin instead: reading any version wrote twice to ZooKeeper, to pin a snapshot that the transaction held already. It now shares that pin, and so does `geoquilt.as_of`.

**The optimiser took the table's count for the change's.** A join by id of 100 removed rows with the table wrote 9 million rows to a shuffle, for 760 ms of CPU. The catalog does not know a count between two versions.

| option | verdict |
|---|---|
| store each change's count in the log | The log is trimmed within seconds |
| guess a small number | A large change would be broadcast as if it were small |
| **count the change first, if the query reads a second table** | Chosen. That join takes 200 ms of CPU, which is the scan of the other side. The count costs a round of 4 to 5 ms, and shows in `system.queries` under the same text |

## The tests

- `LayersTest` compares both results with plain lists, on stores whose layers overlap, expire, lose files and go back in time. `RandomVersionsTest` compares joins with the difference of two versions on a cluster that merges and moves.
- `faults/cases/try-watchers-and-chains` does so while nodes fail. It takes minutes, so CI does not run it.
- Each of five planted bugs failed a test: a layer that need not answer `since`, archives left out by `until`, removed rows that came within the period, spared rows counted as removed, and today's rights in place of the past's.
- Once, 720 queries of changes ran on tables whose join indexes and rollups were warm, and equalled the same queries on copies of the changed rows.

## What is left

- Once new rows have been merged into a large segment, the first query of a period reads that segment's column of versions. A range of versions for each block would not help, since new rows are scattered among the old. That case was not timed.
- The first join of new shapes with stored points builds a tree for each block of points that it touches. That is most of the 0.4 ms for each burn.
- The count is wasted where points drive a spatial join anyway, and it asks every region a second time. The optimiser could ask for it only when it has a choice.
- Once the log is trimmed past `since`, the change's footprint is the table's, so every region gets a task.
