# Regions are equal in rows and in overlapping shapes

**Problem.** On 400 machines one group of mirrors was last in three quarters of the slow queries, for ten minutes. Its tasks took two to four times the usual CPU, and four moves did not cool it.

## How the cause was found

**It was not the feed.** Each load that lies "in one place" has a place of its own.

The weights gave burns, which are 2 million of 4 billion rows, a few percent of the work. But workers keep totals of their points, and join shapes afresh. By the timeline of the second run on 96 machines, the kinds that read burns take three fifths of the tasks' CPU.
Burns lie in 800 heaps, so a region has six of them on average, and the fullest of 133 has twelve.

A model counts what each region holds: the rows of each table, and their pairs and chains, with discs for shapes. It places a sample as the controller does, and counts other rows. Three mixes weigh those counts.
*Points* gives rows three quarters of the work, *middle* a half, and *burns* gives four fifths to burns and their pairs. **The weights of the mixes are guesses, and no cluster has timed this placement yet.**

## The options

These are 96 workers at scale 0.24, with seeds 71453, 2 and 3. Each cell is the worst of the three, as the fullest region over the mean.

| | points | pairs of burns | the mixes: points, middle, burns | cut, %: reserves; pairs of burns |
|---|--:|--:|---|---|
| as it was | 1.21 | 2.21 | 1.16, 1.52, 1.90 | 1.11; 2.0 |
| pairs are 20% of one weight | 1.43 | 1.85 | 1.18, 1.34, 1.49 | 1.20; 3.6 |
| pairs are 50% of it | 1.52 | 1.66 | 1.25, 1.35, 1.44 | 1.19; 4.9 |
| two measures, by cuts in 16 directions | 1.16 | 1.49 | 1.11, 1.32, 1.45 | 1.41; 0.9 |
| **two measures, by cuts with a step** | 1.19 | 1.41 | 1.11, 1.30, 1.44 | 1.30; 1.7 |
| 16 directions, with the model's true mix as the second measure | 1.14 | 1.54 | 1.10, 1.15, 1.23 | 1.42; 2.1 |

One weight must know what pairs cost, trades rows for them, and draws borders through the heaps. Two measures need no such knowledge, since both become even.
A line can always halve two measures at once. But tiles are squares, so a slanted line is a staircase, and one step moves twice the area for the same added length.

`Overlaps` estimates the pairs from the sampled shapes, and `EquitableSplit` tries 62 forms of each cut. It takes the one with the fewest ties cut, at a price for the pairs that it leaves uneven. The pieces of cities then go to the regions with the fewest pairs.

These are the old and the new placement. The seeds from 811 on were not used in choosing it.

| workers, seed | pairs of burns | the mixes: points; middle; burns | reserves cut, % |
|---|---|---|---|
| 96, 811 | 2.00, 1.32 | 1.13, 1.09; 1.53, 1.34; 1.79, 1.48 | 1.13, 1.14 |
| 96, 812 | 1.95, 1.55 | 1.05, 1.11; 1.37, 1.16; 1.65, 1.33 | 1.14, 1.21 |
| 96, 813 | 1.92, 1.44 | 1.13, 1.09; 1.44, 1.32; 1.65, 1.48 | 1.13, 1.33 |
| 399, 38219 (the run on 400 machines) | 2.08, 1.58 | 1.23, 1.17; 1.64, 1.43; 1.99, 1.51 | 1.24, 1.38 |
| 399, 90121 | 1.79, 1.50 | 1.24, 1.24; 1.61, **1.63**; 1.63, **1.74** | 1.27, 1.34 |
| 399, 814 | 2.13, 1.49 | 1.24, 1.19; 1.69, 1.43; 2.05, 1.52 | 1.30, 1.36 |

So it does not reach 1.25 times the mean, and one seed gains nothing. Planning for 399 workers takes 10 to 16 s of a busy machine, where it took 5 to 13.

## What it costs, and what is left

- Borders are longer. About a tenth more reserves are cut, and no more pairs of burns.
- It applies from 16 regions on. With six, it cut 0.34% of the parcels where Hilbert ranges cut 0.33, which `PlacementBenchmarkTest` forbids. That gate was chosen after seeing the test fail.
- **Chains are not weighed.** A heap or a city under one large reserve costs far more than one under none, and the fullest of 133 regions has two to six times the mean of such chains.
  With the table's id in each sampled shape, chains were tried as 30% and 50% of the second measure (791fbf97). The middle mix was then 1.40 to 1.67 on two seeds, against 1.43 and 1.63 without. The sample probably has too few parcels for that. Only measured work can find the rest.
- Only a fresh placement uses it. A repair or a growth moves whole shards by one weight, of which the pairs are a tenth, and a cluster that was loaded earlier keeps its regions.

## Why the moves did not help

The workers' logs from 400 machines show 137 takers for four moves of under 1% of the rows each. **The hot group was itself a taker in three of them.** It warmed up for 26 to 55 s, against 10 to 20 for most others, and the cutover waited for it.

| cause | change |
|---|---|
| Each plan cut its tiles from the root, and light ones merged across borders. That moved rows for nothing. | Such a plan never merges tiles that lie on different workers. |
| A plan levelled only to 1.4 times the mean where the mean was low. It was low because the hot group held up all queries. | There is no such headroom while a hot worker is overloaded. In the model a region at 2.1 times the mean now ends under 1.15, and not at 1.40. |
| A region within the error of measuring could still start a plan. | None moves at under 1.1 times the mean. |
| A warm-up or a merge worked for 25 ms beside the tasks, and then rested for a fixed time if any task was running. | `BackgroundThrottle` uses every gap between tasks, stops within 4 ms when one comes, and keeps its old share as a minimum. |

### On real workers

Fifteen workers held scale 0.003, and were offered 110 queries of Atlas's mix a second for four minutes, beside a thin feed. One group's three shared a core with three busy loops.
Each build ran once, on a machine with a load of 120. Three answers and all writes of each run were checked. The changes were not timed apart.

| | the first move began; took, s | its takers' warm-ups, s | rows moved in three moves, % | queries a second |
|---|---|---|---|--:|
| 15d33b2b | 57; 32 | 12 to 19 | 8, 4, 2 | 81 |
| 9f3db09d | 56; 30 | 6 to 12 | 10, 7, 6 | 88 |

Both builds caught up with the rate only after 80 s, and neither cleared its backlog. So **relief still takes over a minute.** That group was so slow that its fixed cost for each query was probably the limit, and no move empties a region.

On a quiet machine of 32 cores, b20f1995 ran both checks of a hot group once, and met their rates.

| queries a second | 24 clients | 400 clients | after three minutes |
|---|--:|--:|--:|
| `bench/hot-group` | 14.7 | 18.0 | 145.6 |
| the outage `hot-group`, whose first move came within its baseline | 26.8 | 72.5 | 139.5 |

The four marked tests of placement still fail. No rule here settles them; [they need incomplete groups](measured-work.md#the-marked-tests-of-placement).

**The hot group also sent more messages.** Its tasks delegated 3.5 others for `burned_reserves`, 6 for `reburns` and 8 for `exposed_parcels`, where the usual task delegated 0.1 to 0.2.
Tunnels, interrupts, its event loop and the host took 25 to 55% of its core, against about 7% elsewhere. Its profile shows giants that are looked up at its borders. Why its rims did not answer is not known.

**Copies that only serve reads were not finished.** A copied shard is an island, and so would have more of just those remote probes, and would need rollups of its own. They remain the only remedy for one hot key, and for a hot spot that wanders faster than shards move.
