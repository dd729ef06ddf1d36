# Counting distinct ids where they lie

**Problem.** `unprotected` counts the distinct parcels that have sightings. On 400 machines it sent 1 to 25 MB of ids, and took its gateway up to 190 ms.
For a common species the optimiser chose a grouping by the ids instead. That shuffled 16 million rows in two levels, with 241 MB and 16,535 tasks, and took 23% of all the workers' CPU in the mix.

A point is joined at its own key. So a parcel whose box lies inside one task's ranges meets points in that task alone, and the task could send a count in place of its id.
That is right only if no other parcel has the same id, and Atlas declares no key.

## Proving that a column is unique

Only the last option was built.

| option | |
|---|---|
| trust declared keys | Atlas has none. |
| ask the [id index](key-index.md) | It has hashes, and only of one chunk on one worker. It cannot tell whether another region has the same id. |
| check at every load | Every load of every integer column would pay for a shuffle, mostly for nothing. |
| let the query that wants the proof make it | That one query would take many times longer, and could miss its timeout. |
| **a query in the background, by the ski-rental rule** | A gateway adds up the bytes of the queries that lacked the proof. At 1 MiB plus 4 bytes a row, it looks for a repeated value. |

The verdict is for one version of one table. Any commit to that table ends it, and a transaction with its own changes does not use it.
So it serves parcels and reserves, which seldom change, and not a table under a feed. Each gateway makes its own proof. A table with hidden rows gets none, since the plan would show whether those repeat a value.

## Finding the ids on the border

| option | |
|---|---|
| let the join add a column that says whether a shape is interior | Not built. Pre-aggregation and rollups group points by their matches' outputs, and this output would depend on the task's ranges. |
| **read the border's ids apart from the join** (`BorderScan`) | The join is unchanged. Any superset is safe, so giants and deleted rows are simply included. |

A task splits its set only at its end, and only if one hash table held all its rows. After an early flush the same id could be counted twice, so such a task sends every id.
A set of fewer than 1,024 ids is sent whole too.

## What it gains

Six workers held scale 0.01, with the parcels' ids spread out as they are in a region of the full map. The query asked for the commonest species.
The plain count was forced with `DISTINCT -p.id`. They ran by turns, 30 queries each time, on a machine with a load of about 85 on 32 cores.

| | all ids sent | counted where they lie |
|---|---|---|
| KB sent | 177 | 5.8 |
| ms of the gateway's CPU, idle work included | 19, 20, 17 | 10, 10, 9 |
| ms in all tasks | 99, 96, 92 | 85, 91, 84 |

The workers gain little, since the join takes most of their time. On 64 workers a proof for 300,000 parcels exchanged 4.4 MB, or 15 bytes a row, so the rule buys early on small tables.

On 400 machines, five runs of the query then took one stage of about 400 tasks and 0.4 to 0.7 MB each. The dearest cost the workers 7.4 s of CPU, where the dearest before had cost 31.6 s; that build had other changes too.

## What was left alone

**Wrong guess.** I planned to use the same proof to cut `burned_reserves` to its top 100 on each worker, expecting 150,000 groups. On 400 machines it has under 9,000 partial rows and 0.6 MB.

**A tree of merges was not built.** With rims, `exposed_parcels` exchanged 1 MB on 400 machines and `reburns` 1.5, where they had needed 13 and 12.
The largest merge that remains is `recolonisation`, with 680,000 partial rows from 400 tasks. All merging of top-N queries was 2.4% of the gateways' samples there.
A tree would add a hop and move the calls to the workers, which are the scarcer cores. [Fewer tasks](cutting-regions.md) save the gateway's calls without that.
