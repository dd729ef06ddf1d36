# Release 0.5 beside release 0.4, by turns

The question was what release 0.5 gains over release 0.4 (f2506047) at Peak, on varied joins, under faults, and for loads and exports.
**Three faults now stall clients for 2.5 s at most, against 6 to 11 s. Peak's queries keep up, but its first half minute still misses its targets. Variety, loads and exports gain 2 to 4 times, and miss every target. `viewport` alone was slower.**

## Method

Release 0.4 and d6168c47 ran by turns, three times each, 0.4 first, on seeds that nobody had used. The release has later commits, which the table does not cover; some of them concern `viewport` and admission.
The virtual machine had 32 cores of an AMD EPYC. Its cores together waited 11 s for the host in the first run of 0.4, and at most 2.2 s in the others. Only the new build had run `./geoquilt prepare`.
Five parts ran side by side on cores of their own, so they shared the disk and the memory's bandwidth. The scripts are in `turns/` of commit d7a71a5c, on the branch `keep/release-timings`.

| cores | what ran |
|--:|---|
| 12 | `bench/peak --server BUILD --workers 6 --phases fresh,later --later-minutes 1 --seed 29587`, at Peak's full rates |
| 6 | `stalls --seed 68311 --warm 25 zone-frozen lock-holder-killed gateway-stranded` |
| 6 | `bench/loads`, with Atlas's `bench solo` twice after the first answer, and then `bench/exports`; six workers, scale 0.0025, seed 46549 |
| 4 | `bench/one-worker --seed 74093 --traffic-seed 38821` with Atlas's ten queries: `warm check mix mix`, `viewport` 3,000 times, and `late`; the worker had one core |
| 4 | a warm-up of 1,200 queries of seed 57203, and then `variety mix --seed 57241` with 8 analysts for 60 s; the worker had one core |

## The table

Each cell has the three runs in order. Times are in seconds unless a row says otherwise. A p99 is "none" if over 1% of the requests were never answered.

| | release 0.4 | d6168c47 | gain by medians | target |
|---|--:|--:|--:|---|
| **Peak, the 30 s after the bulk load:** queries a second | 59, 60, 65 | 208, 208, 205 | 3.5 | 200, met |
| loads of the feed a second | 150, 158, 199 | 168, 116, 142 | **0.9** | 200, missed |
| p99 of `viewport` | none, none, none | 0.80, 0.82, 4.39 | | 0.2, missed |
| p99 of the other queries | none, none, none | 3.5, 3.4, 7.3 | | 2, missed |
| p99 of the feed | none, 8.0, 6.0 | 10.0, none, 9.2 | **0.8** | 0.5, missed |
| p99 of corrections | 4.0, 4.3, 3.7 | 3.5, 3.5, 2.6 | 1.2 | 2, missed |
| p99 of late loads | 1.1, 1.8, 1.3 | 1.4, 1.6, 0.9 | 0.9 | 6, met |
| unanswered requests | 4,194, 4,149, 3,335 | 0, 148, 0 | | 0, missed once |
| **Peak, a later minute:** queries a second | 199, 133, 170 | 199, 199, 199 | 1.2 | 200, met |
| p99 of `viewport` | 3.0, none, 10.0 | 0.062, 0.155, 0.075 | 133 | 0.1, missed once |
| p99 of the other queries | 6.0, none, 13.0 | 0.20, 0.49, 0.30 | 43 | 1, met |
| p99 of the feed | 0.53, 5.36, 1.04 | 0.186, 0.829, 0.253 | 4.1 | 0.25, missed twice |
| p99 of corrections | 0.52, 1.94, 0.72 | 0.22, 0.58, 0.28 | 2.6 | 1, met |
| p99 of late loads | 0.26, 1.15, 0.56 | 0.21, 0.26, 0.19 | 2.7 | 3, met |
| unanswered requests | 0, 2,274, 28 | 0, 0, 0 | | 0, met |
| **The longest wait:** without a fault | 1.4, 1.8, 0.2 | 0.2, 1.7, 0.2 | | |
| the zone with the leader and the committer is frozen | 6.3, 7.3, 6.4 | 1.7, 2.2, 1.3 | 3.8 | 2 to 3, met |
| a gateway is killed with a row's lock | 10.6, 10.4, 10.4 | 0.2, 0.2, 0.2 | about 50 | 2 to 3, met |
| a gateway is cut from all but its clients | 8.6, 8.6, 8.7 | 2.3, 2.5, 2.1 | 3.7 | 2 to 3, met |
| **Variety:** queries a second | 15.8, 14.5, 15.8 | 60.5, 57.6, 65.7 | 3.8 | 5 times, missed |
| p99 | 12.9, 13.9, 12.0 | 1.96, 1.84, 1.72 | 7.0 | |
| the longest wait | 24.1, 25.5, 27.3 | 13.3, 9.9, 13.0 | 2.0 | 1, missed |
| the slowest of the eight longest waits' queries, asked again alone | 4.52, 4.79, 5.15 | 0.98, 1.20, 0.90 | 4.9 | 1, missed once |
| **Atlas's mix on one worker:** queries a second | 486, 498, 572 | 498, 494, 500 | 1.0 | no slower, met |
| the same again | 505, 502, 591 | 522, 542, 587 | 1.07 | |
| with a late load every 2 s | 277, 281, 331 | 404, 372, 417 | 1.4 | |
| that as a share of the second plain mix | 55%, 56%, 56% | 77%, 69%, 71% | | 80%, missed |
| `viewport` alone, in the worker's ms | 2.13, 2.34, 2.18 | 3.22, 3.38, 3.28 | **0.66** | |
| **Six workers:** Atlas's ten queries, each alone, first | 3.2, 3.9, 3.4 | 2.3, 2.5, 2.9 | 1.4 | |
| the same, warm | 1.06, 1.08, 0.92 | 1.19, 1.17, 1.10 | **0.9** | |
| **Loads:** a new cluster, from CSV files to the first answer | 57.7, 52.4, 42.9 | 24.8, 22.8, 24.2 | 2.2 | 3 times, missed |
| 10 million sightings from GeoParquet | 35.2, 34.8, 31.0 | 10.2, 12.5, 7.2 | 3.4 | 10 times, missed |
| the same from CSV | 18.1, 14.7, 13.3 | 7.2, 9.2, 6.6 | 2.0 | 4 times, missed |
| **Exports of 10.3 million joined rows:** `COPY TO`, first | 19.3, 20.6, 20.3 | 7.8, 10.2, 8.2 | 2.5 | |
| second | 15.2, 16.2, 14.1 | 4.4, 5.6, 4.3 | 3.4 | 6 times, missed |
| saving them, first | 11.0, 10.3, 10.7 | 5.9, 6.9, 5.9 | 1.8 | |
| second | 9.1, 8.9, 11.2 | 3.8, 4.9, 4.1 | 2.2 | 4 times, missed |
| `query --files 6`, first | 8.9, 8.3, 9.2 | 4.2, 5.3, 4.7 | 1.9 | |
| second | 9.0, 8.2, 9.4 | 4.0, 5.0, 4.2 | 2.2 | 7 times, missed |
| a plain `SELECT` without the geometry through psql, first | 6.3, 6.2, 6.3 | 6.0, 7.7, 5.9 | 1.05 | |
| second | 6.3, 6.0, 6.4 | 5.6, 7.2, 6.3 | 1.0 | |

