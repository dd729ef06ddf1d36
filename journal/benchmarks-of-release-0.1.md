# Benchmarks of release 0.1

The workload is Atlas: 40 analysts with no think time, and two loads every 30 s. Once warm, Geoquilt
meets the targets for the mix with room to spare. **Straight after a load it misses those for `viewport`, for the
sum of the ten queries, and against a tight loop.** *First* below means fresh JVMs and a load that has just
been acknowledged.

## Targets

| target | measured | | commit |
|---|---|---|---|
| **Scale 0.0025, against PostGIS** | | | |
| mix: 100 times the queries a second | warm 615 times; first 75 s, 375 times | met | 8f8bf00 |
| mix: 1/100 of the p99 | warm 1/1,810; first 75 s, 1/684 | met | 8f8bf00 |
| each query alone is faster | the least gain: warm 10 times; first run 2.3 times | met | 8f8bf00 |
| their sum, 100 times faster | warm 144 times; first run 31 times | **met warm only** | 8f8bf00 |
| load in 1/5 of the time | 1/9 | met | 8f8bf00 |
| half the disk per replica | 0.17 | met | 8f8bf00 |
| each late load within 30 s | 4.7 s at most | met | all |
| **One core** | | | |
| `land_use` within 4 times a tight loop | warm 3.3 to 3.8 times; first run 207, or 5.1 after a rest | **met warm only** | c8fb4e5 |
| **Scale 0.02, 8 one-core workers** | | | |
| p99 within 9 s | warm 1.4 to 3.4 s; first 3.6 to 6.3 s | met | 6041969, c8fb4e5 |
| no query over 90 s | warm 3.6 s; first 9.1 s | met | the same |
| `viewport` p99 within 1 s | warm 0.35 to 0.58 s; first 0.97 to 2.1 s | **met warm only** | the same |
| 400 clients keep 80% of the peak | 90% | met | c8fb4e5 |
| busiest worker within 1.15 | 1.12 at most, without faults | met | 6041969, c8fb4e5 |
| under a fault no query fails, and none takes over 2 × p99 + 5 = 7.9 s | none failed; 6.4 s | met | the same |
| heaps of 1 GiB | all runs at this scale | met | the same |
| data several times larger than memory | 3.2 times: 4.6 queries a second, none failed, the worst took 78 s | met | b547b71 |

**The machine** was a 32-core AMD EPYC virtual machine with 125 GiB on a shared host; Temurin 25.0.3. Unless
a run says otherwise, it ran only these benchmarks. Each server, coordinators included, was pinned to 8 cores
of its own, and the clients to others. Up to four servers ran at the same time, sharing the disk and the memory bus.

**Answers.** All traffic had fresh seeds. In a *checked* mix, `geoquilt bench mix` is the client: it
samples answers while it is timed, and afterwards asks for each again on the snapshot that it read.
The others are Atlas's own `bench mix`, through pgbench, which checks nothing. No sampled answer was wrong.

## Beside PostGIS

8f8bf00, 10 million sightings, 8 workers, one run. PostGIS 3.3.2 on PostgreSQL 15.18 had Atlas's
`postgis_tuning.sql`, [16 GB of buffers and no JIT](../bench/postgresql.conf), and all its data in those
buffers. Geoquilt ran while PostGIS loaded; PostGIS then answered beside other copies of itself.

| | PostGIS | Geoquilt |
|---|---|---|
| CSV to ready, s (Geoquilt: 3 replicas) | 10.6 + 298 to index | 34.7 |
| disk per replica, MiB | 2,089 | 349 |
| first mix, after one run of each query: queries; a second; p99, s | | 10,748; 143; 0.83 |
| warm mix: the same | 244; 0.38; 565 | 9,398; 234; 0.31 |
| warm checked mix: the same | | 16,378; 218; 0.39 |
| export of 10,264,490 joined rows, s | 72.9 parallel, 367 serial | 3.5 |

PostGIS's mix is the serial one: 480 s of sending, and 640 s until the last answer. The parallel one was not
repeated: beside dbf5dcb it had given only 81 answers when it was stopped, after 630 s. The serial one then had
0.39 a second and a p99 of 469 s, and Atlas's own README reports 0.46 and 380 s on another machine.

Seconds for each query alone, starting `psql` included, which is much of Geoquilt's warm time. PostGIS and
*first* are one run with the same parameters; *warm* is the median of 5 with varied ones. The better setting
for each query sums to 99.5 s on PostGIS. Its serial queries ran beside its serial export, on one core each.

