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

## Measured

Twelve workers of one core held scale 0.015, on a quiet machine and a new seed, without writes. The builds ran by turns, each after a restart and 31 s of warming, and each cell is a run of 4 to 12 s.
The old build is 2addb52e. The new one has this entry's changes and those for [overload](overload.md), which were not timed apart. It also had the two commits below. Three answers of each build were checked, and were right.

| | before | after |
|---|---|---|
| 40 analysts, queries a second | 624, 679, 639 | 658, 588, 617 |
| 600 analysts, queries a second | 518, 581, 569 | 636, 641, 673 |
| their p99, s | 2.02, 1.64, 1.66 | 1.40, 1.35, 1.41 |
| their median, s | 0.80, 0.67, 0.46 | 1.09, 1.09, 1.09 |
| their slowest window, s | 1.30, 0.44, 1.39 | 0.24, 0.19, 0.17 |
| 250 a second, p99 of wide queries, ms | 51, 55, 45 | 47, 51, 70 |
| the same, while one worker shares its core with two busy loops | 56, 47, 85 | 49, 60, 60 |
| one analyst, p99, ms | 71, 68, 59 | 28, 30, 27 |
| one analyst, CPU a query, ms | 22, 20, 24 | 18, 17, 19 |
| one analyst, busiest worker over the mean | 1.32, 1.26, 1.42 | 1.51, 1.68, 1.30 |

So 600 analysts get what 40 get, where they used to get 83 to 89% of it. Forty analysts gain nothing, and may lose 3%. One slow worker among twelve was avoided as well before. A cold worker's return and a hot region were not timed.

## Steady cuts

89c3ee24 ends two commits that keep the cuts steady. They were merged last, and only the unit tests of routing and health, and the runs above, have tried them.

- **Cuts stay put.** Pieces first followed every flicker of a handicap or a backlog, and a rollup is kept for one range of rows, so the rollups at a moving cut could not be used again. That is from reading, and was not timed. Pieces now follow speeds only in steps of two.
- **A machine's slowness counts at any degree.** A core that is shared used to count only beyond three times the median, and below that only through its backlog.

## Workers of many cores

The same 18 cores held scale 0.027, with 40 analysts and no writes. Each row is one run of f2506047 with the first version of this routing, in three spells after the load.

| | tasks' CPU a query, ms: the first 25 s, the next 20, the last 15 | whole processes, last | queries a second, last |
|---|---|--:|--:|
| 18 workers of one core and 2 GiB | 34, 21, 20 | 25 | 657 |
| 3 of six cores and 2 GiB | 33, 25, 24 | 25 | 686 |
| 3 of six cores and 12 GiB | 665, 58, 48 | 53 | 323 |

**Many cores are not dearer as such.** No lock of the scheduler, the buffer pool or the cache stood out in the profiles. With 2 GiB, six times the rows seem not to fit: 5% of the samples searched trees, against none on the small workers, and `land_use` cost 73 ms against 7.
With 12 GiB, a minute after the load, over 14% of the samples still built rollups, and the worker was still merging. Why it began twenty times slower is **not known**. It was also the first run on a fresh virtual machine, whose memory is dear to touch.
One suspect is that `Amortized` lets other tasks pay for, and begin, a value that one is building; a guard against that was written, and not timed at this size. Repeat that row first, with a profile of its first 25 s.
### Again, at ef727d1d

`bench/cores` ran once on a quiet machine, at scale 0.027 with seed 4821 and 2 GiB of heap for each core. It checks three answers for each shape. The spells last 20 s, and follow the load at once.

| | whole processes, ms a query | queries a second |
|---|---|---|
| 3 workers of six cores, which ran first | **1,197**, 18.7, 12.8 | 18, 862, 1,292 |
| 18 of one core | 60, 19.6, 15.3 | 309, 856, 1,044 |
| 1 of 24 cores | 9.7, 6.8, 6.8 | 1,010, 1,799, 1,944 |

So a warm worker of many cores is cheaper than small ones, and the 46 ms against 32 were of a start that had not ended. **That start is still unexplained.** [One build at a time](herds-of-scans.md) did not mend it.
It was again the first run on a fresh virtual machine, and the lone worker, which holds the same rows, did not have it. The suspects are that machine's untouched memory, and a warm-up that builds indexes on one thread and ends after a minute, though each of these workers holds 3.6 times a mirror's rows. Run that shape second, with a profile.

## What a task and a query cost beside their joins

These were measured and left alone. One worker with three shares under a third of Peak was 65% busy. Of its core, tasks took 44%, the compilers 7, calls 5, the feed's log and merges 4, and the collector 2.
Within the tasks, making each table's view after every epoch took 3% of the core, a third of it in checks that the files are still there, and encoding results about 2%. No method had over 2%, apart from calls through interfaces at 3%.
On 96 machines a gateway spent 14 to 29 ms on a wide query under overload, and on 400 an earlier build spent 6 to 29. Peak's 140 wide queries a second so need at most four of the 32 cores.