## What was checked

Each phase of Peak had 20 answers and 6,500 to 13,100 writes checked, and none was wrong, lost or doubled. The judge of `stalls` found no broken promise in any run.
Atlas's ten answers equalled those of release 0.4, before and after the late loads. So did about 2,265 answers of variety in each run; the other 2,400 to 2,900 were of queries that release 0.4 did not reach, and were not checked. Nothing was compared with PostGIS.
The loaded rows had equal digests, the sorted lines of `COPY TO` and `SELECT` equal checksums, and the saved tables equal counts and sums. Of the files, only the reported count of rows was compared. The answers of `bench solo` were not compared.

## What flatters or blurs a figure

- Release 0.4 is swamped at these rates, so Peak's gains of 43 and 133 compare a queue with no queue, and say little about capacity. Its workers used 5.8 to 5.9 cores in the later minute, and the new ones 4.2 to 4.9. That minute began 60 to 75 s after the first phase did.
- Release 0.4 answered 21.7 varied queries a second on the seeds of [the last timing](costs-by-turns.md), where the gain was 2.9. The new build's rate is about the same as then, so the higher gain comes from release 0.4's lower rate, probably through the seeds.
- The gains of loads and first runs include that of `prepare`, whose own time is not counted.
- `bench solo` starts psql and logs in for each query, which probably takes most of the warm time. Its figures cannot stand beside times that were taken inside a session.
- The stalls had a warm-up of 25 s instead of 90, and three of the six runs had waits over 1 s without any fault.

## What was left out

**Atlas's mix was not measured for 3229cea.** `bench/one-worker` pins a gateway's process by its directory, which that version's cluster does not have, and the script failed there in two attempts. [Earlier comparisons](earlier-comparisons.md) has the last figures for it.
The other faults of `stalls`, Peak's kill and growth, polygons, wide rows, backups and restores did not fit into the time.

## A second timing, which the host spoiled

The second attempt ran Atlas's mix for 0.4 and the later commit 02cb28c6, for 10 s each, with seeds 52363 and 91873 (scripts in b9a9510e). The cores waited 314, 193 and 46 s for the host in the runs of 0.4, and 236, 112 and 0.4 s in the new ones, so **no gain can be read from it**.
The second plain mix gave 161, 259 and 405 queries a second against 197, 274 and 694. `viewport` took 2.42 and 1.70 ms in the last two runs of 0.4, and 4.51, 3.30 and 1.98 ms in the new ones.
The one calm run, with 694 queries a second, 531 beside late loads and 1.98 ms, suggests that the later commits help, but it is one run on other seeds. All answers that were compared were equal.