| query | PostGIS serial | PostGIS parallel | Geoquilt, first | Geoquilt, warm |
|---|--:|--:|--:|--:|
| viewport | 2.96 | 14.25 | 0.321 | 0.066 |
| burned_reserves | 14.46 | 14.94 | 0.355 | 0.078 |
| species_records | 1.52 | 0.87 | 0.143 | 0.058 |
| recolonisation | 49.94 | 25.81 | 0.126 | 0.081 |
| unprotected | 55.82 | 12.80 | 0.199 | 0.069 |
| near_fires | 0.95 | 0.75 | 0.233 | 0.072 |
| exposed_parcels | 3.69 | 1.74 | 0.554 | 0.067 |
| reburns | 1.17 | 6.69 | 0.512 | 0.071 |
| waterside | 17.37 | 105.64 | 0.288 | 0.066 |
| land_use | 102.68 | 21.57 | 0.459 | 0.066 |
| sum | 250.54 | 205.06 | 3.190 | 0.693 |

![Each query alone](alone.svg)

The data had seed 1, whose answers are on file. Both systems passed 10 of 10, and all three exports had
the same rows. The checked mix had 50 samples. In one more mix with late loads, on a restarted cluster that
shared 4 cores with its judge (18 queries a second, slowest load 4.7 s), 20 samples agreed with PostGIS itself.

## Scale 0.02, with faults

80 million sightings of fresh seeds. Each worker had one core and 1 GiB of heap. Each cluster ran its mixes in the
order of its rows. No query failed, and 20 answers of every mix were checked. C's totals, and its joins in 18 windows, also
agreed with JTS on rows that were generated again. Times are in seconds.

| run | commit | beside it | length of a mix | load |
|---|---|---|--:|--:|
| A | 6041969 | the run beyond memory | 60 | 121 |
| B | the same, with b547b71's scheduling | the same | 60 | 104 |
| C | c8fb4e5 | **unrelated work, with a load average of 80 to 330** | 100 | 187 |
| D | c8fb4e5 | **two busy clusters**, until about its faults | 100 | 195 |

| mix and cluster | queries | a second | p99 | worst | viewport p99 | slowest load | busiest / mean |
|---|---|---|---|---|---|---|---|
| first, A | 2,379 | 39.1 | 4.33 | 5.85 | 1.14 | 0.8 | 1.07 |
| first, B | 2,228 | 36.8 | 5.48 | 7.15 | 2.09 | 1.0 | 1.06 |
| first, C | 3,623 | 36.0 | 3.59 | 4.67 | 0.97 | 1.2 | 1.10 |
| first, D | 1,788 | 17.5 | 6.30 | 9.09 | 1.45 | 2.2 | 1.10 |
| warm, A | 3,411 | 56.2 | 1.74 | 2.12 | 0.40 | 0.8 | 1.07 |
| warm, B | 3,834 | 63.4 | 1.45 | 1.98 | 0.39 | 0.7 | 1.06 |
| warm, C | 4,434 | 43.8 | 1.90 | 2.31 | 0.35 | 1.0 | 1.12 |
| warm, D | 2,564 | 25.3 | 3.40 | 3.63 | 0.58 | 1.7 | 1.11 |
| 400 clients, D | 3,180 | 27.9 | 26.5 | 46.7 | 2.45 | 3.3 | 1.11 |
| 120 clients, D | 3,201 | 31.0 | 8.27 | 9.03 | 0.90 | 1.1 | 1.07 |
| worker killed, A | 3,107 | 55.4 | 1.97 | 2.28 | 0.32 | 0.6 | |
| worker killed, D | 2,323 | 41.6 | 2.15 | 2.54 | 0.37 | 0.5 | |
| leader killed, A | 3,417 | 61.5 | 2.89 | 4.72 | 0.84 | 0.9 | |
| leader killed, D | 3,707 | 67.0 | 3.63 | 6.42 | 0.97 | 0.5 | |
| worker slowed, B | 3,576 | 47.1 | 2.70 | 3.58 | 0.32 | 0.8 | |
| worker slowed, C | 2,515 | 33.1 | 3.89 | 4.48 | 0.40 | 1.2 | |
| worker paused, B | 5,589 | 65.4 | 1.60 | 2.83 | 0.29 | 0.5 | |
| worker paused, C | 3,812 | 44.6 | 1.98 | 3.84 | 0.34 | 0.7 | |

![The tail of each mix](tail.svg)

Each fault was made 15 s into its mix. The pause and the slowing (10 ms of running in every 100)
lasted a minute. The leader is the controller, which need not lead ZooKeeper; the analysts used the
other two gateways. The load includes waiting for its merge, until which a replica takes 5 GiB instead of 2.7.
At c8416eb, which waited only 20 s, the first mixes had a p99 of 19 to 26 s.

## Larger than memory

