# Writes where the rows lie

**Problem.** Every row of `CREATE TABLE AS`, `INSERT ... SELECT`, `UPDATE` and `DELETE` went to the gateway, which sorted it and merged a segment for
each replica. Fieldwork's `save_a_join` took 10 s for 10 million sightings, and over 90 s on ten machines. The work of one node grew with the cluster.

## Options

Only the last was built.

| option | verdict |
|---|---|
| each task makes a part, and pushes it to the replicas | 400 parts for one statement, all in the catalog and in every task, and a compaction at once. A hedged attempt would sync rows that must not count. |
| each task pushes a segment of one shared part | A segment promises *every* row of its part in its ranges. That holds for stored points, but not for moved points, shapes on borders or rows without a place. |
| a hash or spatial exchange, then a writer for each tile | An exchange needs repeatable rows, so no `random()`; and the three replicas would each compute them. |
| tasks sort into spools, and replicas pull | Chosen. A task still changes nothing, so retries and hedges need no new rule: a spool counts if its receipt is used. One part, whatever the rows are. |

`QuorumWriter` keeps its loop, which sends the difference between the layout and what is synced. Only the order changed: *assemble from these spools*
and, once the statement has ended and tiles have moved or a worker has restarted, *copy from these peers*.

**A lost spool runs the whole statement again.** Running only its task again would be cheaper, but its rows might then differ from those that
some replicas have synced already. The worker to blame is left out of the next attempt. At first it was not, and a disk that spoiled every scratch
file sent the rows through the gateway after three attempts.

**Row ids** need no coordination: each worker has a range, from which its tasks take blocks. An `UPDATE` must keep [the order of loading](row-order.md),
which took a sort at the gateway. Now one scan finds the few spans in which the table's ids lie, and each span is shifted. `ALTER TABLE` keeps the ids.
Where that will not do (`ORDER BY`, a new serial column, spans that many updates have left sparse), a range exchange sorts the rows, and each range counts on from the one before.
**Serial numbers** count from 0 in each spool, and get their offset as they are fetched, so they have no gaps.

**Small writes keep the old way**, which has the fewest round trips. No estimate decides that: a task that finds too many rows says so and stops.
For `save_a_join` that trial cost 46 ms.

## Reading in parallel

An export has the same limit in the other direction. Sessions share a snapshot as in PostgreSQL, and each reads a *shard*: the same plan, over a run of the keys.
Any division of the keys among tasks gives each row once, so that needs no new operator. A filter on row ids would have needed no setting,
but every session would have scanned the whole table. Workers that write the files themselves would need storage that they share.

## Measured

`save_a_join` with 10 million sightings for each of three workers (scale 0.0075; one core and 1 GiB each), first run, once, on a busy machine:
31 s, of which the tasks took 8. Each worker used 24 to 27 s of CPU, and the gateway 1.0. Each replica assembles three shares, as in any larger cluster.

## On 400 machines

`save_a_join` took over 90 s [there](four-hundred-machines.md#fieldwork). The one worker that was profiled was idle for the 19 s in which the controller made room for the rows.
It was mostly idle for half of the next 40 s too, presumably while it waited for other writers. Each of those merged its runs anew for each of three replicas, which was 61% of its profile.

- The rows now land on the layout as it is, unless some region would more than treble (`LayoutDrift.canAbsorb`). The controller corrects the balance afterwards, and then has more to move.
- A task merges its runs once. A replica that holds most of a spool's rows gets its bytes as they are, and drops the other rows in its own merge.

**On three workers this gains little or nothing.** With 10 million rows on shared cores, six warm runs took 5.4 to 7.2 s at af683791 and 5.3 to 6.9 s at d161ccf2, by turns, with equal answers.
No tile moves there, and the one merge lengthens the task. The gain that I expect on many machines, 19 s and two merges of three, was not measured when this was written.
