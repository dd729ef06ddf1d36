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
- The commit's transaction also opens the next epoch's lease (now `SpareLeases`). That is used only if nobody has taken an id since, so rows that are written later still sort later. It is dropped after 5 s without a load.
- Each table's log is encoded once for a round, and travels as an attachment, so a connection carries it again only when it has changed. Leaving unchanged tables out of the probe would save the worker's look-ups too. But a worker can lose a segment between two epochs, and only its answer may prove otherwise.

So an epoch that follows another makes two or three round trips, one of them a write, where it made ten with two writes. An epoch that overlaps another still writes its own lease.

## Figures

**Stalls.** Each cluster of `outages/stalls` had six quiet cores. The table has the longest wait in seconds, from **one run** of the new code. Release 0.4 was not run by turns; its figures are from the review of that release. No promise was broken.

| fault | release 0.4: load; correction | now: query | load | correction |
|---|--:|--:|--:|--:|
| committer frozen | 4.6; 5.2 | 1.6 | 1.7 (0.3) | 0.4 (0.3) |
| committer killed | 0.2; 0.2 | 0.1 | 0.1 | 0.2 |
| committer stopped 90% of the time | 1.6; 2.0 | 1.6 | 2.0 (0.4) | 2.0 (1.0) |
| a lock's holder killed | 1.1; 10.5 | 0.1 | 0.2 | 0.2 |
| a lock's holder frozen | 1.1; 10.5 | 1.4 | 1.3 (0.2) | 1.6 |
| the zone of leader and committer frozen | 5.3; 9.3 | 2.6 | 2.7 | 2.8 |

Brackets give the longest attempt at a gateway that was not harmed. The rest of those waits is the harmed gateway's own clients, who leave after 1.5 s without `/ready`. The zone's wait is mostly ZooKeeper's election.

**The committer that is cut off from the gateways, or from the workers, has no figure on quiet cores.** Both ran once at a load average of about 200, where a load waited 16 s before any fault. No promise was broken, though the judge noticed only 11 of its 13 forgeries of that record.
Cut off from the workers, it lost its role after about 2 s. Cut off from the gateways, the role moved three times in 5 s, and seven corrections got 40001.

**The role moves too readily when everything is slow.** In that run it moved four times in 17 s before the first fault, mostly because the committer looked stuck. With ZooKeeper's leader stopped 90% of the time on a starved machine, it moved three times in 12 s, and loads waited 11.5 s. Release 0.4 had 2.9 s on quiet cores, so the cause is not proven.
The commit daf26103, which is not in the product, tolerates an unfit committer for 3 s more whenever the challenger's own read and write of the catalog take over 250 ms. It passes `CommitterElectionTest`, and lacks a test of its own and any figure. Run `leader-slow` with and without it first.

**A lone writer** sent labelled loads of 20 points to one coordinator, gateway and worker, which shared two cores with it. The builds ran by turns, 300 loads each, after 1,500 to warm up.

| median and p99, in ms | turn 1 | turn 2 | turn 3 | turn 4 |
|---|--:|--:|--:|--:|
| release 0.4 | 25.2; 54 | 26.5; 74 | 25.9; 56 | 21.9; 47 |
| now | 21.3; 50 | 23.6; 69 | 23.6; 63 | 18.3; 47 |

So the round trips gain 2 to 4 ms there, and the floor of 5 ms is far off. The three changes were not timed apart, and the new build has other changes too. A load's own statement takes two snapshots, and the worker's sync and the catalog's are still in series.
Why a load takes 0.16 to 0.27 s on many machines was [answered later](round-trips-of-a-load.md). It needs a cluster: time each step of an epoch on 96 machines, with and without queries. Under a feed, half the wait is `EpochPacing`'s 55 ms, which this leaves alone.

**Wrong verdicts.** The cluster of `stalls` ran for six minutes on 18 cores with a load average of 80 to 130. Its gateways took another for silent 12 times without a fault, for 0.25 to 1.0 s, and two observers often reported the same pause. None of these reached the 1.2 s that costs locks.
On quiet cores, three clusters ran for over two minutes each, from cold, without a wrong verdict. Each one is logged as "was taken for silent". Ten minutes of Peak were not counted.

**What the quick verdict on locks costs.** Release 0.4 lost no lock in a pause of 4 s. Now a block that is open at the paused gateway gets 40001 if somebody wanted its row: 4 blocks beside 351 commits in `faults/cases/gateways-in-turn-lose-locks`, in 15 such pauses.
Nothing can tell that pause from a frozen gateway within 2 s, so the case now demands that pauses of 0.8 s cost nothing, and that longer ones fail no block of another gateway. `GatewayState.TICKS_UNTIL_LOST` is the dial.

## Checks

The simulation now has three committers. They are paused for up to 2.5 s between deciding and writing, deposed by wrong verdicts without being told, and used by senders that have missed a term. Its 2,000 seeds pass.
The election itself and the locks are not in it; `CommitterElectionTest` and `faults/feed` cover those on real nodes. Nine planted bugs of the commit were each caught by seed 13, three of them new.

- The new runs found an old bug elsewhere: [a move could forget history](bugs/move-forgets-rows-retired-after-its-reports.md).
- An independent test found one of mine. A committer that had long been without the catalog failed each epoch within a second, so it never looked stuck, and it gave its own error to other gateways' loads.
  It now reports itself unfit until its next good read, and such loads are committed by their senders (`CommitVerdict.CatalogMissed`).
- `faults/feed --editors` passed eight episodes that harm gateways, two workers, the catalog's leader and a move.

## Left: one commit for all loads

[One commit](one-commit.md) has since built the turn that this section ends with.

A large load, and any load that changes a definition, still commits by itself through `LoadCommitter`, and races the epochs for the head under `CutoverPriority`. No code for the change was written. Reading showed what it takes:

1. The committer needs the whole `WriteSet` as a message: table and object edits, appends, guarded tables, sketches and sequence moves. Today only rows travel.
2. Three checks run inside the compare-and-set as code of the sender's session: the rights of `Load.checkInCommit`, `SequenceRestarts.validate` and `GivenColumnValues.moveSequences`. Each must become a value.
3. The sender's receipts must travel with the layout that they were counted by, and its lease must be ended by the committer's transaction. `CommitFence` then has to settle doubts about parts that are already on the workers.
4. The queries of `RowConflicts` and `UniqueKeyCheck` cannot go, since millions of row ids and keys do not fit the committer's memory, and statements use them too. The verdict `Outdated` would send a large load back to them, and it would still need priority against a feed on its table.

So the change would delete one transport's commit and the loads' claims of priority, but not the second validator. Sending only the loads that add and delete rows would add a third path, and was rejected.
A cheaper way to the same order is a *turn*: the sender asks the committer to hold its epochs for one compare-and-set. That should be tried first.

## Left: smaller things

- A stalled region costs the loads that are in flight 400 ms once, and again every 5 s if no load touches it. Its gain under a real feed was shown only in `StalledRegionTest`, and the collapse on starved gateways was not run again.
- A gateway that is cut off from the committer alone deposes it, and the two take turns twice before one does without locks for 30 s. A relay through workers would keep one committer.
- The catalog's entry and its classes are still named for the keeper (`LockKeeperTerm`).
