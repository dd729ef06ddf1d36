# A saved result is numbered where it lies

**Problem.** `CREATE TABLE AS` and `INSERT ... SELECT` must number their rows in [the order of loading](row-order.md), so that no number tells a place. Release 0.4 shuffled and sorted the whole rows for that.
Each writer then had rows from all over the map, sorted them back by place, and sent a share to every replica in the cluster.
In a profile of `save_a_join`, the sort took 13% of the workers' CPU, the join and the two shuffles 8%, and assembling the replicas 26%.

## Options

| option | verdict |
|---|---|
| Shift the first table's ids, as an `UPDATE` does, and leave room for each row's matches | Not built. It needs all matches of a row in one task, so it fails for `FROM parcels JOIN sightings`. Their greatest number is unknown beforehand, and serial columns need no gaps. `ctid` would also show the gaps, and so where rows were left out. |
| Multiply the ids of both tables | Not built. At full size one statement would use 2^58 ids. |
| Send the ranks back by key, and join them to the rows | Not built. It survives a lost file, but costs a hash join of all rows, and equal keys need a rule of their own. |
| **Sort the keys alone, and send the ranks back by position** | Chosen (`KeyRanking`). One way serves every join order, `ORDER BY`, serial columns and sorted updates. Ids have no gaps, and the old ranges for each task are gone. |

A position holds only for one filling of a shuffle file, since a replica may make the same rows in another order. So such a file has a random *edition*, and a reader refuses any other.
If the file is lost, the statement runs again without that worker, as it does for a lost spool. Merely refusing to recompute would not do: a hedged attempt may have left a complete file in another order on a mirror.

## Measured

Six workers with one thread and 1 GiB each ran on 16 cores of a machine whose load was 60 to 230. So the CPU of all processes says more than the time, and it still includes much compiling.
The join has 4.1 million rows, and the builds took three turns each. Each other case ran once.

| | release 0.4, s | now | release 0.4, s of CPU | now |
|---|--:|--:|--:|--:|
| `save_a_join` | 6.3, 6.4, 6.8 | 2.9, 3.7, 3.1 | 28, 28, 30 | 10, 16, 15 |
| a million polygons | 8.5 | 5.4 | 32 | 14 |
| 500,000 rows of 32 columns | 6.8 | 3.2 | 40 | 10 |
| 100 rows | 0.18 | 0.17 | 0.25 | 0.32 |

That is about twice as fast, where four times was the aim. After more runs, and at a load of 50, the join took 1.8 s and 8.3 s of CPU, against 5.4 and 19 for release 0.4.

## Each stage's CPU for a row

These are microseconds on the workers, from a profile of two warm runs with 4.1 million rows. The limits are estimates from the bytes that must move, at about 35 bytes a row.

| stage | now | limit |
|---|--:|--:|
| joining, keeping the rows, and the three exchanges of keys and ranks | 0.32 | 0.10 |
| reading the rows back beside their ranks | 0.10 | 0.02 |
| statistics | 0.20 | 0.03 |
| sorting by place into a spool | 0.35 | 0.10 |
| sending spools and keys | 0.24 | 0.05 |
| assembling and syncing three replicas | 0.40 | 0.10 |
| compiling, collecting garbage and the rest | 0.33 | |

## What stands in the way

No stage dominates any more, so the next factor of two needs several changes.

- **Each replica still merges its own segment.** Three mirrors each hold a third of their region's rows. If one merged and two copied its bytes, about a tenth of the CPU would go, by the profile, but two mirrors would wait for the third. That was not built.
  Better would be for each spool to become a segment as it is, for the keys that no other spool touches. That needs the part's identity and coverage before the spool is written, and gives a part several segments on each worker.
- **Polygons are checked again.** Testing their validity took 12% of the CPU, and their cells and EWKB are computed anew, although the source has all three.
- **A plain copy of one table** could shift its ids and skip the ranking, which is a fifth of its cost. The gaps in `ctid` speak against it under a filter.
- Nothing was run on many machines, where leaving the rows in place should gain most.
