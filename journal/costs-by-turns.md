# Costs beside release 0.4, by turns

## Commit 24236f1f

The question was what makes `viewport`, `weekend_circle` and a nearest search dearer than in release 0.4. **The mix and the nearest search are now level. `viewport` gained 6%, and still costs 1.5 times as much.**

The machine had a load of 240 to 340 on 32 cores. So both builds' workers ran at the same time on one core, and the figures are their processes' ms of CPU for one query. Only the nearest search ran by turns. The traffic's seeds were new, and all 30 answers were equal.

| each run, in order | release 0.4 | 24236f1f |
|---|--:|--:|
| Atlas's mix, straight after the warm-up | 4.86, 3.91, 3.81 | 4.38, 4.04, 3.35 |
| `viewport` | 3.09, 2.71, 2.75 | 4.46, 4.15, 4.11 |
| `weekend_circle` | 10.0, 8.5, 8.6 | 12.4, 10.4, 10.3 |
| `protected_share` | 23.4, 25.2, 24.2 | 26.2, 28.0, 27.3 |
| the second nearest among equal keys, for 1,000 probes of 200,000 points | 140, 152, 138 | 144, 143, 145 |

The mix's runs differ by more than the 7% in question, and the build before these changes was also within the noise here. A quiet machine must settle that figure.

**`viewport`.** Release 0.4 worked on one block in arrays that it reused. The star path hands on batches, so each point gets new arrays for its row, slot, value and group, of about 24 bytes in all. Each such pass is 2 to 3% of the query, and none stands out.

| change | what it gave |
|---|---|
| Tuples are put in the order of their slots, so the slots serve as a dictionary's ids, and the grouping need not look for unused entries. Further tuples are paired in layers, without a sort. Rows that span two blocks are read without a test of their order | Together 4.62, 4.30 and 4.45 ms became 4.42, 4.02 and 4.11, beside the build before. They were not timed apart |
| A distinct count tests a bit before it sets it | **Lost**: that loop's share of the profile went from 6 to 13%, probably since the branch is hard to predict |

**A wrong guess** was that those passes would save a fifth. What is left needs an aggregation that takes a block's reused arrays, which is a second path beside the star's.
`weekend_circle` spends the same shares on selecting rows in both builds. It pays for the same arrays, and for numbering its cells anew in each batch.

**The nearest search** hashed the side's 200,000 rows, which decoded every point, and then copied the points back into columns. It now hashes the probes and streams the side, and does not look points up to count their memory. Its tasks' samples fell by 30%.

**The cache of derived data** is full on every one of 96 workers after nine minutes of Peak. In eight workers' profiles, building rollups and postings took 3.3% of the samples, and all lookups and misses of smaller values 2.3%.
Values of closed segments are swept, and an outdated rollup is the first that LRU evicts. So freeing more could gain a few percent at most, and nothing was changed.

## Commit bc00377b

The question was what the work since f2c7b87c gains on one worker and for exports, and whether the three slower joins are still slower.
**Atlas's plain mix is 7% slower than release 0.4's, and 1.4 times as fast beside late loads. The variety mix is 2.9 times as fast, against a target of 5.**

Release 0.4 (f2506047) and bc00377b ran by turns, three times each, 0.4 first, on seeds that nobody had used. The virtual machine had 32 cores of an AMD EPYC, and in no run did all its cores together wait a second for the host.
Only bc00377b had run `./geoquilt prepare`. The three benchmarks ran side by side on cores of their own, so they shared the memory's bandwidth and the disk. The scripts are on the branch `keep/three-timings` (5e1c7c66).

### Atlas's mix and the held-out joins

Each line had `--geoquilt BUILD --seed 63719 --traffic-seed 27457`, and each run began from a copy of its build's one load.

    bench/one-worker start warm check mix held-out --repeats 200
    bench/one-worker kinds --repeats 600
    bench/one-worker kinds --only viewport --repeats 6000
    bench/one-worker late stop