One worker, with 4 threads and 1 GiB of heap, loaded and held all of scale 0.035: 140 million sightings, 4.7 GiB.
A cgroup gave it 1,500 MiB, page cache included, which left about 350 for data. The 40 analysts began
straight after the load. No query failed, and late loads took 0.6 s at most. Times are in seconds.

| commit | mix | queries | a second | median | worst | viewport p99 | samples, all right |
|---|--:|--:|--:|--:|--:|--:|--:|
| **b547b71** | 300 | 1,421 | **4.6** | 9.5 | **78** | 1.01 | 20, and the audit |
| 6041969 with b547b71's scheduling | 150 | 385 | 2.4 | 16.5 | 76 | 1.23 | 10 |
| 6041969 | 150 | 383 | 2.2 | 10.8 | 161 | 1.49 | 10 |
| 8f8bf00 | 60 | 179 | 2.2 | 10.2 | 82 | 1.41 | 20, and the audit |
| c8416eb, with mapped files | 60 | 49 | 0.12 | 164 | 417 | | not checked |

The disk is the limit: the first of these read 465 GiB during its mix and its check, and the disk gives about 1.5 GB/s.
The kernel's reading ahead wasted over half of the bytes in a smaller run. The worst queries are within 90 s, but not by much: twice the data, or half
the disk's speed, would probably exceed that. [The journal](buffer-pool.md) has the cause of the collapse, and runs by turns.

## Against the limit

c8fb4e5, scale 0.0025, seed 70919, one worker on one core, three runs. A loop over x, y, seen_on and
individuals in plain arrays took 9.8, 9.0 and **8.6** ms there. The table has the worst `cpu_ms` of
`system.queries` over the least of those. Two runs asked straight after the load, and one after a rest of
30 s, in which the worker built its join indexes. Warm is the mean of runs 22 to 31. The first runs went in
this order, so `land_use` paid for what they share.

| CPU in ms | first | ratio | first, after a rest | warm | ratio |
|---|--:|--:|--:|--:|--:|
| land_use | 1,778 | 207.2 | 44 | 32.3 | 3.8 |
| viewport | 40 | 4.7 | 14 | 5.2 | 0.6 |
| burned_reserves | 451 | 52.5 | 22 | 6.5 | 0.8 |
| species_records | 13 | 1.5 | 17 | 1.2 | 0.1 |
| recolonisation | 581 | 67.7 | 26 | 12.6 | 1.5 |
| unprotected | 190 | 22.2 | 32 | 19.5 | 2.3 |
| near_fires | 58 | 6.8 | 60 | 5.9 | 0.7 |
| exposed_parcels | 233 | 27.1 | 62 | 16.3 | 1.9 |
| reburns | 367 | 42.8 | 48 | 14.9 | 1.7 |
| waterside | 154 | 17.9 | 8 | 5.9 | 0.7 |

With the compiler and the collector, the worker's whole process spent 2,700 ms on the first `land_use`,
and 35 to 37 on a warm one. The loop is bound by memory: beside busy servers it took 13 to 18 ms, which
would flatter these ratios, so nothing else ran.

## On separate machines

One run each, warm, in seconds; a worker has one core and 10 million sightings. [Scale](scale-of-earlier-releases.md) has the
hardware, the worse runs, the faults, rival placements, and 1,000 workers on one machine.

| cluster | load | worst | p99 | viewport p99 | queries/s | busiest / mean |
|---|--:|--:|--:|--:|--:|--:|
| 10 workers | 101 | 1.6 | 1.4 | 0.29 | 66.0 | 1.10 |
| 50 workers | 148 | 2.4 | 1.9 | 0.35 | 49.4 | 1.31 |
| 400 workers | 425 | 4.6 | 3.2 | 0.33 | 40.6 | 1.77 |

At 400, the last two miss their targets of 46 and 1.15, and the first mix had a p99 of 12 s and a worst of 47 s.

![Seconds at 10, 50 and 400 workers](scaling.svg)

## To reproduce

On Debian 12 as root, with `postgresql-15-postgis-3`. [common.sh](../bench/common.sh) lists the settings;
give scripts that run at the same time their own `CORES` and `PORT`.

    export ATLAS=path/to/atlas
    git worktree add ../baseline 3229cea && ../baseline/geoquilt --help && ./geoquilt --help
    bench/side-by-side load && bench/side-by-side query       # 18 minutes, 32 cores
    FIRST_SECONDS=45 WARM_SECONDS=55 SAMPLES=20 bench/by-turns ../baseline . ../baseline    # and . ../baseline .
    export SEED=70919
    bench/one-core-workers mix mix 400 120 kill leader        # D; C: mix mix slow pause audit
    MIX_SECONDS=300 SAMPLES=20 bench/beyond-memory            # needs cgroups version 1
    bench/against-the-limit                                   # and with REST_SECONDS=30
    bench/plot
