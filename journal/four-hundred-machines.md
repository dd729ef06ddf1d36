# The redesign on 400 machines

**Problem.** Storage, placement, the calls between nodes and the commit had been redesigned, and none of it had run on more than 32 workers.
One machine of 32 cores cannot hold 400 production shares, so only a cluster of that size can answer these questions.

1. Does a bulk load of 4 billion rows onto 133 groups of mirrors finish within 15 minutes, evenly, and with every tile in three zones?
2. Do 40 analysts get 400 queries a second, with a p99 of 0.3 s and 0.05 s for `viewport`? How long is the cluster cold? Is the limit at the workers or the gateways?
3. What does each kind of query cost in CPU, tasks and bytes at 133 regions, and how even is it?
4. Does the throughput hold with 400 analysts?
5. Does a late load of 4 million rows, which reaches every worker, take 3 s? Does one committer carry 200 small loads a second to 400 workers?
6. How much of Peak does the cluster carry, also when a server is destroyed and repaired, the leader is lost, or a zone is cut off?
7. What grows with the cluster in the catalog, the membership and the controller?
8. Is each question of Fieldwork answered within 90 s, and half of them within 9?

The first run was held back by one hot region, and by commits that read all members again. Neither shows below a few hundred workers, and both hid the rest.
So a second run asks questions 2 to 6 again, on the same rows, after the mends.

## The runs

The first ran 02ea900f and the second 74679f20, on Atlas at scale 1 with seed 90121. There were 400 workers of one core and 4 GiB in three zones, a coordinator of 4 cores in each zone,
four gateways of 8 cores outside the zones, and 16 loading machines of 8. The machines are shared and differ twofold, and their traffic goes through tunnels that use their cores.
In the second run the host took 2.5 to 3.5 cores from one gateway. Each figure is one run, and the two runs had other machines. The mends were made with this seed in view.

## The misses

