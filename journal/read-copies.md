# Hot mirrors lend their dearest tiles to idle workers

**Problem.** On 96 machines each wide query waited for one group of mirrors with 1.9 to 2.4 times the mean work, or with a slow machine, while the other workers were idle for 45% of the time.
[Moves](moves-only-for-saturation.md) waited for 150 s of saturation, and none began. Read-only copies had [won in a model](measured-work.md#the-rival-copies-that-only-serve-reads), and were unfinished.

## The design

| step | where | rule |
|---|---|---|
| Noticing | `ReadCopyDemand` | Mirrors are hot above 1.2 times the mean utilisation, and above 0.25. They get readers after 8 s of that, or after two reports at saturation. Only they and the readers trace their tasks. |
| Planning | `ReadCopyPlanner` | The part to lend follows from the utilisations. The traces choose the run of tiles that has that work in the fewest rows, at most a third of a region. Two to four readers come from the idlest groups, and none takes over half a region in all. |
| Copying | `ReadCopyKeeper` | Each reader fetches and warms up in the background, as a move's taker does, and enters the layout only then. Nothing waits for it. |
| Following loads | `Layout.rangesByWorker` | It includes the readers, so loads, checkpoints, repair and garbage collection reach them with no further code. Quorums go by `Tile.replicas` alone. |
| Routing | `ReaderChoice` | A copy's keys are a task of their own, which goes to the holder that should finish first. A mirror's time counts as dearer. Retries and hedges go to the mirrors. |
| Dropping | `ReadCopyDemand` | Readers go once their mirrors could have done without them for five minutes, when their disk is short, or with `follow_work('off')`. They outlast a drain or a repair. |

**A copy is always a task of its own.** The first version, bbc3d5fd, gave each worker the union of its keys. A rollup of shapes is kept for one task's ranges, so every combination would have needed rollups of its own.
Now a region with two copies has four ranges in all. The price is a further task for each copy, so a kind of query that costs its region under 4 ms stays whole, and so does every query while no task waits at the mirrors.

**The amount goes by utilisation, and not by a model of the routing.** Much of a task's time has no place in a trace, since it reads rollups. The first version's model spread that over the lent tiles too, and would have added readers where the rest of the region was the dear part (reasoned).
