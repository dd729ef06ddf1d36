# Comparisons of earlier builds

The machine and the method are those of the [benchmarks](../docs/benchmarks.md).

## Against `baseline`

Scale 0.0025, 8 workers; `baseline` is commit 3229cea, the first that ran Atlas. The two versions took turns on two sets of 8 cores,
three times each, while cluster D of the next section ran on a third. **That crowded machine slowed both about
threefold**, so compare only the first two columns with each other. An earlier such series, with no third
cluster, gave `baseline` 25 to 27 queries a second and c8416eb 206 to 211. The last column is one run, alone.

| | `baseline` | c8fb4e5 | c46717c, alone |
|---|---|---|---|
| warm checked mix (55 s), queries a second | 7.6, 9.7, 8.2 | **80, 89, 79** | **287** |
| its p99, s (`baseline`: only 431 to 547 queries) | 10.6, 9.2, 11.4 | **1.01, 1.00, 1.29** | **0.27** |
| its tasks' CPU a query, ms | 416, 337, 390 | 43, 39, 44 | 16.8 |
| its busiest worker / mean | 1.12, 1.06, 1.09 | 1.14, 1.15, 1.14 | 1.20 |
| first mix (45 s), queries a second | 4.9, 5.7, 5.9 | 45, 51, 47 | 171 |
| its p99, s (`baseline`: only 244 to 288 queries) | 17.0, 18.8, 13.9 | 3.2, 2.8, 2.5 | 0.65 |
| ten queries alone, warm, sum of medians of 5, s | 2.12, 2.03, 2.21 | 1.57, 1.18, 1.36 | 0.64 |
| ten queries alone, first run, s | 13.1, 12.8, 11.4 | 5.3, 4.4, 4.5 | 2.45 |
| CSV to ready, s | 37, 31, 29 | 59, 54, 49 | 29.4 |
| disk per replica, MiB | 347, 347, 347 | 347, 347, 347 | 347 |
| export, s | 6.8, 5.4, 5.3 | 5.7, 4.3, 4.2 | 3.2 |

Every run passed Atlas's check, 10 of 10, exported PostGIS's rows, and had 20 answers sampled. Two things
are worse than in `baseline`. The balance is. And the first load takes about 1.7 times as long, since workers
now [rehearse joins and build indexes](warm-up.md) beside it.

## Since release 0.1

Scale 0.0025, eight workers and three coordinators on 8 cores of a machine that ran nothing else, by turns with b587c5f. **The mix has become slower.**

| the mix; three runs each | 0.1 | 9e801797 |
|---|--:|--:|
| first 25 s: queries a second | 150, 136, 138 | 92, 95, 98 |
| p99, in seconds | 0.7, 1.2, 1.4 | 3.1, 2.8, 2.9 |
| next 25 s: queries a second | 244, 240, 241 | 161, 188, 189 |
| p99 | 0.32, 0.31, 0.32 | 0.49, 0.42, 0.41 |

What [the fixes since 2ac506ec](bugs) cost the same mix, measured likewise, by turns: no more than the runs differ. Atlas's ten answers were right each time.

| the mix; three runs each | 2ac506ec | 2eb000f9 |
|---|--:|--:|
| first 25 s: queries a second | 91, 89, 88 | 85, 100, 81 |
| p99, in seconds | 3.1, 3.2, 3.5 | 3.3, 3.1, 3.0 |
| next 25 s: queries a second | 158, 132, 178 | 168, 148, 145 |
| p99 | 0.55, 0.61, 0.45 | 0.47, 0.58, 0.55 |

After more fixes, two further comparisons by turns, each on a fresh machine. The ten answers were right in all twelve runs.

| the mix; three runs each | 2ac506ec | 16056ed9 | 0.1 | 16056ed9 |
|---|--:|--:|--:|--:|
| load, in seconds | 37, 34, 32 | 32, 33, 31 | 31, 27, 26 | 30, 32, 32 |
| first 25 s: queries a second | 102, 96, 111 | 103, 100, 121 | 139, 131, 133 | 111, 101, 109 |
| p99, in seconds | 2.6, 2.9, 1.2 | 1.2, 3.1, 1.1 | 1.0, 1.2, 1.1 | 1.2, 3.2, 1.5 |
| next 25 s: queries a second | 185, 187, 196 | 206, 190, 228 | 261, 234, 229 | 211, 199, 197 |
| p99 | 0.42, 0.42, 0.37 | 0.36, 0.42, 0.34 | 0.30, 0.31, 0.33 | 0.36, 0.39, 0.37 |

After more fixes, 83239fd2 was run by turns with 2ac506ec in the same way. Only the next 25 s were kept: 209, 184 and 176 queries a second against 209, 205 and 179,
with a p99 of 0.36, 0.43 and 0.45 s against 0.36, 0.37 and 0.52. A whole run, with its load, took 102 to 107 s against 97 to 114. Three runs do not tell a cost of a few percent from chance.

The last two comparisons, made in the same way. The ten answers were right in all twelve runs. In the last four runs beside 0.1, the machine's cores waited for their host for 10 to 31 s, and in all others for 0.2 s at most.

| the mix; three runs each | 2ac506ec | 9072ce14 | 0.1 | 66c424be |
|---|--:|--:|--:|--:|
| load, in seconds | 36, 30, 32 | 32, 32, 32 | 34, 39, 46 | 32, 60, 54 |
| first 25 s: queries a second | 120, 110, 105 | 109, 102, 95 | 134, 71, 66 | 109, 51, 54 |
| p99, in seconds | 1.0, 1.1, 1.6 | 1.1, 1.5, 3.4 | 1.3, 2.1, 1.9 | 1.8, 5.4, 5.0 |
| next 25 s: queries a second | 221, 212, 198 | 223, 213, 194 | 216, 123, 94 | 178, 84, 91 |
| p99 | 0.34, 0.37, 0.38 | 0.36, 0.35, 0.38 | 0.36, 0.72, 0.96 | 0.42, 1.00, 0.90 |

Another comparison with 0.1, of f5868875, decides nothing: the machine's speed changed fourfold during it. Its pairs had 182 against 175, 232 against 50,
and 58 against 48 queries a second in the next 25 s. In the first pair, Fieldwork's first runs took 4.1 times less of all processes' CPU in the geometric
mean, and 19 s against 108 in all; `buffered_reserves`, `dissolve_by_year` and `richness_by_parcel` took more CPU than before. Every answer was 0.1's.

`./geoquilt bench questions` asks Fieldwork, 21 relatives or random questions, and prints what each cost.

## One worker with more rows

An earlier release was also timed beyond a production share. On a busy Xeon, a worker answered 275 to 300 queries a second with 10 million sightings, and 112 to 130 with 40 million (`--scale 0.01`). With a heap of 512 MiB in place of 1.5 GiB, the latter fell to 36 to 39.