| each run, in order | release 0.4 | bc00377b | gain by medians |
|---|--:|--:|--:|
| Atlas's mix, in queries a second | 531, 495, 499 | 464, 492, 450 | **0.93** |
| with a late load every 2 s | 373, 377, 367 | 542, 489, 522 | 1.40 |
| the same, as a share of the plain mix | 70%, 76%, 74% | 117%, 99%, 116% | |
| the held-out joins' geometric mean, in the worker's ms | 4.73, 4.92, 5.23 | 1.94, 1.99, 1.73 | 2.5 |

| the worker's ms for one query | release 0.4 | bc00377b | gain by medians |
|---|--:|--:|--:|
| `viewport`, 600 times | 2.30, 2.10, 2.65 | 3.25, 2.85, 3.02 | **0.76** |
| `viewport`, 6,000 times | 1.85, 1.61, 1.49 | 2.87, 2.60, 2.58 | **0.62** |
| `burned_reserves` | 0.95, 1.12, 0.98 | 0.98, 0.92, 1.02 | 1.0 |
| `species_records` | 0.68, 0.60, 0.72 | 0.93, 0.67, 0.78 | 0.9 |
| `recolonisation` | 3.97, 3.63, 3.87 | 1.30, 1.07, 1.40 | 3.0 |
| `unprotected` | 4.68, 4.05, 4.42 | 3.43, 3.10, 3.68 | 1.3 |
| `near_fires` | 2.00, 2.05, 1.98 | 1.63, 1.52, 2.20 | 1.2 |
| `exposed_parcels` | 2.40, 1.78, 2.18 | 1.17, 1.32, 1.12 | 1.9 |
| `reburns` | 4.70, 4.63, 4.25 | 0.97, 0.97, 1.17 | 4.8 |
| `waterside` | 0.92, 0.77, 0.68 | 0.72, 0.73, 0.80 | 1.1 |
| `land_use` | 0.80, 0.65, 0.57 | 0.58, 0.73, 0.67 | 1.0 |
| held out: `protected_share` | 17.2, 17.8, 17.5 | 19.2, 19.5, 20.4 | **0.90** |
| `weekend_circle` | 5.00, 6.35, 6.05 | 8.95, 7.00, 8.65 | **0.70** |
| `monthly_visits` | 6.65, 7.90, 7.60 | 1.10, 0.90, 0.80 | 8.4 |
| `busiest_parcels` | 15.6, 16.3, 20.7 | 5.00, 4.50, 4.35 | 3.6 |
| `before_and_after` | 2.35, 2.30, 3.10 | 0.90, 0.85, 0.80 | 2.8 |
| `district_totals` | 1.55, 1.15, 1.35 | 0.95, 1.15, 0.75 | 1.4 |
| `stations_by_use` | 22.0, 22.4, 22.3 | 0.80, 1.15, 1.05 | 21 |
| `burned_readings` | 1.15, 1.15, 1.40 | 1.30, 1.40, 1.15 | 0.9 |
| `taxed_sightings` | 9.65, 9.40, 9.40 | 0.90, 1.20, 0.70 | 10 |
| `reserves_untouched` | 0.70, 0.90, 0.75 | 1.00, 0.95, 0.75 | 0.8 |

**`viewport` is still dearer**, by a third in the short series and by 60% in the long one. It is three queries in ten, and about half of the sum of the kinds by their weights, so it is the first thing to mend.
`protected_share` takes 1.1 times as long as in release 0.4, and `weekend_circle` 1.4 times; both took 1.6 times at f2c7b87c. For these three, and for the plain mix, the new build's best run is worse than release 0.4's worst. Nothing was profiled here.

**The share beside late loads meets the target of 80%, but it is flattered.** Loads cannot make queries faster. In both builds the mix with loads ran about a minute after the plain mix, and after the kinds, with the same traffic seed.
The new build may still have been compiling or building derived data in the plain mix: its kinds by their weights come to 1.74 ms, against 2.13 ms in the mix, where release 0.4 has 2.07 and 2.00. That is a guess. A second plain mix, just before the loads, would settle both figures.

