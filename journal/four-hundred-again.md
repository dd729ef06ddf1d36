# 400 machines again: Fieldwork is answered, and the mix collapses

Commit 7b11599e ("Let a COPY take turns, and be stopped, between its reads and within a batch"), Atlas at scale 1, seed 5. 400 workers of one core
and 4 GiB, three coordinators of 4 cores, one gateway of 8, and 16 loading machines of 8. Each figure is one run, and machines differ twofold.
The load took 506 s (425 for 0.1, on other machines). It was not audited.

## Seven half-connected machines

Seven workers' tunnels were silent towards many peers (111 of 400 for the one that I probed), while the gateway reached them all. Each query found that out again,
by timeouts of 5 s: 23,452 retries for `buffered_reserves`, and 3,787 for `dbscan`, whose busiest worker worked 3.5 s of the 83.
I destroyed the seven as `gaps_between_visits` ended, which cost the next question 27 s. No query failed, and no other node died.
Their tiles were rebuilt during `parcel_share_protected`. So all that follows is on 393 workers, and after a move.

## Fieldwork

In the order asked. *Again* is minutes later, on sound links. The counters are the first run's, in MiB at the busiest node; those of 50 machines are from 19291cfb, cold.

| question | s on 50 | on 400 | again | network, 50 | 400 | memory, 50 | 400 | CPU s, all | busiest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| buffered_reserves | 10.4 | 42.4 | 16.1 | 6.3 | 75 | 38 | 50 | 2,221 | 9.9 |
| circle_in_metres | 0.15 | 1.1 | 0.1 | 0 | 0 | 0.1 | 0.1 | 0.1 | 0.03 |
| dbscan | 8.2 | 83.1 | 9.7 | 65 | 217 | 269 | 388 | 855 | 3.5 |
| dissolve_by_year | 13.2 | 25.6 | 11.9 | 75 | 70 | 123 | 131 | 1,038 | 4.9 |
| encounters | 1.0 | 5.4 | 4.8 | 0.6 | 14 | 3.5 | 35 | 139 | 3.6 |
| gaps_between_visits | 21.8 | 51.5 | 55.6 | 305 | 621 | 506 | 528 | 4,353 | 22.9 |
| latest_by_species | 1.1 | 27.5 | 1.8 | 8.8 | 73 | 13 | 104 | 131 | 0.6 |
| median_flock | 3.4 | 5.4 | 8.7 | 1.4 | 12 | 1.7 | 11 | 685 | 3.5 |
| metres_from_reserves | 3.6 | 8.8 | 3.1 | 0.18 | 2.1 | 0.16 | 1.8 | 435 | 1.9 |
| metres_from_rivers | 0.5 | 1.4 | 0.5 | 0.17 | 1.9 | 0.02 | 0.12 | 19 | 0.1 |
| nearest_in_metres | 1.0 | 2.9 | 1.6 | 0.42 | 2.3 | 1.0 | 4.5 | 126 | 0.5 |
| nearest_to_a_point | 0.07 | 0.08 | 0.1 | 0 | 0 | 0 | 0 | 0.03 | 0.01 |
| parcel_share_protected | 9.3 | **146.3** | | 5.4 | **5,875** | 0.03 | 0.37 | 1,189 | 36.1 |
| projected_grid | 5.9 | 8.4 | | 3.2 | 7.4 | 8.2 | 27 | 1,134 | 5.5 |
| range_by_species | 4.6 | 7.2 | | 29 | 38 | 34 | 46 | 901 | 5.1 |
| richness_by_parcel | 11.2 | 19.9 | | 47 | 54 | 510 | 529 | 1,923 | 10.1 |
| save_a_join | 81.5 | 98.5 | | 0.22 | 4.1 | 48 | 48 | 2,422 | 11.7 |

**The law holds for five questions**, if both counters may grow 1.5 times: the two that ask one place, `dissolve_by_year`, `range_by_species` and
`richness_by_parcel`. The second runs' bytes were no smaller for `dbscan` and `latest_by_species`, and 53 MiB for `buffered_reserves`. Peak memory was never over 529 MiB.

**`parcel_share_protected`** exchanged 51 GB. Its cause was not established. My guess is that workers fetched whole giants from their homes,
as `StoredGiant` does after 256 windows beyond its own fragments, or when a clip cannot be used: the coast is 16 MB, and 393 times that is about what the busiest node moved.

## The answers

No wrong one was found.

- **Again.** The first twelve gave the same digests. A worker was killed during `gaps_between_visits`, and started 20 s later.
- **In a second way.** Twelve gave the same digests when spelled otherwise: stored buffers, a histogram for the median, hulls of hulls, mirrored points for DBSCAN.
  A grouping without a window gave the means of `gaps_between_visits`. Three such spellings got no answer, beside other questions:
  computed points within metres of rivers, and `ST_Distance` in metres after a planar join, ran past 60 s; a union of unions by year failed with 53200, needing 916 MiB.
  `parcel_share_protected` was checked on windows only.
- **Against PostGIS**, on three windows with 658,000 exported sightings; burns and reserves were generated anew. Of 45 answers 42 were identical,
  and the three of `buffered_reserves` within 0.05%. Two of the 42 differed at first because I had clipped the coast for PostGIS, which changes its long southern edge as a geodesic.
  The two questions about one place agreed in full.

## The mix

It ran after all that, 40 analysts for 60 s, twice. Release 0.1 answered 67 queries a second, with a p99 of 1.9 s, on a cluster whose tiles had not moved.

| | queries a second | p99 | `viewport` p99 | median `reburns` | median `exposed_parcels` | CPU a query | busiest | slowest load |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| first | 4.5 | 72 s | 1.2 s | 49 s | 24 s | 15.2 s | 1.57 | 11.3 s |
| second | 4.0 | 108 s | 2.2 s | 76 s | 22 s | 16.1 s | 1.56 | 8.9 s |

None of 899 queries failed, and 20 sampled answers were the same when asked again. The time goes to remote probes:

| `reburns` alone, the second time | tasks | exchanged | seconds |
|---|--:|--:|--:|
| as it stood | 210,290 | 459 MB | 7.3 |
| without the giants, which were my first guess | 211,758 | 471 MB | 7.0 |
| after `system.rebalance()`, which took 26 s | | | over 20 |
| then on fresh copies of `burns`, and of `reserves` without giants | 18,888 | 35 MB | 1.2 |

So it depends on how the rows are stored. A move that copies leaves a part in several segments, which nothing merges, and probes seem to be sent for each; one worker had 305 segment files.
Besides, the controller weighed the tiles anew eight times in eleven minutes, at first by the work of single Fieldwork questions. The readers then lay in 12,861 runs along the curve, 33 a worker.
The two effects were not separated, and **merging may not be enough**: a third mix, just after `parcels`, `burns` and `reserves` had been replaced by fresh copies and
a copy of `sightings` had been stopped at 150 s, had not ended after 105 s. Its longest `reburns` had 28,530 retries.

**Not run**, for lack of time: the mix before any move, the mix beside Fieldwork, the 21 other questions, and faults at peak.
