# One worker beside release 0.4, by turns

An earlier timing had shown Atlas's mix at 398 to 420 queries a second against release 0.4's 464 to 512, so the question was whether the faster odd joins cost the main job anything.

Release 0.4 (f2506047) and f2c7b87c ran by turns, three times each, 0.4 first. The virtual machine had 32 cores of an AMD EPYC and ran nothing else, but its host had other tenants.
f2c7b87c had run `./geoquilt prepare`; release 0.4 has no such cache. Nobody had profiled the seeds. Each build loaded scale 0.0025 once, and each run started from a copy of that. The two benchmarks ran side by side, on cores 0 to 7 and 8 to 15.

    bench/one-worker start warm check mix held-out late stop --geoquilt BUILD --seed 48611 --traffic-seed 90437

    bench/one-worker start --geoquilt BUILD --seed 48611
    variety mix --scale 0.0025 --analysts 8 --seed 71329 --seconds 45    # the warm-up; then taskset gives the worker one core
    variety mix --scale 0.0025 --analysts 8 --seed 71363 --seconds 45

| each run, in order | release 0.4 | f2c7b87c |
|---|--:|--:|
| seconds that all cores together waited for the host | 53, 3, 1 | 62, 41, 4 |
| Atlas's mix, in queries a second | 348, 530, 464 | 470, 435, 654 |
| the worker's ms for each | 2.75, 1.88, 2.15 | 2.06, 2.20, 1.50 |
| with a late load every 2 s, in queries a second | 275, 304, 322 | 419, 276, 387 |
| the same, as a share of the plain mix | 79%, 57%, 69% | 89%, 63%, 59% |
| the held-out joins' geometric mean, in ms | 6.06, 4.15, 4.33 | 2.05, 2.68, 1.44 |
| of those, `protected_share` | 21.8, 16.5, 16.3 | 32.2, 36.7, 26.2 |
| `weekend_circle` | 6.8, 4.8, 4.7 | 8.8, 8.7, 7.3 |
| the variety mix's warm-up, in queries a second | 7.1, 10.2, 9.2 | 27.1, 27.6, 34.0 |
| the variety mix, in queries a second | 10.8, 16.0, 15.2 | 63.4, 50.7, 68.8 |
| its p99, in seconds | 8.2, 7.8, 9.0 | 0.94, 1.18, 0.92 |

**Atlas's mix shows neither a loss nor a gain.** The medians are 464 and 470, and the runs differ far more. The host disturbed three runs, two of them of the new build. The new build's one calm run was the fastest of all, but it is one run.
With late loads, the target of 80% was met in one run of three.

**The variety mix is 4.2 times as fast** by the medians, and 3.2 to 5.9 times by the pairs. Release 0.4 had answered only about 500 queries in its warm-up, and has reached 18 to 23 a second in other runs, so this ratio flatters the new build somewhat.

**Two held-out joins are slower in every run**: `protected_share` and `weekend_circle` take about 1.6 times as long in the calm pair. The cause was not looked for. Five others take about a quarter of their time or less in that pair.

The answers to all 30 queries, and to Atlas's ten after the late loads, equalled those of release 0.4's first run. They were not compared with PostGIS, whose answers are on file for seed 1 only. The variety mix ended without an error, and its answers were not checked.

## Loads and exports

These ran ddc433ae and f2506047 by turns on six workers, three times each, with seed 52817. Only the new build had run `prepare`. The rows' digests were equal; the saved table and the files were compared by their counts and sums.

| seconds | f2506047 | ddc433ae | gain by medians; floor |
|---|---|---|---|
| a new cluster, to the first answer | 45.8, 40.9, 44.8 | 20.2, 25.4, 25.6 | 1.8; 3 |
| sightings from CSV | 14.2, 19.1, 13.2 | 6.7, 8.1, 8.7 | 1.8; 4 |
| sightings from Parquet | 27.1, 36.1, 33.3 | 7.5, 8.0, 8.3 | 4.2; 10 |
| parcels | 4.4, 5.0, 4.9 | 1.8, 2.6, 1.9 | 2.6; 10 |
| wide rows | 25.1, 38.5, 33.9 | 4.3, 6.0, 5.1 | 6.7; 10 |
| 100 rows | 1.5, 1.6, 1.7 | 0.9, 1.2, 1.2 | 1.4; 4 |
| `COPY TO` of 10.3 million rows, nine warm passes | 12.8 to 19.4 | 3.5 to 5.3 | 3.5; 6 |
| saving them | 8.4 to 12.1 | 3.8 to 5.6 | 2.3; 4 |
| `query --files` | 9.4 to 12.2 | 3.8 to 5.5 | 2.3; 7 |

**No floor is met.** The gain of 3.1 for a new cluster, from the single round in [loads by column](loads-by-column.md), did not repeat.
