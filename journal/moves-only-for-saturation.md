# Shards move only off a region that stays saturated

**Problem.** Peak ran for ten minutes on 96 machines at d69aadaf, and then again. It was within or near its targets in the minutes without a move, and each of four moves by measured work came with the worst waits, of 6 s to over 10.
With `follow_work` off, the same aged cluster then answered 199.4 queries a second for three minutes with a longest wait of 4.3 s. With moves it had answered 174. Each is one run.

## What the moves answered

The parts of a core are the machines' own counts, in periods of 20 s. The mean was about 0.6 throughout.

| the move took, s | rows moved | its givers before it | what that heat was |
|--:|--:|---|---|
| 60 | 1% | 1.0 for about 60 s | It began with the first queries after the bulk load |
| 27 | under 0.5% | 0.8 to 0.9 | They kept up. They had been takers of the first move |
| 51 | 2% | 0.8 to 0.93 | They kept up, and were at 0.98 once they copied |
| 58 | 1% | 1.0 for about 40 s | They had been takers of the third move, and the one that was profiled was in a large merge |

A move of a hundredth of the rows had 9 to 19 takers, which each warmed up for 4 to 26 s. It also leaves segments that they merge two to ten minutes later, which costs them their rollups again. So one move made the heat that began the next.

**A wrong guess** was that the copying overloads the givers. The one profile of a giver shows little of it: the merge had 14% of the samples, and tasks that rebuilt indexes and rollups about 20%.

## Options

| option | |
|---|---|
| No moves by default | It is the best for Peak, but `bench/hot-group` gains tenfold by them. Not built |
| Move quickly only at three times the mean | In a collapse the other workers fall idle, to a mean of 0.3 here, so passing heat looks gross too. Not built |
| Warm the givers, and copy to one mirror at a time | It lengthens a move, and leaves the later merges. Not built |
| **Wait for lasting saturation, and leave out merges** | built |

A set of replicas now counts its seconds only while it is at a utilisation of 0.85, or all its replicas have over four tasks waiting for each core. It needs 150 of them, and 60 more for each further move.
They do not count while one of its workers is in a merge of over 16 MiB, or for 30 s after. That matters because mirrors take turns: three merges in a row can keep a group saturated for minutes.
The controller asks only the saturated workers whether they merge. A worker now logs each large merge with its duration.

By the table, none of the four moves would have begun when it did. Whether the first and the last heat would have passed within 150 s without a move is not known. Each lasted about 100 s, until its cutover.

**Cost.** A region that is really too hot waits 150 s for relief, in place of 45. One that keeps up is never relieved, so the busiest worker may stay at about 1.5 times the mean, where the target is 1.25.

**Not done.** A move is as dear as before. A gateway still learns of a merge only from the worker's speed, and the logs of that run do not show whether the mirrors took turns.

## A small hot group

The outage `hot-group` ran with 15 workers and a scale of 0.00075 in place of 72 and 0.0036, on a machine with a load of over 200. Each row is one run. Both met its two limits, and no answer changed. **The full size was not run with this rule.**

| saturated from | the first move, s after the first query | queries a second: 24 clients | 400 clients | later |
|--:|--:|--:|--:|--:|
| 0.9 | 202 | 11.2 | 12.0 | 40.1 |
| 0.85 | 209 | 9.6 | 9.5 | 29.8 |

The hot workers read 0.8 to 0.95 although clients always waited. **It was a wrong guess** that the lower threshold would bring the move to 150 s. In the second run they dipped to 0.6 between two phases, and each such second counts twice against them.
0.85 stays, since such a group is clearly saturated, and neither group of the second and third move above kept it for over a minute.
