# Shards follow measured work

**Problem.** On 96 machines, Peak got 76 of its 200 queries a second. Three mirrors had no idle time while the median worker was idle for over 60%, and every wide query waited for those three.
Placement balanced a guess that was made once, from the rows. Work could move only among three mirrors.

## The design

[A later entry](relief-in-seconds.md) changed what counts as hot, and how soon shards move.

| step | where | rule |
|---|---|---|
| Counting | `KeyProfiler.drain` | Every few seconds each worker tells the controller its tasks' CPU time. That costs nothing. |
| Deciding when | `HotRegions` | A set of replicas runs up a debt while it is above 1.1 times the mean utilisation, and above 0.2. A move is due at 8 s of each core, once some set has been hot for 90 s. Each attempt doubles that price, with a half-life of ten minutes. |
| Tracing | `KeyProfiler`, `TracedBatches`, `BlockCursor` | Only while some debt is high, a worker traces one task for each 100 ms of CPU, and charges its time to the keys of the rows in hand. |
| Speed | `MeasuredWork` | A fixed loop is timed after each traced task. Work is CPU time times speed, and a group's capacity is its cores times their speed. |
| Planning | `Placement.follow`, `WorkLeveller` | Hot tiles and shards are cut finer. The busiest region then gives away the shard that gain and loss score best, until it is under 1.05. |
| Recording | `WorkWeights` | The layout gets weights under which its regions are equal, so that the placement by rows leaves it alone. |
| Moving | `TileMover` | It is the usual throttled move, whose takers build indexes and replay the givers' tasks before the cutover. |

No region takes rows beyond 1.6 times the mean, and one that falls below a quarter takes idle shards in exchange. A plan sheds at most a fifth of all rows, and is dropped unless it takes 4% off the busiest region.
Nothing moves while a worker is down, silent or cold, or while a bulk load is announced.

The [earlier attempt](equal-work.md) never settled. It changed readers without copying, only ever split tiles, and shared its trigger with the placement by rows. This one moves whole shards, cuts its tiles from the root each time, and has a trigger of its own.

## In a model

`SimulatedWork` deals wide queries to the idlest replica, and reports CPU time and speed with a twentieth of error, and 500 traced keys for each worker. It has no warm-up, no feed and no cost of borders.
The rows are Atlas, and the work lies on rows that the placement has not seen. In the *mix*, three fifths of the work go by a row's pairs with burns and reserves, and workers' speeds are drawn from 2/3 to 4/3.
A *hot region* is a hundred times as dear as the others. A *hot key* has a fifth of all work. Cells give the busiest worker over the mean after each round, and the part of all stored rows that was copied in all.

| workers, seed | work | before | moves | read-only copies | one move, then copies |
|---|---|--:|---|---|---|
| 96, 91207 | mix | 1.58 | 1.09, 1.09, 1.07; 10.5% | 1.06; 1.1% | 1.09; 8.9% |
| 96, 33851 | mix | 1.45 | 1.08; 8.2% | 1.12, 1.07; 1.1% | 1.08; 8.2% |
| 399, 91207 | mix | 2.25 | 1.10, 1.07; 10.1% | 1.11; 1.2% | 1.10; 8.7% |
| 96, 91207 | hot region | 24.3 | 1.26, 1.08, 1.07; 7.6% | 1.11; 6.4% | 1.26, 1.10; 5.2% |
| 96, 33851 | hot region | 25.1 | 1.30, 1.08; 6.9% | 1.11; 7.4% | 1.30, 1.11; 4.4% |
| 96, 91207 | hot key | 7.2 | 7.2, 6.8, 6.8; 10.5% | 1.18; 1.3% | 7.2, 6.4; 5.4% |

The last row's moves went on in vain. That was the fourth of the failures below, and the model was not run again after its fix.

Moves cost compactness. In the mix on 96 workers, the burns that no worker holds whole rose from 0.6% to 1.4%, and the parcels from 0.47% to 0.54%. The fullest worker went from 1.12 to 1.54 times the mean rows.
A plan takes under a second for 96 workers, and 4 s for 399.

## On real workers

A smaller `hot-group` had 36 workers on 16 cores that other work shared, 16 clients, and a lower price and no 90 s of watching. It is one run, in windows of 15 s. The answer was the same before and after.

| | before | after moving 18% of the rows, in 5 s | after 2% more |
|---|--:|--:|--:|
| queries a second | 3.9, 3.9 | 30, 29 | 49, 64, 65 |
| CPU of a query on its busiest worker, ms | 103, 130 | 35, 30 | 20, 19, 20 |

The final code and its rival then ran on 18 workers (seed 4417), beside a feed of five small loads a second into the hot region. The machine was heavily overloaded, so trust the CPU times and not the rates.
Each is one run of 195 s. Every load arrived once, the count of dear pairs stayed the same, and queries had at most 0.03 retries in any window.

| | before | after the first round | after the second |
|---|---|---|---|
| moves: CPU on the busiest worker, ms; queries a second; copied | 139 to 153; 10 to 14 | 42 to 49; 32 to 40; 17% | 34; 50; 4% |
| copies | 133 to 153; 9 to 13 | 41 to 42; 29 to 41; 9% | not timed; 1% |
| one move, then copies | 142 to 160; 10 to 12 | 41 to 44; 32 to 50; 13% | 35; 57; 1% |

The second round came in the last window of each run, so its figures are partly the first's. With either design, the first round left the giver at about 1.6 times the mean, where the model has 1.1 to 1.3. The cause was not sought.

