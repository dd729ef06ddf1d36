# Pins in one round trip

**Problem.** On 96 machines the cluster carried all of Peak, but the feed's p99 was 0.29 to 0.5 s, and that of windows up to 0.28 s at the client. Inside the gateway a window took 0.065 s.

## How it was found

A gateway now records each write's steps for the Flight Recorder (`org.geoquilt.Write`), and `bench timeline` prints them. These are `INSERT`s at a gateway whose host took a fifth of its cores, in ms.

| | in all | its label, which is one round trip | its two pins | at the committer |
|---|--:|--:|--:|--:|
| typical | 121 | 4 | 27 | 86 |
| slowest 1% | 799 | 37 | 584 | 109 |
| slowest 1% of a spike | 1,848 | 106 | 1,352 | 221 |

No write there waited for admission or for [the gateway's processors](what-writes-cost.md#loads-beside-too-many-queries), which had been our first guesses. None was put off or held.
The pins took 7 round trips when those were quick, and 13 to 16 when they were slow, for three reasons.

1. A round of pins asked for the read index, polled its server, read the head, read the changed tables' indexes, and read their last changes. That is five round trips in series. When they are slow, *every* round finds a new commit.
2. Rounds ran one at a time, so a pin also waited for the rest of the round before its own.
3. The index was the last *proposed* transaction, so a quarter of all rounds waited for somebody's write. The upkeep of the pins' own entry held the rounds' lock during a write, too.

## The changes

| change | what it saves |
|---|---|
| The head is read at the same time as the index is asked for. The reply's own transaction number says whether it is late enough (`LatestReads`). An idle catalog is still not read | 2 round trips |
| The index is the leader's last *committed* transaction, as in Raft | the wait for a write in flight, and so most second reads |
| A root lists up to twelve recent chunks as a hint. A reader fetches them with the tables' indexes | 1 round trip, and 2 where a page or statistics have chunks of their own |
| Up to eight rounds run at once. Each registers a floor, below which the entry's open end does not move. Rounds that find one version share its decoding | the wait for the round before, and for the upkeep |

A pin now takes one round trip, and two if there is a new version. Without a read index, rounds still run one at a time and share their writes.

## Figures

A second gateway reached ZooKeeper through a proxy that delayed each packet, beside 80 thin loads and 30 queries a second. The read index was not delayed, which favours the old build.
All nodes were cold and shared two cores, so the lookup of the label shows what a round trip really took. These are typical `INSERT`s in ms, from one run each, and the changes were not timed apart.

| delay | before: label; two pins; their ratio | now |
|---|--:|--:|
| 4 | 68; 496; 7.3 | 156; 419; 2.7 |
| 40 | 73; 848; 11.6 | 79; 271; 3.4 |

`faults/feed --editors` passed with seed 91177, through 15 faults of leaders, committers and senders. It reads each write back through another gateway.

**The waits of 12 to 35 s on 400 workers are still not explained.** A slow round of pins holds up a whole gateway, but in the minute of the longest wait no correction took over 2 s, and those use every gateway.
Each of the three may have ended at a cutover, though no epoch waited for one. The event will show the step when it happens again.

## What is left

| not built | why |
|---|---|
| The leader sends the head and its new chunks with the index | One round trip always. But a node's other reads rely on its own session having caught up |
| A gateway follows the head by a watch | It saves the second round trip only while round trips are much shorter than the 55 ms between commits, which is when nobody needs it |
| No second pin for the rights at the commit | A `COPY` can stay open across a `REVOKE`. An `INSERT` would have to prove that nothing of it arrived after its first pin |

**Cost.** Fewer pins share a round, so the coordinators answer up to one index and one read for each pin, and no more than eight at a time for a gateway. A root grows by about 100 bytes.
