# Hot mirrors lend their dearest tiles to idle workers

**Problem.** On 96 machines each wide query waited for one group of mirrors with 1.9 to 2.4 times the mean work, or with a slow machine, while the other workers were idle for 45% of the time.
[Moves](moves-only-for-saturation.md) waited for 150 s of saturation, and none began. Read-only copies had [won in a model](measured-work.md#the-rival-copies-that-only-serve-reads), and were unfinished.

## The design

| step | where | rule |
|---|---|---|
| Noticing | `ReadCopyDemand` | Mirrors are hot above 1.2 times the mean utilisation, and above 0.25. They get readers after 20 s of that (8 s in all runs below), or after two reports at saturation. Only they and the readers trace their tasks. |
| Planning | `ReadCopyPlanner` | The part to lend follows from the utilisations. The traces choose the run of tiles that has that work in the fewest rows, at most a third of a region. Two to four readers come from the idlest groups, and none takes over half a region in all. |
| Copying | `ReadCopyKeeper` | Each reader fetches and warms up in the background, as a move's taker does, and enters the layout only then. Nothing waits for it. |
| Following loads | `Layout.rangesByWorker` | It includes the readers, so loads, checkpoints, repair and garbage collection reach them with no further code. Quorums go by `Tile.replicas` alone. |
| Routing | `ReaderChoice` | A copy's keys are a task of their own, which goes to the holder that should finish first. A mirror's time counts as dearer. Retries and hedges go to the mirrors. |
| Dropping | `ReadCopyDemand` | Readers go once their mirrors could have done without them for five minutes, when their disk is short, or with `follow_work('off')`. They outlast a drain or a repair. |

**A copy is always a task of its own.** The first version, bbc3d5fd, gave each worker the union of its keys. A rollup of shapes is kept for one task's ranges, so every combination would have needed rollups of its own.
Now a region with two copies has four ranges in all. The price is a further task for each copy, so a kind of query that costs its region under 4 ms stays whole, and so does every query while no task waits at the mirrors.

**The amount goes by utilisation, and not by a model of the routing.** Much of a task's time has no place in a trace, since it reads rollups. The first version's model spread that over the lent tiles too, and would have added readers where the rest of the region was the dear part (reasoned).

**Mirrors that keep up export only once.** Beside the drain on 96 machines, the worst waits were at groups whose three mirrors all exported. Below saturation (0.7 in the runs below, and now 0.85), one reader therefore fetches from the mirror with the least work, at half the rate, and the others fetch from that reader (`ReadCopyFetch`).
Heat beside a cold or absent mirror counts only at saturation, since it passes by itself. Both rules are reasoned from that run, and were not timed.

**A reader enters the layout only when it is warm.** A state "warming" in the catalog would have brought it the loads meanwhile, but every load's tally would have met a holder with a gap, and a failed fetch would have counted against the worker's own tiles.
So a new reader lacks the last few loads for about a second, and answers *missing*. A gateway then leaves it alone for 250 ms. In the runs below a query had at most 0.03 retries.

## In the model

`ReadCopyPlannerTest` has 48 workers with speeds from 0.6 to 1.2, on which one shard in thirty is 5 to 25 times as dear. It has no fixed cost of a task and no warm-up.

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| the busiest worker over the mean | 2.06 | 2.67 | 2.31 | 2.27 | 2.19 | 2.31 |
| after one round | 1.16 | 1.21 | 1.10 | 1.06 | 1.08 | 1.31 |
| after three | 1.16 | 1.12 | 1.10 | 1.07 | 1.09 | 1.10 |
| stored rows, % more | 1.2 | 4.4 | 3.2 | 1.6 | 4.0 | 3.5 |

## Copies against early moves, on real workers

Twelve workers held scale 0.006 (seed 7301), with each group of three on one core of a busy machine. Twelve clients asked the join of `bench/hot-group`, which is dear in one region, beside 20 of Atlas's queries and 20 thin loads a second.
After 15 s, `follow_work` was switched on for a minute. The rival is b10973fd, which moves after 8 s and makes no copies; it had that day's cheaper mechanics of a move. Only the coordinator changed between turns, and each pair had another region. The heat had been watched before the switch, so the times leave out the decision. No checked answer or write was wrong.

| | relief began after, s | dear joins a second: before; in the last 15 s | Atlas's longest wait in the last 15 s | its p99 over the run, s |
|---|---|---|---|---|
| copies | 18, 13, 21 | 15, 16, 13; 45, 26, 22 | 0.8, 1.5, 1.3 | 1.7, 1.7, 2.5 |
| early moves | 61, 66, 68 | 17, 16, 15; 11, 5, 12 | 1.6, 3.8, 1.9 | 2.0, 3.6, 3.0 |

A move gave nothing before its cutover, and slowed its giver until then. Afterwards it is the better layout: the last one then answered 51 to 55 a second, without the mix. Copies had answered 41 to 68 beside the mix in an earlier run, once their second round had ended.
So **copies come first, and moves keep their 150 s** for the heat that copies cannot cure. The cells "before" are the first 15 s of a run. Each move took 19 or 20% of all rows; the copies' bytes were not counted.

**"Within seconds" is missed for the first relief.** The decision takes 5 s at saturation, but a reader needed 11 to 50 s on a third of a core. In the one log that was read, 5 s were the copy, 2 its indexes, 11 the rims' indexes and 15 the replay of 384 tasks. Only while a copy stands does work shift at once.

The same cluster ran Atlas's mix at 160 a second while a busy loop took half of one group's core, as `bench/read-copies` does. That is one run of each, in the order of time, and the code was still being compiled.

| | the four groups' utilisation | wide queries' p99, s | CPU of a query, ms |
|---|---|--:|--:|
| without copies | 0.62, 0.49, 0.24, 0.45 | 0.85 | 9.6 |
| while they were made | 0.63, 0.55, 0.40, 0.76 | 1.11 | 9.4 |
| with one copy, twice | 0.71, 0.53, 0.51, 0.63; 0.49, 0.36, 0.46, 0.50 | 0.52, 0.53 | 10.9, 10.9 |

So a copy costs about an eighth more CPU where a query has only four tasks, and a worse p99 while it is made. That was before exports were made gentle.
Just after a restart without compiled code, that cluster answered 52 of the 160 a second without copies and 68 with them, and a reader needed 35 s. Copies do not rescue a cold cluster.
Once the loop had ended, the readers' groups were the busiest, at 0.65 against 0.52. Hence mirrors take their keys back while the readers have twice their queue, which only a unit test has tried.

## What the simulation found

Every fifth seed now also runs with readers that come and go. At once, seed 2 never became tidy. A given-up worker stayed in the layout as a reader, so each rebuild of its tiles "gave way to rebuilding its tiles", for ever. `Cutover.without` now takes its copies too, and 400 such seeds pass.

## On 96 machines

a3ee9373 ran Peak for ten minutes from the bulk load's return (seed 58309), with that day's other changes. It is one run, and has no twin without copies.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| wide queries' p99, s | 3.65 | 0.48 | 0.31 | 0.25 | 0.33 | 0.95 | 0.89 | 0.69 | 0.48 | 0.76 |
| the busiest worker over the mean | 1.55 | 1.41 | 1.60 | 1.40 | 1.37 | 1.22 | 1.54 | 1.37 | 1.28 | |
| the tasks' part of a core, % | 28 | 28 | 27 | 27 | 29 | 29 | 29 | 32 | 34 | |
| copies at its end | 1 | 5 | 8 | 9 | 9 | 10 | 11 | 14 | 14 | 16 |

Over all ten minutes the busiest worker had 1.16 times the mean. **By the minute, the target of 1.25 is missed,** and so is the first minute's p99. Four things stand in the way.

1. **A copy took 22 to 144 s, and typically 48.** The gentle fetch has two hops, each with a warm-up of typically 14 s. Heat that lasts a minute is over by then. Rollups and indexes that travel with the rows would halve that.
2. **Readers were added without end.** [That bug](bugs/readers-without-end.md) gave one copy 22 of them, which caused the longest times.
3. **Copies brought about further copies.** All five groups that began to lend after the second minute were readers by then. A dear query went from 32 workers to 42, which is the likely cause of the rising CPU time. That was not measured apart from the ageing of the data.
4. **The first fetch probably made a burst of its own.** It began at second 16, from a group at 0.72, and so had two mirrors export at once. Those sent over ten times their usual packets, and waits rose from 1 to 4 s for ten seconds. The first 10 s, with waits of 5 s, came before any copy.

Since that run, two mirrors export at once only from a utilisation of 0.85. A group that is hot only by its reading gets further readers for that copy, and lends nothing of its own. Heat below saturation must also last 20 s, in place of 8. **No cluster has timed those rules.**
Copies still go only after five idle minutes, and their number in a cluster has no limit but four for each region.

**Copies make a restart of everything worse.** After the power loss, all cores were full for 110 s. Tasks waited everywhere, so gateways used the 16 standing copies, and a wide query had 48 tasks in place of 34. Each copy's keys are a further range that its holders must derive totals for.
Three saturated groups also began new copies 42 s after the start, and the layout had 23 a hundred seconds later. Their share of the delay was not measured. The mends above do not reach this case.
A copy helps only where its readers have time to spare, so neither routing nor planning should use one while the mean utilisation is high. That rule is not built; `follow_work('off')` has the same effect by hand.

## Dear regions at the bulk load were left alone

**It was a wrong guess that dear regions set the pace.** In the profiled run on 96 machines (f9f836b4, seed 40213), the groups' CPU time in 150 steady seconds lay between 0.78 and 1.18 times the mean.
The joins of burns with burns were the most uneven kind, at 0.5 to 1.6, but they are 9% of the work. The two busiest groups had 1.07 times the mean work, and a machine on which a task stalled for two to five times as long. No model of the rows can foresee that.
The busiest *worker* had 1.67 times the mean, which was [routing](pauses-and-shares.md). The earlier run with 1.9 had another seed and left no such record, so a better model of chains may still pay there.
