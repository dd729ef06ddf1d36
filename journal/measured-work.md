# Shards follow measured work

**Problem.** On 96 machines, Peak got 76 of its 200 queries a second. Three mirrors had no idle time while the median worker was idle for over 60%, and every wide query waited for those three.
Placement balanced a guess that was made once, from the rows. Work could move only among three mirrors.

## The design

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
