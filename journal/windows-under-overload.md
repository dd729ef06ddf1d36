# Why a map's window waited under overload

**Problem.** Under Peak, `viewport` had an unbounded p99, although narrow queries have their own places at the gateway and an express lane on the workers.
And one user's 40, 400 and 1,000 clients had [got 172, 106 and 67 queries a second](gateway-cost.md#overload). There were two causes.

## A lock convoy at the snapshot's pin

With 400 clients, a thread dump showed 379 statements in `SnapshotPins.pin`, and only four in admission. All who arrived during one round shared the next, but each still had to take a fair lock to learn that.
So the lock passed from thread to thread, and each step waited for the operating system's scheduler. A window stood in that line like any other statement, and so did a load.

Now the first to join a round runs it, and wakes the others together. `CpuShares` had the same chain, and now gives out all its free places at once. The two were not measured apart.

Fifteen workers held scale 0.01. The clients sent the mix without think time to one gateway, beside 20 windows a second on other connections.
Each cell is one run of 10 or 12 s, for 40, 400 and 1,000 clients. The machine's load was 35 to 75, and the builds did not run by turns.

| | queries a second | median wait of the mix's windows, ms |
|---|---|---|
| **the gateway shares six cores with the workers** | | |
| before | 163, 157, 140 | 192, 1,873, 4,736 |
| before, again | 203, 195, 195 | 157, 1,591, 2,575 |
| after | 212, 330, 336 | 126, 816, 392 |
| **the gateway and the clients have two cores to themselves** | | |
| before | 173, 172, 166 | 19, 17, 22 |
| after | 268, 282, 271 | 13, 13, 19 |
| after, 1,000 clients, just before the run of the old build | 171 | 19 |

**The gain is only for a gateway that is short of CPU.** The last row shows that the difference between the two rows above it was the machine's other work.
With its own cores either build keeps 96% of its best rate at 1,000 clients, and the windows' p99 was mostly 0.04 to 0.14 s. One run of the new build had 1.4 s, probably because its clients were still logging in.

**Wrong guess.** A median of 190 ms looked like the workers' rule that a small task passes after 200 ms. It was not.

## The client's own queue

Peak's 400 connections take their requests from one queue. Once more queries are due than the cluster can answer, wide queries fill all the connections, and a window waits before it is even sent.
Six workers on four cores answered 174 of 400 queries a second, beside a feed. The windows in that queue had a median of 23 s. Windows on ten other connections had 49 ms, and a p99 of 1.5 s, at a machine load of 150.

A server could free those connections only by refusing wide queries after a second or so. An error is a miss too, and users want a slow answer rather than none, so that was not built. The remedy is capacity.

## Smaller changes to admission

- Two rules recognised a lookup by id, and one of them took `species = 3` for one. There is now one, which asks the statistics: a column with 16 rows for a value holds categories.
- The later stages of a wide query often go to single workers, and so counted as narrow. They took the windows' places, and the query queued again for its next wide stage. It now keeps its place.
- A new query was refused at once if the queue's pace was too slow, but the end of a burst waited for 80 s first. It is now refused as soon as that pace is known, which takes 10 s.

With these changes, 1,000 more connections of 20 users ran for two minutes on six workers. None failed; the median wait was 1.7 s, the p99 4.1 s and the longest 8 s.
