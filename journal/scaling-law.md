# Halos with boxes first, and counters that do not depend on chance

**Problem.** `ScalingLawTest` failed in CI: `random_37` needed 5 MiB on 8 workers and 25 on 32, or 3.24 times its bound where 3 were allowed. Before that it had failed on two other questions,
and [a limit had been raised](changed-tests.md#two-questions-of-the-scaling-law). Three more questions sent 4 to 13 times the bytes that they had sent at ea273109.

## Why the counters varied

Each question was asked four times on held clusters, and every pull and every placement was logged.

| cause | how it showed | mend |
|---|---|---|
| Rims are copied in the background, after two misses | `random_8` sent 14,134, 12,468, 149 and 91 KiB in four runs in a row. Each question prunes other tiles and so has other borders, so its first run found anything from none to all of its rim | `geoquilt.use_rims = off` |
| Even shares held only for the gateway's tasks. A task's own calls went to the mirror that looked best, and a mirror that was silent for 200 ms lost its share | The busiest node's bytes differed between equal runs | `RoutingOptions` go with every task. With even shares a task is sent again only after a failure, or 3 s of silence |
| The balancer looked between the loads, and again after `save_a_join` | Two runs made 943 and 949 tiles, and one moved them for 24 s amid the questions | The test places the tiles once from a sample, as a bulk load does, and keeps the reservation |
| Groups of mirrors kept the order in which workers had joined the empty cluster | With equal tiles, `burned_area_of_reserves` had 1.83 and 2.37 | The first rows are placed in fresh groups |

The first cause also explains the three questions that seemed to have regressed. All three are searches for the nearest burns. The 1.1, 0.6 and 0.9 MB of ea273109 lie between their cold bytes (12, 4.7 and 7.5 MB) and their warm ones (0.1).
That release was not run again, so why it had left more of their rims behind is not known.

## Why memory grew

Burns lie in clusters of 50,000 to a square degree. Among 8 workers no border cuts one, and among 32 some do. A halo had every shape beyond such a border whole, at 16 kB each with its copies and index.
A warm rim saved the call but no memory, since its rows were decoded and indexed again in every query.

| change | what it does |
|---|---|
| **Boxes first** (`AbsentShapes`) | Where one match or the few nearest are wanted, a shape of 256 bytes or more comes as its box. A semi-join first searches what is at hand, and fetches only the shapes near probes that are still open. A nearest search fetches only those on a final shortlist |
| **A shape measures its likely nearest** (`Shortlist.narrowToShape`) | The bound was the distance from the probe's centre plus its radius, so a burn that touched three parcels asked for six times its own box. It now measures m candidates, and asks only for that far around its box |
| **A rim is searched where it lies** | The join reads one view of its segments and its rim, as joins by intersection do. `RimScope` is deleted |
| **Remote probes name giants** (`NamedGiants`) | A parcel on a border got every river that it touched back whole, 74 MB in all for `parcel_share_protected`. An overlay now takes the fragments near it, also of a giant that is in no segment here |

KiB through the busiest node, and of memory, on 32 workers without rims. The first two changes were measured only together; `far_from_any_burn` and `random_23` have points as probes and so show the first alone, and `random_37` has small shapes as its side and shows the second.

| | before | after |
|---|--:|--:|
| `far_from_any_burn` | 5,416; 37,914 | 350; 1,705 |
| `random_23`, the nearest burn of points | 4,674; 16,422 | 729; 2,526 |
| `random_31`, the nearest burns of reserves | 7,478; 35,942 | 508; 2,306 |
| `random_37`, the nearest parcels of burns | 2,321; 18,794 | 328; 1,943 |
| `random_8`, the nearest burns of burns | 11,688; 65,022 | 3,110; 19,258 |
| `parcel_share_protected`, on another layout | 14,522; 3,565 | 173; 76 |

The price is one more call for each batch that needs absent shapes, until the rim has been copied. A join that wants all its pairs still gets whole shapes at once.

**Options that were not built.** Sending the points to the shapes when a halo is heavy needs its size beforehand, and gains nothing from rims. Keeping pulled shapes encoded would save only the factor of seven between bytes and heap.

**Wrong guess.** I took the coarse cells of a rim for the cause. But the 1,566 burns of the largest pull lay in 0.03 square degrees.

## The shares

Each question's greater counter as a share of its bound, for those over 1.2 in any run and one more. Runs 1 and 2 had the balancer's layouts, 3 and 4 had equal tiles in other groups, and 5 and 6 have the test's layout.
Giants were named from run 5 on. The machine's load was 50 to 80 in the first four, and 90 to 250 on 32 cores in the last two.

| | 1 | 2 | 3 | 4 | 5 | 6 | limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| `dbscan` | 2.96 | 2.97 | 2.96 | 2.96 | 2.96 | 2.96 | 4.5 |
| `dissolve_by_year` | 0.82 | 1.46 | 0.96 | 1.02 | 1.15 | 1.15 | 2.5 |
| `parcel_share_protected` | 1.51 | 2.02 | 2.01 | 2.10 | 0.48 | 0.48 | 1 |
| `far_from_any_burn` | 0.66 | 0.86 | 0.45 | 0.47 | 0.47 | 0.47 | 1.5 |
| `latest_in_each_parcel` | 1.87 | 1.91 | 1.83 | 1.84 | 1.84 | 1.84 | 3 |
| `burned_area_of_reserves` | 1.49 | 1.30 | 1.83 | 2.37 | 1.77 | 1.77 | 3.5 |
| `random_8` | 1.92 | 2.25 | 1.06 | 1.39 | 1.39 | 1.39 | 3.5 |
| `random_10` | 1.38 | 1.37 | 1.27 | 1.32 | 1.25 | 1.25 | 2 |
| `random_16` | 2.39 | 0.96 | 1.16 | 1.27 | 1.16 | 1.16 | 3.5 |
| `random_18` | 2.02 | 0.58 | 1.02 | 0.99 | 0.98 | 0.99 | 3 |
| `random_23` | 0.93 | 1.36 | 1.08 | 1.04 | 1.08 | 1.22 | 2 |
| `random_31` | 1.43 | 1.03 | 0.59 | 0.56 | 0.59 | 0.60 | 2.5 |
| `random_33` | 1.01 | 1.35 | 0.88 | 0.88 | 0.88 | 0.88 | 2 |
| `random_34` | 1.00 | 1.26 | 0.59 | 0.59 | 0.59 | 0.59 | 2 |
| `random_37` | 0.65 | 0.74 | 0.95 | 1.24 | 1.24 | 1.24 | 2 |
| `random_38` | 2.09 | 2.19 | 1.87 | 1.87 | 1.69 | 1.69 | 3.5 |

**What is left.** A burn in a cluster ties at distance 0 with every burn that it overlaps, so `random_8` needs them all. `random_16` and `random_18` pull small parcels along a scattered worker's border.
`random_38` shuffles whole reserves where one point of each is wanted. `dbscan` peaks where its labels are joined back to its rows; the cause was not sought.
`latest_in_each_parcel` sorted and gathered rows that are only counted. Since `UnneededSorts` it has 0.73 in one run, and its limit is 1.5.
