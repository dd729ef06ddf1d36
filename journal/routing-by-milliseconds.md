# Routing by expected milliseconds

**Problem.** A worker's backlog was counted in shares of the map, so a task of `waterside` weighed as much as one of `exposed_parcels`, which costs twenty times more.
A worker's speed counted only beyond three times the median, and a cold one's only by the clock. Five rules decided what to cut: a flag for contention, two thresholds for outliers, one for many regions, and one that gave no piece to a mirror that looked twice as slow.
[Choosing mirrors](choosing-mirrors.md) and [cutting regions](cutting-regions.md) describe those rules, which are gone.

## The model

- A task's expected time is its size times what its kind of plan has lately cost the mirrors of its keys (`PlanCosts`). An unknown kind is guessed at 50 ms for a share. Windows are measured too.
- A backlog is the sum of those times, for each core. A task counts for at most 250 ms, since a longer one gives way. The gateway's own tasks used not to be divided by the worker's cores.
- A worker's *pace* is its CPU time over that expectation, as a moving average of 16 tasks (`PeerLoad`). It fades in 10 s, so an avoided worker is tried again. It is multiplied by the wall time that a unit of CPU time takes there, at any size of that. A cold worker counts as the slower of its pace and its slow start.
- A region goes to the mirror that should finish first. A further mirror gets a piece if that ends the query an eighth sooner, and sooner by more than the task costs others. That price is 2 ms × L(1 + L), where L is the mean queue that the worker has reported.
  So an idle cluster cuts everything, one at half load cuts regions of over 8 ms, and one at nine tenths only those of over 360 ms. Pieces follow the mirrors' speeds, in steps of two. With finer steps the cuts would move from query to query, and a rollup is kept for one range of rows.
- A task runs on one core, and a worker got one task of a query. Now a worker whose tasks have not had to wait gets one for each idle core, if each has 4 ms and two million points. Streams and the later stages of a shuffle still get one.

The 2 ms and the eighth are reasoned, and not tuned on a cluster.

## Why ScalingLawTest failed now and then

`random_3` needed 11,332 KiB on one of 32 workers, where 2,200 is usual and 8,300 is allowed. The test's comment blamed hedges. That was wrong: runs with three hedges needed 2,223 KiB.

The cause was the rule that a mirror with over twice the best one's handicap gets no piece. On a busy machine, the handicaps for transit alone lay between 1.7 and 5.1, and one pause made many workers look ten times slower.
A worker then read its whole region, and the partial aggregate's memory grows in steps. The handicaps last for seconds, so asking again did not help.

| 32 workers, 12 askings each | workers used | most memory, KiB |
|---|--:|--:|
| as it came, at a machine load of 100 | 30 to 32 | 2,164 to 2,998 |
| a random 40% of the mirrors made to look three times slower | 19 to 26 | 3,601 to 11,852 |
| 70% of them | 17 to 26 | 4,194 to 11,852 |

Two things changed. Pieces now follow speeds, so beside two mirrors that look three times slower a worker reads 1.5 shares, and not 3. But a whole region stays the right choice under load or beside cold mirrors, and the law is about a fixed share.
So the test sets `geoquilt.even_shares`, which divides alike in every run. It asks once, with the same limits.

**A wrong first version** judged a further mirror by the work that the query had already planned for it. Where a spare's sets overlap, that left the fitting too little freedom, and the busiest worker had 1.11 times the mean. The gain of a cut now ignores the query's other sets.