In every run, the answers to all 30 queries, and to Atlas's ten after the late loads, equalled those of release 0.4's first run. They were not compared with PostGIS.

### The variety mix

One worker with one thread and a heap of 1.5 GiB held the same data. Each build warmed up on the same 1,200 queries of seed 83143, while its compiler had other cores. Then the worker got one core, and 8 analysts ran `variety mix --seed 83177` for 60 s.

| each run, in order | release 0.4 | bc00377b | gain by medians |
|---|--:|--:|--:|
| the warm-up, in seconds | 86.1, 82.5, 84.4 | 40.9, 39.5, 41.9 | 2.1 |
| queries a second | 21.6, 21.8, 21.7 | 59.7, 66.1, 62.7 | 2.9 |
| p50, in ms | 40, 37, 36 | 36, 35, 41 | 1.0 |
| p99, in seconds | 7.4, 9.6, 9.8 | 1.30, 1.23, 1.03 | 7.8 |
| the longest wait, in seconds | 15.0, 15.0, 16.5 | 14.2, 9.8, 8.5 | 1.5 |
| waits over 1 s | 64, 72, 73 of about 1,400 | 49, 50, 40 of about 3,800 | |
| the slowest of the eight longest waits' queries, asked again alone, in seconds | 1.65, 1.83, 2.05 | 1.01, 0.93, 1.06 | |

**Both targets are missed**: five times the throughput, and no query over 1 s. The waits include the time behind seven other analysts, but query 2744, of the family `totals`, takes about a second even alone and at its second asking.
The gain of 4.2 below came from a warm-up that was too short for release 0.4, which reaches 21.7 queries a second with this one, against 15.2. The new build's rate is about what f2c7b87c had, on other seeds.

Each of the new build's runs had 2,563 or 2,584 answers compared with release 0.4's, floats to one part in a million, and none differed. Its other 2,300 to 2,600 queries were ones that release 0.4 did not reach, and were not checked.

### Exports, backups and a late load

    ROUNDS=1 PASSES=2 SETTLE_SECONDS=5 SEED=39251 bench/exports BUILD    # six workers and the clients on six cores

| seconds | pass | release 0.4 | bc00377b | gain by medians; floor |
|---|---|--:|--:|--:|
| `COPY TO` of 10.2 million rows | first | 18.4, 19.4, 18.7 | 8.9, 8.6, 9.2 | 2.1 |
| | second | 14.3, 14.1, 13.8 | 5.3, 5.1, 5.5 | 2.7; 6 |
| saving them | first | 12.8, 12.1, 12.4 | 7.4, 6.6, 7.5 | 1.7 |
| | second | 11.8, 10.1, 15.1 | 5.3, 4.7, 4.8 | 2.5; 4 |
| `query --files` | first | 11.6, 11.0, 16.8 | 5.1, 4.8, 5.4 | 2.3 |
| | second | 11.4, 10.7, 9.8 | 5.2, 4.7, 5.1 | 2.1; 7 |
| backup | first | 7.9, 6.6, 5.7 | 3.4, 3.2, 3.2 | 2.1 |
| | second | 6.9, 5.2, 8.1 | 2.6, 2.5, 2.7 | 2.7 |
| restore | first | 16.2, 14.8, 14.9 | 6.7, 6.1, 7.6 | 2.2 |
| | second | 16.4, 14.0, 14.2 | 6.9, 6.7, 6.8 | 2.1 |
| a late load of 4 million rows through psql | first | 3.7, 3.7, 3.6 | 3.1, 3.0, 3.0 | 1.2 |
| | second | 3.9, 3.6, 3.3 | 2.3, 2.7, 3.1 | 1.3 |

**None of the three floors is met.** The backup takes 228 MiB against 290. In all runs, `COPY`'s bytes had the same checksum, and the saved, restored and loaded tables had the same counts and sums. Of the files, only the reported count of rows was compared.

## Commit f2c7b87c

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

### Loads and exports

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