| | target | first run | second run | what limits the second |
|---|--:|--:|--:|---|
| 40 analysts, warm: queries a second | 400 | 24 | 53 | about six regions in which a city lies under many burns and a reserve |
| their p99 | 0.3 s | 8.2 | 3.5 | the queues of those regions |
| p99 of `viewport` | 0.05 s | 0.12 | 0.51 | not established. The server's mean was 0.02 s, and the client's collector paused it for a tenth of the time |
| busiest worker over the mean | 1.15 | 6.1 | 4.1 | the same regions. 89% of one such worker's profile was joining and grouping single pairs |
| first minute: queries a second; p99 | Peak allows 2 s | 15; 13 s | 19; 26 s | on one worker, compiling took 30% and indexing after late loads 18%. Why `reburns` took up to 50 s was not found |
| 400 analysts: queries a second; p99 | 90% of the best | 29; 23 s | 43; 20 s | the same regions. The 25 s of traffic are divided by a time that includes the last answers |
| tasks for each worker that a query uses | 1.1 | up to 2.6 | up to 4.2 | remote probes of `reburns`, `exposed_parcels`, `burned_reserves` and `near_fires`. The other six meet it |
| a late load of 4 million rows: alone; in the mix | 3 s | 6.3; 10.3 | 5.3; 8.5 | one gateway parses, sorts, encodes and sends all rows. The time includes generating them |
| the feed alone: loads a second; p50; p99 | 200; 0.25 s | 188; 0.79; 3.5 | 197; 0.24; 1.0 | an epoch reaches all 400 workers and takes 108 ms, and a load waits for the one before its own |
| Peak, 20 s: queries and loads answered by 5 s after the end | all | not run | 27% and 53% | the hot regions; beside the queries an epoch took 240 ms |
| Fieldwork within 90 s | 17 | 16 | 15 | see [below](#fieldwork) |

cab2c210 answered 42 queries a second, with a p99 of 2.9 s. That was on seed 80117, whose cities lie under far fewer shapes ([counts](dense-areas.md#how-small-the-pieces-should-be)), so the figures do not compare.
Nor would even work reach the target. A query costs each worker 3.1 ms of tasks (4.9 in the first run), which bounds 400 cores to 330 queries a second before any call is paid for.

## What held

- The bulk load took 350 s and 328 s, against 15 minutes. In the second, sampling and placing took 56 s, writing 208 s, and merging and warming up 64 s. No worker had over 1.04 times its zone's mean weight.
  Every tile had three replicas, and no query failed while a zone was cut off.
- The digests of Atlas's ten whole answers were the same in both runs, on different layouts and builds. No query of the mix or of Peak failed.
- No write was lost, doubled, torn or unseen, of 17,162 in the first run and 15,719 in the second's feed and faults.
- Nine of Fieldwork's questions took under 9 s in the first run, and ten in the second.

**No answer was checked against an independent reference.** Peak's had not finished eight samples after 19 minutes on 8 cores, and was stopped.
It prints its verdict on the writes at the same time, so those of the 20 s at full rate have none.

## Each kind of query alone

These are medians of five under `EXPLAIN ANALYZE`, and means for the CPU. Each cell has the first run, then the second.

| | ms | workers | tasks | exchanged, KB | workers' CPU, ms | busiest, ms | gateway, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| `viewport` | 31, 22 | 1, 1 | 1, 1 | 0.5, 0.5 | 3, 4 | 3, 4 | 5, 2 |
| `burned_reserves` | 234, 146 | 399, 248 | 556, 448 | 572, 575 | 1,637, 1,086 | 26, 16 | 34, 15 |
| `species_records` | 252, 93 | 400, 151 | 404, 151 | 172, 128 | 726, 522 | 29, 25 | 87, 58 |
| `recolonisation` | 313, 198 | 400, 157 | 400, 157 | 4,323, 2,040 | 2,907, 2,360 | 248, 121 | 49, 23 |
| `unprotected` | 381, 66 | 400, 400 | 400, 400 | 3,941, 549 | 9,831, 3,168 | 48, 17 | 189, 17 |
| `near_fires` | 140, 81 | 399, 236 | 515, 348 | 1,439, 2,120 | 1,972, 1,524 | 36, 21 | 22, 9 |
| `exposed_parcels` | 639, 187 | 400, 303 | 777, 905 | 967, 2,105 | 6,083, 5,731 | 325, 75 | 34, 17 |
| `reburns` | 299, 232 | 399, 346 | 1,044, 1,445 | 1,631, 1,392 | 7,236, 5,772 | 95, 66 | 35, 16 |
| `waterside` | 81, 38 | 400, 139 | 400, 139 | 260, 208 | 759, 364 | 10, 6 | 20, 6 |
| `land_use` | 317, 46 | 399, 145 | 400, 145 | 284, 217 | 1,366, 527 | 146, 25 | 27, 7 |

## Faults

Peak ran for six minutes with 20 loads and 2 corrections a second, and 10 queries in the first run and 20 in the second. Each cell has the p99 in seconds of the first run, then of the second.
A fault allows 0.2, 2, 0.5, 2 and 6 s, and no wait over 5 s. **No minute met all of that.** In the first run 62 requests were unanswered at the end, and in the second none.

| minute | `viewport` | other queries | feed | corrections | late loads |
|---|--:|--:|--:|--:|--:|
| 1: no fault | 4.7, 0.56 | 20, 31 | 149, 0.97 | 163, 1.0 | 7.7, 37 |
| 2: a worker is destroyed | 4.1, 0.78 | 16, 12 | 1.5, 1.1 | 7.7, 1.2 | 7.3, 22 |
| 3: its repair begins | 4.2, 0.19 | 15, 2.4 | 29, 0.73 | 54, 0.63 | 49, 4.0 |
| 4: tiles move | 8.0, 0.48 | 24, 4.8 | 49, 0.95 | 123, 0.95 | 156, 5.8 |
| 5: the controller is killed | 13, 0.77 | 22, 3.2 | 53, 1.1 | unanswered, 1.2 | unanswered, 4.5 |
| 6: a zone is cut off | 17, 0.31 | unanswered, 5.8 | unanswered, 3.7 | unanswered, 3.8 | unanswered, 4.1 |

The second run's first two minutes are probably the client's fault. It had been given ZGC, and its threads were busy while it touched 20 GiB of new heap; at the gateways only `species_records`, which returns many rows, took over 10 s.
A new controller took over 11 s after the kill. The cut stopped all commits for 8.5 s in the first run and 5.4 s in the second. The zone had no gateway.

## Fieldwork

It ran after the faults, on 399 workers. These are seconds, in the first run and then in the second.

| question | | question | | question | |
|---|--:|---|--:|---|--:|
| `buffered_reserves` | 13, 22 | `latest_by_species` | 2.1, 1.6 | `parcel_share_protected` | 64, **over 90** |
| `circle_in_metres` | 0.05, 0.08 | `median_flock` | 5.9, 3.5 | `projected_grid` | 13, 7.0 |
| `dbscan` | 11, 13 | `metres_from_reserves` | 3.4, 7.9 | `range_by_species` | 8.6, 6.0 |
| `dissolve_by_year` | 15, 16 | `metres_from_rivers` | 0.62, 0.58 | `richness_by_parcel` | 14, 13 |
| `encounters` | 6.7, 3.6 | `nearest_in_metres` | 1.6, 1.6 | `save_a_join` | **over 90** twice |
| `gaps_between_visits` | 60, 56 | `nearest_to_a_point` | 0.08, 0.09 | | |

In the first run one worker spent 45 s on `parcel_share_protected`, and the mean worker 2.4. In the second, an ordinary worker was done after 10 s; the stragglers were not profiled,
and dealing out the cities may have made them worse. The query of `save_a_join` took 18 s in the second run. The controller then moved tiles for its rows until the 37th second, and storing the rows took the rest.

## What was mended between the runs

| found | how it showed | mend, and its own gain |
|---|---|---|
| One region was all city | Three mirrors were saturated, and the median worker's tasks used 12% of its core | [Dense areas are dealt out](dense-areas.md). On 60 machines, 158 queries a second became 231 |
| A commit that lost its race read 400 members again, with 800 round trips, under the lock that queries need | It then lost the next race too. Shares of the bulk load waited for over a minute, and loads of the feed for 150 s | They are read in four requests. With only that change on restarted gateways, the feed's p99 went from 149 s to 1.3, and that of queries from 20 s to 4.6 |
| The controller wrote new weights for all 39,262 tiles, since two samples differed by 10.05% in single tiles and the limit was 10% | Every node read the layout again, and a lone window waited 3.3 s | Weights are compared in runs of eight tiles, and a layout is read eight chunks at a time. In the same step of the second run the slowest window took 0.07 s |
| The repairer asked all workers for their inventories four times a second under a feed | Its thread took 17% of a core, and the controller's process 68% | It rests 5 ms for each worker beyond 32. That made 6% and 41%. A replica that missed a load now waits up to 2 s longer |
| A gateway stopped telling workers of a silent peer once the catalog listed it as down | With a zone cut off, workers met each peer there by a timeout | It goes on naming them. This was not measured by itself |
| A correction that missed its epoch searched all 4 billion row ids for conflicts | That took 43 to 60% of the workers' CPU for three minutes | The search reads only the row's tiles |

The second run also had whole regions as tasks, distinct ids counted where they lie, larger rims, a cheaper epoch and a warm-up after the load. Their gains were not told apart here.

**Left as it is.** Each starting worker reads all members twice, in a few requests; 400 workers had joined and had tiles 9 s after their start. A worker that probes still reads the whole layout after each move.

**Wrong guesses.** I expected the gateways or the catalog to give way first. In the second run a gateway used about one core of its eight. And I expected dealing to bring the busiest worker near twice the mean.
It thins a hot area only fourfold, since the pieces are still weighed as ordinary city, and the other workers had meanwhile become faster.

**Not run.** Peak for ten minutes, a milder seed, `bench audit`, a zone that has gateways, and 1,000 workers on one machine.

**What to try next.** Aggregate a star's pairs without multiplying them out, when a filter compares a point with a shape. Split and move shards by their measured CPU, which the gateways now learn.
Find out why joins of shapes still ask their neighbours three times a task.
