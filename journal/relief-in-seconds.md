# When shards move off an overloaded region

**Problem.** On 96 machines Peak collapsed from its first seconds. One group of mirrors was last in 90% of the slow queries and had no idle time, while the median worker was half idle.
The [first move by measured work](measured-work.md) came after about 180 s, and did not end the collapse.

## What the machines showed

These are parts of a core, in 50 s of the first two minutes.

| | idle | the JVM | the tunnel | taken by the host |
|---|--:|--:|--:|--:|
| the three hot mirrors | 0 | 50 to 65% | 10 to 12% | 14 to 25% |
| the median worker | 45% | about 37% | 5% | about 4% |

- **CPU time hid the overload.** The hot mirrors' tasks used 0.27 to 0.44 of a core against a mean of 0.15, so their debt grew by about 0.15 a second. Calls, the collector, the compiler and the host had the rest.
- **They also sent twice the messages,** mostly remote probes after loads of burns.
- **The move was slow.** A busy giver copies for a third of the time, and then shares its core with a task, so its copies had 2 to 6% of the core for over a minute.

## What changed

[A later entry](two-measures.md#why-the-moves-did-not-help) changed these moves again, and [a third](moves-only-for-saturation.md) replaced both delays.

| | before | now |
|---|---|---|
| utilisation | the tasks' CPU time | the time for which a core has a task, which is 1 whenever tasks always wait |
| hot | above 1.1 times the mean, and 0.2 | above 1.15 times the mean, and 0.55 |
| the delay | 90 s | for each set by itself: 45 s if all of a set's replicas have over four tasks waiting for each core, and it has 1.5 times the mean; otherwise 90 s |
| a late or missing report | forgets all debts and traces | does so only the second time in a row |
| the survey of 400 workers | every 10 s | every 4 s |
| capacity | cores times speed | also times the CPU time that a task gets for each second on a core, within 2.5 of the median |
| a plan | levels to 1.05 times the mean | levels to a utilisation of 0.55, but within 1.05 to 1.4 times the mean |
| copies from an overloaded giver | rest two thirds of the time | do not rest |

**Why two delays.** The 90 s keep one dear statement from moving a fifth of all rows. Such a statement has a task or two on a worker, and short queries pass it. A crowd means that many queries wait, and then each second of watching costs several of catching up.
Analysts without think time always crowd some group, hence the 1.5 times the mean. The numbers are reasoned from that one run, and were not tuned.

**Moves are dearer than the model said.** The run's two moves took 165 and 195 s, involved 60 and 93 workers, and left each taker with further segments that had no rollups. Another group was the hottest afterwards, for want of its rollups.
The first version of this change, in 444c2d7e, moved after 15 s and from a utilisation of 0.3. A worker that derives its rollups is overloaded for about 20 s, so that would have chased such workers.
Now only a group that makes tasks wait gives shards away, and only until it does not. So a cluster with time to spare may keep a busiest worker above 1.25 times the mean.

That gentler plan uncovered an older fault. A spare is drawn to the busiest region, and could come to hold more of it than a mirror did. The layout was then read with the spare as a mirror, looked unmirrored, and was dropped in every round.
Groups are now also read by who has the fewest peers, where only that reading fits.

**The capacity is bounded** because an overloaded worker loses part of its core to its own queue. By the raw ratio the hot group looked four times the mean, where its share of busy time was two.
The bound was 1.5 at first, and the trial below shed too little with it.

## A trial with Atlas's mix

Nine workers held scale 0.0036 at 12d9d74f. One group's three workers shared one core, and 150 queries a second were offered beside a thin feed for four minutes. It is one run, on a heavily shared machine.
The group read 0.8 with tasks always waiting, and the others 0.1 to 0.3. The first move began after 30 s. Three moves took 24, 14 and 24 s, of which the takers' warm-up was nearly all, and copied 2, 1 and 3% of the rows.
After the second, the cluster kept up with the rate, but it had not cleared its backlog of 50 s by the end. Ten answers and 2,860 writes were checked, and were right.

## Fewer tasks

The [routing](routing-by-milliseconds.md) priced a further task by its worker's queue, and a worker that is half idle has none. So on 96 machines any region of over 5 ms could be cut in three.
Yet half of a query's tasks were back in 25 ms and the last took far longer, as each worker pauses for 20 to 110 ms about once a second. A cut there buys nothing, and triples the messages and the chances of a pause.
Each kind of plan now keeps a moving average of its slowest task's time beyond CPU time. No region is cut that costs less than half of that. On a quiet cluster that time is about a millisecond, and nothing changes.

A rollup is kept for one range of rows, and a late load's segment spans its whole region, so each distinct cut needed rollups of its own. The cuts of a kind that has been measured now lie at sixths of a region, and a share is cut for 2, 3, 4, 6, 8 or 12 cores, and so on.
A kind's cost is now a geometric mean. By the old one, a single task of 500 ms that built a rollup made a kind of 3 ms look like 127, which is worth a cut. That loop is from reading, and was not seen.

## The queue belongs at the gateway

On the same aged cluster, 40 analysts got 75 answers a second and 200 offered got 37. Four gateways had admitted 128 wide queries, which all waited for 4 s on one group's three mirrors.
A task's CPU time there was about the same in both runs, so the loss is **not explained**; the two runs were minutes apart, with merges between them. But a deep queue has chosen its mirrors by old news, holds old snapshots, draws hedges, and cannot be refused at the door.
A gateway now closes one of its 64 places for each wide query whose task waited over 2 s for its first turn, down to eight, and opens one for each other.

## The second run on 96 machines

It had the first versions of these rules: a move after 30 s, 32 places, and a limit of 0.5 s. Peak did not collapse, but got 140 to 170 queries a second behind a queue of 3 s at the door. The mean utilisation was 0.55.

| seen | cause | changed |
|---|---|---|
| Moves ran nearly all the time, on 81 of 96 workers, and made tasks dearer. | Some group was at 0.95 in every sample, but another one every 15 to 30 s. The time of being hot was counted for the cluster, and every region above 1.05 gave shards. | Each set has its own time, which falls twice as fast as it rises. Only such sets give, and then their takers. |
| The takers were the next hot groups. | All three warmed up together, for a third of their time. | They use a seventh. |
| Workers were half idle behind the queue. | With few places, all go at the pace of whichever group is slowest just then. With more, a group can fall behind and catch up. | The places and the limit above. **So the first version was a wrong guess** for a hot spot that wanders. |
| A task of 8 ms of CPU was stalled for 37 to 50. | A query's age included its wait at the door, so every new task counted as overdue, and passed the older ones for its first 2 ms. | The age leaves that wait out. |
| The compilers had 15 to 20% of every core in the first minute, and 3 to 5% in the fourth. | | [They give way](dress-rehearsal.md#the-compiler-gives-way). |

Later in that run, with moves forbidden, Peak got 115 queries a second against 133, so moves were not what held it back. Tracing took 4% of all workers' CPU and 8% of the busiest's, since it read a point's coordinates and id from disk for every block.
A large segment is now traced by the keys of its runs, and nothing is traced while moves are forbidden. That was not timed.

The causes in the third and fourth rows are from reading. Why all mirrors of one group were dear for 10 to 20 s at a time was not found; rollups that a late load of burns outdates are the suspect.

## The heap

A worker began with a quarter of its heap, and the serial collector grows only in a full collection. Several workers still had 130 MB for young objects after minutes, and the others had paid a full collection for more.
A node that has its machine to itself now starts with its whole heap, up to 2 GiB for each of three cores. Nodes under `up` start as before.
