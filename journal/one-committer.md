# One committer, one verdict, and no stampede

**Problem.** In release 0.4 a dead worker was given up after 0.3 s, but a gateway was judged by four timers that knew nothing of each other. Loads waited 3 s for the committer, and tried it again after 4 s.
Locks waited 3 s for their keeper, then 2 s for the deposed keeper's declaration, and 10 s for a dead holder's lease. A silent zone ran these in series, for 9.3 s.
An epoch that found no quorum for 2.5 s sent all its loads off to commit alone, and blamed the committer for it. On starved gateways the feed then fell from 100 loads a second to 6.

[Group commit](group-commit.md), [overlapping epochs](overlapping-epochs.md) and [lock queues](lock-queues.md) describe what this builds on. Their timers and `CommitterLocator` are gone.

## One role and one verdict

The term in the catalog that named the keeper of locks now names the committer too (`CommitterElection`). The first gateway that writes takes it. It moves only when a gateway that needs it finds its holder failing, and it never moves back.
So no client's load is ever the probe of a gateway that has failed.

`GatewayMonitor` probes a gateway ten times a second while somebody asks about it, and for 10 s after that.

| verdict | when | what follows |
|---|---|---|
| unfit | it answers, but an epoch has taken no step for 1 s; or an epoch waits for a worker that it cannot reach and the observer can | it is deposed, at most once in 3 s |
| silent | a probe is unanswered for 250 ms, or for up to 1 s if it was lately slow | it is deposed, and its loads are fenced and sent again |
| lost | two probes in a row are refused, or it is silent for 1.2 s | also, its locks go to whoever waits for them, and a new keeper stops waiting for its declaration |

| question | options | choice |
|---|---|---|
| Who watches? | `PeerMonitor`; a full mesh of heartbeats; a monitor of its own, on demand | The last. `PeerMonitor` judges against the median of many workers, and there is no median of one committer. A mesh costs the square of the gateways, even when idle |
| What is the clock? | time; the observer's ticks of 50 ms | Ticks. A gateway that was stopped would otherwise wake, find its probe overdue, and depose a healthy committer |
| One threshold for loads and locks? | 300 ms for both; 1.2 s for locks | Two. A wrong verdict costs a load one fence, but a lock that is taken away can cost its transaction a 40001. The target of 2 s for a frozen holder sets the upper bound |
| Which locks does a lost gateway lose? | all; those that somebody waits for | The latter, so a paused gateway keeps what nobody wanted. The others still end with the lease |
| When does a load leave its committer? | at the verdict; once the role has moved | The latter. When the catalog is away, every committer stands still, nobody can take the role, and leaving would only fence everybody |
| How is a committer without workers told from a dead region? | it resigns if it reaches under half of the workers; the observer compares | It compares, since two dead links are enough to stop a region. Both gateways ask the awaited workers for a sign of life |

A committer that is stopped for long stretches is silent in the first of them. One that is slowed evenly, so that it answers every probe within 250 ms and takes a step each second, keeps its role.

The shared table locks of other gateways used to be declared under the name of the gateway that asked for them. With quick eviction, that gateway's death would have freed them, so a declaration now names its gateway.

## Stalled regions

An epoch is now as patient as any load (8 s without hope, or 18 s without progress), and no timer ends a sender's wait. After 400 ms without a quorum it works out where it is waiting (`Stall`).
If some of its loads have no row there, it is given up, and they go into the next epoch. The loads that do touch the region are *held*. They get an epoch of their own once a second, which does not count among the three in flight.
If that is refused, its loads are refused with its error. So the verdict `EpochFailed` is gone, and no stall makes a load commit alone.

- **A wrong guess.** I expected that leaving the touching loads out was enough. But a part's footprint has eight ranges, so the others' footprint nearly always includes the stalled region too, and its replicas are then awaited for an empty segment.
  The epoch now subtracts the stalled keys from its footprints, after `PartSorter.mayLieAt` has shown that no row can lie there.
- The deciding thread used to wait for workers, when a layout changed under an epoch or its receipts were over a second old. That was bearable for 2.5 s but not for 18. Such an epoch is now put off, and its loads go into another.
- A load leaves at most two epochs this way. When all workers are slow, the stall is now here and now there, and epochs would be given up without end.
- When two replicas of a tile return at the same moment, two held epochs can each miss another of them. The tile then waits for a repair. Loads that committed alone had the same fault.

A load still commits alone if its table was altered, a sequence was restarted, one of its keys may be taken, it was put off eight times, or its epoch failed with an error that any one load may have caused.

## Round trips

An epoch read the head, the labels, the counter of ids, the head again, the claim of priority, the head a third time, the token and the catalog's flag of crowding. It wrote its lease and its commit.

- One request now reads all of that (`EpochState`). The commit uses the same state if that is under 20 ms old and this node has seen no later version, since the compare-and-set covers it. Otherwise it reads once more.
- The commit's transaction also opens the next epoch's lease (`SpareLease`). That is used only if nobody has taken an id since, so rows that are written later still sort later. It is dropped after 5 s without a load.
- Each table's log is encoded once for a round, and travels as an attachment, so a connection carries it again only when it has changed. Leaving unchanged tables out of the probe would save the worker's look-ups too. But a worker can lose a segment between two epochs, and only its answer may prove otherwise.

So an epoch that follows another makes two or three round trips, one of them a write, where it made ten with two writes. An epoch that overlaps another still writes its own lease.