The real `hot-group`, with 72 workers, and Atlas's mix [were run later](two-measures.md#on-real-workers).

## What failed

1. **The placement by rows undid every move.** In the first run of `hot-group`, 10 queries a second became only 20. The giver was left with almost no rows, no weights could make it look equal, and two seconds later all tiles were placed afresh.
   Hence the exchange for idle shards, the splitting of tiles after their weights are recorded, and the rule that no plan is taken which `LayoutDrift` would reject.
2. **Traces found four hot points where there was a hot region.** A small table is one block, and an aggregate over it was charged to that block's first row. The model could not show this, since it draws its traces from the truth.
   A traced task now visits such a block in 16 to 128 parts. It was found by saving a controller's inputs and planning from them offline, which is worth doing first next time.
3. **The loss of one worker copied 14 to 16 shares** in place of one. Islands of hot shards cut over 1.5 times what a fresh layout cuts, so the fresh one was taken. A layout that already cuts that much is now judged against itself.
   Ties also drew the islands together again (the busiest was then at 1.6 to 2.3), so dear shards no longer follow their ties. It is now 1.1 to 1.4 after a loss, until the next round.
4. **A hot key was passed around.** First it went to whichever group had last been measured as fastest, so a move must now pay even if the shard costs a quarter more than expected.
   Then its work was dropped whenever its tile had no sampled row, so every traced key now counts as a row.

The 90 s of watching were chosen last. Without them a gross imbalance moved after about 15 s, so one dear statement could have moved a fifth of all rows.
`hot-group` had a say too: it takes its baseline between seconds 45 and 75, and would count an earlier cure as no gain.
That is no reason for a user, who waits those 90 s at a hot region. The delay is still to be chosen by Peak, and if a shorter one wins, that check needs a twin that takes its baseline with `follow_work` off.

## The rival: copies that only serve reads

It is kept in bbc3d5fd, where `GEOQUILT_BALANCE` chooses `moves`, `copies` or `both`.

A tile gets a field `readers`. `Layout.rangesByWorker` includes them, so loads, repairs, checkpoints and garbage collection reach them with no further code. Quorums go by `replicas` alone, and only routing asks for `holderSets`.
A reader that lacks a change answers *missing* like any worker. It is about 200 lines. `ReadCopiesTest` kills all three mirrors, and sees the readers answer and loads refused.

**In the model, copies win,** and on real workers they did as well as moves for half the copying. A copy is one replica where a move is three, and a shared shard lets routing even out the rest, so the mix needs an eighth of the copying. Only copies can share one hot key, and they change no border.
**They were not landed,** since the model leaves out what they cost, and they are unfinished:

- Each shard with readers is a set of its own, so a worker gets more tasks, or tasks whose keys change from query to query. A rollup's key names its rows, so it may never be reused. That is what made [steering](balance.md) dear.
- A reader has the shard but not its neighbours, so its joins of shapes need rims.
- A load is acknowledged without its readers. Under a feed, a query may often find one an epoch behind, and pay for a second attempt. At five loads a second that did not show, and Peak has 200.
- Nothing takes a reader away when its shard cools, any placement by rows drops all readers, and neither the simulation of commits nor `system.tiles` knows them.

**Could they replace the rims?** Not as they are. A reader holds every table at its keys, and a rim only the shapes, which are a small part of the bytes. A strip of whole border tiles is about a third of a region (estimated from 150 tiles, of which 50 lie at the border), points and all.
Readers would have to be named for each table and by key ranges. Then every load of burns would reach the borders by the usual way, and `RimVersions` and the polling could go. Giants reach beyond any strip, so remote probes must stay.

## The marked tests of placement

All four still fail, and nothing was tried on them. Three have one cause, which is that all regions are equal and left-over workers are spares with half a share.

| test | why it cannot pass today |
|---|---|
| `work-is-not-equal` | Two spares relieve about 11 of 30 mirrors of a shard, so the others hold 32/30 of the mean before any error. The limit is 1.07. |
| `growth-copies-too-much` | The 33rd worker needs a share, and the two spares half a share each. That is the limit of 2 before any neighbour is levelled. |
| `repair-copies-too-much` | A loss in the smallest zone dissolves a group, whose shards are then copied three times. |
| `placement-cuts-too-many-shapes` | Dealt cities cut 0.71% of parcels, against 0.63% for Hilbert ranges. The other limit is a quarter of what 20 ranges cut (0.58, 0.65 and 0.16% of reserves, burns and parcels), which halos met; mirrors cut 1.04, 0.64 and 0.28%. |

The first three want incomplete groups in place of spares: a region keeps its keys when a mirror goes, and the vacant place is dealt among the other workers of that zone. Then a loss or a new worker copies one share. `GainLoss` can now weigh groups of unequal capacity, which that needs.

## What comes next

1. Run `hot-group`, and then Peak on 96 machines for ten minutes. The question is whether the busiest worker comes within 1.25 of the mean, and what the minute after a move costs. Nothing moves in the first 90 s, so the first two minutes will be as before.
2. Time the copies beside a feed. If they hold up, use them for what changes within minutes and for hot keys, and keep moves for what lasts.
3. Work is CPU time of tasks. A machine whose host takes its cores away looks idle and not slow, and merges and the feed are not counted.
4. Small batches of shapes are put together again before they probe, so their traces are no finer than 4,096 rows.
5. A giver builds the rollups of its cut chunks only after the cutover, as [after any move](after-a-move.md).
