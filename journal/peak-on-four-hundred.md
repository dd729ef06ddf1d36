# Peak on 400 machines, on a new seed

**Problem.** [The last runs](four-hundred-machines.md) missed every target for speed, were mended with their seed in view, and had no answer checked independently.
One machine cannot hold 400 production shares, and the hot regions and the cost of an epoch did not show on 60. So one more run, on seed 91207, which nobody has looked at, asks these questions.

1. Are sampled answers of all ten kinds right at full size, under Peak and under faults? Is every write there exactly once, also at the full rate?
2. Does the bulk load still finish within 15 minutes, and how long is the cluster cold after it?
3. Do 40 analysts get 400 queries a second, with a p99 of 0.3 s and 0.05 s for `viewport`? Was the last p99 of `viewport`, 0.51 s, the client's doing?
4. How many tasks does each kind of query make, and how far is the busiest worker from the mean?
5. What fraction of Peak does the cluster carry, also when a server is destroyed and repaired, the leader is lost, or a zone is cut off?
6. Is each question of Fieldwork answered within 90 s, and half of them within 9?
7. Does the throughput hold with 400 analysts?
8. Does a late load take 3 s, and a load of the feed 0.25 s, when nothing else runs?

## The run

It ran 9be05a24 on [the same kinds of machines](four-hundred-machines.md#the-runs), for 35 minutes and 340 core-hours. Each figure is one run. Every node was profiled, the workers 25 times a second.
The last run had another seed and other machines, so its figures are context, and do not measure any change.

## The misses

| | target | last run | this run | what limits it |
|---|--:|--:|--:|---|
| Peak for a minute: queries and loads a second | 200; 200 | | 76; 174 | the busy workers. One had no idle time, while the median worker's tasks used a quarter of its core. 59% of the queries and 4% of the loads were unanswered 5 s after the end |
| its p99s of corrections and late loads | 1; 3 s | | 2.1; 18 | probably the same |
| a quarter of Peak for 20 s: p99s of `viewport`, the feed and the one late load | 0.1; 0.25; 3 s | | 0.33; 0.60; 5.5 | the feed's median was 0.23 s, about what it is alone. 97% of the windows were on time |
| 40 analysts, third minute: queries a second | 400 | 53 | 176 | waiting, whose cause was not found. The median query took 0.15 s, the second busiest worker was, in one sample, idle a third of the time, and the gateways over half |
| their p99 | 0.3 s | 3.5 | 1.5 | `species_records`, at 3.5 s, which returns many rows. The other wide kinds had 0.55 to 0.91 s |
| p99 of `viewport` | 0.05 s | 0.51 | 0.29 | [see below](#was-it-the-client) |
| busiest worker over the mean | 1.15 | 4.1 | 1.8 | much the same workers led in each minute, and tiles are not moved by measured work |
| first minute: queries a second; p99 | Peak allows 2 s | 19; 26 s | 69; 6.2 s | not profiled. A query cost 1,367 ms of the workers' CPU, against 826 when warm. The second minute had 158 and 1.6 s |
| 400 analysts for 20 s: queries a second; p99 | 90% of the best | 43; 20 s | 123; 6.6 s | it is 70%. The busiest worker had 2.45 times the mean. This came straight after Fieldwork, which may have emptied caches |
| tasks for each worker that a query uses | 1.1 | up to 4.2 | up to 2.4 | `burned_reserves` has 2.4 and `near_fires` 1.4, and the other eight meet it. A late load of burns had just ended |
| the slowest late load in the warm mix | 3 s | 8.5 | 7.1 | one gateway handles all 4 million rows. The time includes generating them |
| the feed alone at 200 loads a second: p50; p99 | p99 0.25 s | 0.24; 1.0 | 0.20; 1.4 | not profiled. A worker had been destroyed about 40 s before it began. 73% of the loads were on time |

The first minute is flattered: the client needed up to 40 s to touch its heap, and the cluster had that time to warm up.

Under Peak the busy worker's core went to tasks (60%), other processes such as the tunnels (12%), compiling (8%) and its host (7%), in one sample of 10 s.
Over the minute, its profile had 19% in the JVM's own pauses, against 1% in the mix. In the mix, a fifth of it was `SubjoinSide` finding matches that it had not cached, and 18% the group join. No method had over 4%.

## What held

- The bulk load took 314 s, against 15 minutes: 53 s to sample and place, 200 s to write, and 61 s to merge. No worker had over 1.03 times its zone's mean weight.
- No request ended in an error. None of 25,723 writes was lost, doubled, torn or unseen, and 12,786 of them were made under the full Peak.
- Three answers given under the full Peak equal the independent reference's: a `viewport`, an `unprotected`, and a `species_records` of 163,200 rows. Each check took 101 to 105 s on 8 cores.
  So does a `reburns`, checked afterwards in 154 s on two cores, without the pass over the sightings, which it does not read.
  One saved answer of each of the other six kinds was checked later too, in 6.5 minutes on 32 cores, and was right. The remaining six samples were not checked.
- At a quarter of Peak every request was answered. The wide queries' p99 was 0.97 s and the corrections' 0.68 s, both against 1 s. No rate between that and the full one was tried.
- Fieldwork met its target for the first time: all 17 questions within 90 s, and 10 within 9.

| question | seconds | question | seconds | question | seconds |
|---|--:|---|--:|---|--:|
| `buffered_reserves` | 22 | `latest_by_species` | 2.5 | `parcel_share_protected` | 14 |
| `circle_in_metres` | 0.05 | `median_flock` | 3.8 | `projected_grid` | 8.9 |
| `dbscan` | 16 | `metres_from_reserves` | 4.0 | `range_by_species` | 7.8 |
| `dissolve_by_year` | 16 | `metres_from_rivers` | 0.63 | `richness_by_parcel` | 15 |
| `encounters` | 3.6 | `nearest_in_metres` | 2.0 | `save_a_join` | 66 |
| `gaps_between_visits` | 64 | `nearest_to_a_point` | 0.08 | | |

## Each kind of query

The first three columns are medians of five runs alone, under `EXPLAIN ANALYZE`. The others are from the third minute of the mix.

| | ms alone | workers | tasks | workers' CPU, ms | gateway's CPU, ms | p99, s |
|---|--:|--:|--:|--:|--:|--:|
| `viewport` | 27 | 1 | 1 | 3 | 2 | 0.29 |
| `burned_reserves` | 207 | 336 | 813 | 563 | 11 | 0.55 |
| `species_records` | 67 | 138 | 139 | 241 | 29 | 3.5 |
| `recolonisation` | 99 | 213 | 213 | 1,559 | 19 | 0.81 |
| `unprotected` | 95 | 399 | 399 | 2,075 | 10 | 0.69 |
| `near_fires` | 93 | 243 | 333 | 1,098 | 8 | 0.62 |
| `exposed_parcels` | 130 | 398 | 402 | 3,568 | 8 | 0.68 |
| `reburns` | 161 | 346 | 349 | 3,076 | 8 | 0.91 |
| `waterside` | 36 | 138 | 138 | 175 | 6 | 0.56 |
| `land_use` | 85 | 139 | 139 | 229 | 6 | 0.58 |

## Was it the client?

It was not only the client's collector, as I had guessed. With ZGC and a heap touched beforehand, the pauses came to under 0.01 s a minute, and `viewport` still had a p99 of 0.29 s.
But most of its wait lies outside the query: a gateway counted a mean of 11 ms, and the client a median of 41. All answers go through the tunnel of one client machine, which counted 400 to 470 MB a second coming in.
That may also be what the 40 analysts wait for. The next run should spread them over several machines.

## Not run

The run was driven too slowly, and the cluster stood idle for about eleven of its 35 minutes. So **Peak was not run through a repair, the loss of the leader or the loss of a zone**;
[the last figures for those](four-hundred-machines.md#faults) are from before epochs overlapped. Nor were Peak for ten minutes and a late load alone.
Next time, the faults should be planned and the checks started without waiting for anyone to read the earlier results.
