# A worker within a few times of its roofline

[One path from points to totals](points-to-totals.md) has replaced the aggregation by outcome. The selection of rows remains.

## The problem

Seven queries in ten of Atlas's mix touch every worker, so what one worker spends on one query limits the whole cluster. At cab2c210 that was
12 to 15 ms. The hardware's limit is 0.2 to 0.5 ms, and loops that were fused by hand for the ten queries took 1.8 ms with no new copy of the data, and 0.8 ms with copies.

`bench/one-worker` measures it: one worker on one core, Atlas at 0.0025, checked answers. It also times twenty other joins, of which ten
(`bench/joins/held-out.sql`) are never profiled. At cab2c210 on a busy Xeon, in ms of the worker's process, with what async-profiler showed:

| query | weight | ms | where the time went |
|---|--:|--:|---|
| viewport | 30% | 9.8 | no pre-aggregation, because of the window and the `DISTINCT`: three joins make pairs (50%), then each pair is grouped (28%) |
| burned_reserves | 20% | 8.2 | classifying and adding up a million unfiltered points (58%); the subjoin tests giants again (11%) |
| species_records | 10% | 2.2 | the task itself; the summaries of 2,441 blocks are visited |
| recolonisation | 10% | 11.7 | whole groups of 128 rows make pairs, most of which the next join drops; each list is checked against a lazy bitmap |
| unprotected | 5% | 18.8 | the filter (69%), at 0.85 ns a row |
| near_fires | 5% | 5.2 | the burns' trees of arcs are built again for each query |
| exposed_parcels | 5% | 25.0 | all 149,000 parcels run the subjoin (70%), though few lie in a burn that passes |
| reburns | 5% | 17.7 | expanding the subjoin's lists (35%); giants tested again (17%) |
| waterside | 5% | 7.3 | the filter (27%) and classifying (20%) |
| land_use | 5% | 52.0 | the filter (29%); classes of one block at a time, of which 195,000 are joined and grouped (60%) |

The mix ran at 68 queries a second. A task that reads nothing costs 0.4 ms, a third of it in the network's threads.

## The design

The plan keeps its shape: a scan of points, and joins above it that are right for any input. The speed comes from giving those joins far fewer rows.
Each step works on a *block* of 4,096 points, which is the unit of the join index, and is chosen anew for each block.

    live shapes -> candidate blocks -> a bitmap of wanted rows -> filter -> classes -> representatives -> the ordinary joins and grouping

### Selection from the small side

- `BlockSummary` inverts one block of a join index: for each shape, the exact bitmap of its rows, as a mask of full words and the partial words.
- `ShapeDirectory` leads from a shape to its blocks, in two flat arrays for a whole index. A block that it does not cover is always a candidate.
- `RuntimeFilter` first keeps the blocks that a live shape leads to, and then ORs those shapes' bitmaps. The bitmaps of all joins that need a match are ANDed,
  before any column is read. With no live shape, no block is visited.
- `WindowFilter` does the same for a single drawn shape. It accepts or drops whole boxes, and reads only the points of boxes that an edge crosses.

A bitmap may keep too much, never too little, and the joins above still decide. So a block without an index simply keeps the rows whose boxes are near a live shape.

### Aggregation by outcome

Two points are interchangeable if their matches have the same *outputs*, even if they are different shapes in different blocks. Every point in one
forest parcel is as good as any other for `GROUP BY land_use`. So a class spans blocks, and `land_use` has a few dozen classes where it had 195,000.

- `ShapeCodes` gives each row of a side a code. Equal codes promise equal outputs, and the row's own number is always a valid code.
- `MatchSignatures` numbers the sequences of codes in a trie. All points that some join is sure to drop share one class.
- `BlockSlots` numbers a block's combinations of lists. Counts and integer sums are added up by slot in one pass over the rows, and each slot is resolved to its class once.
- Other aggregates, `FILTER` and expressions use the ordinary accumulators, with each row's class as its group. `count(DISTINCT)` of integers is a bitmap for each class.
- Columns of the points that the grouping or a join's condition reads divide the classes further, if their statistics say that they have few values.
- A block whose rows are all wanted takes its counts and sums for each list from `IndexSummaries`, which keeps them with the index from their first use.
- One real point represents each class, and goes through the ordinary joins. Outer joins, anti-joins, subjoins, residual conditions and errors need no second implementation.

### Filters and decoding

`BlockRows` is the scan's side of the contract: given a block and its bitmap, it yields the rows that pass and their columns. Behind it, conditions run on the
packed lanes as bitmaps (ranges, `IN`, `OR`, `NULL`, doubles, dictionary ids). Where use shows that it pays, a block has copies of its narrow columns in the order of a filtered one.

### Sides, shapes and late loads

A side with a subjoin is reduced from its far end: the few live burns lead to their parcels through the join index, and the other parcels are dead unseen. Pairs with
giants are in the index. No query builds an index for a late load.

### What can go wrong, and why it does not

| case | how it is handled |
|---|---|
| NULL | Filters clear the NULL rows. The fused sums and the totals are used only for a column that has no NULL in its segment; others go to the ordinary accumulators. A NULL output is a code of its own. A NULL shape has the empty list. |
| deleted rows | `BlockRows` clears them, and [totals are kept with the deleted rows that they leave out](shards-and-feeds.md#tombstones). Deleted shapes are not live, and liveness is applied whenever an index is read. |
| many segments | Each segment of points is a pipeline of its own. Each segment of a side has its own index, and bitmaps are ORed over them. Where segments of one part overlap, codes are row numbers. |
| borders | A task's ranges give the first bitmap. Rows at keys in doubt are never dropped, and each is its own class. A subjoin's remote probes are sent as before, and only its result is used. |
| giants | A segment's index has the pairs with the fragments that it holds. Those are all that a point in its ranges can touch. |
| odd shapes | Strata keep them apart from the points. A block that cannot be indexed, a window that cannot be prepared or has another SRID, and a computed probe all leave each point as its own class. |
| eviction | Summaries, directories and totals are admitted to the `DerivedDataCache` with their index, and go with it. Any of them may be missing at any moment. |

### Forcing each path

Wherever a fast path is optional, the code asks `TaskContext.takesFastPath(worthwhile)`. A worker answers with the argument. `ScatteredCluster` answers
always, never or at random, by its seed, so the random tests meet every path on small tables, and every mixture of paths within one query.

### What it replaces

The summaries by groups of 128 rows; classes of one block, with their search for runs (`JoinIndexBlock.refine`, `findRuns`); the copies of a block's live lists (`keepLive`).

### Options that lost on paper

- **Generated code for each query.** It would fuse everything, but the compiler already takes half of a cold worker's time, and each new query would start slow.
- **A fused join and aggregation that replaces the joins.** It needs outer joins, subjoins, remote probes and deferred errors a second time. Representatives reuse them.
- **One flat list of runs for each shape.** It suits a few live shapes, but a map window needs the opposite direction, and an index fills a block at a time.
- **Range-encoded bitmaps for dates.** The rows of the two edge bins touch nearly every cache line of the column, so they save no memory traffic.

## What each change gained

The machine had three runnable threads for each core while these were taken, and everything ran two to three times slower than above. So they are shares of
async-profiler's samples, or times with that caveat. The figures for the whole, by turns on a quiet machine, are in docs/benchmarks.md.

| change | before | after |
|---|---|---|
| Totals kept for each block and list | burned_reserves: classifying and adding up, 58% of 9.7 ms | 10% of 3.4 ms, on the loaded machine |
| The window as a row filter, classes by outcome, and `DISTINCT` as bitmaps | viewport 10.8 ms | 4.1 ms on the loaded machine, of which the compiler and the network took 22% |
| Classes across blocks | land_use joined and grouped 195,000 representatives | joining and grouping no longer show in its profile |
| Signatures an index at a time, with a grid for small codes; codes from the packed lanes | land_use: 28% | about 16% |
| Pairs shape by shape, from the summaries | recolonisation: 18% in `addPairs` and `addLive` | 12% |
| Pages of rows in place of a hash table, for shapes with codes of their own | unprotected: 10% | 2% |

Selection by exact bitmaps and the directory landed together with the classes, and were not timed apart.

### What failed

- **Fusing the lookup of a point's list with the addition to its total.** Two loops took 24% of land_use, and the fused one 27%. It seems to wait for the lists' cache lines either way. It was taken out, and never committed by itself.
- **Exact selection did less for recolonisation than the design expected.** Its time is in the ordinary operators: a dozen passes over each pair, each into a new array.
  Species and day together have too many values to be keys of classes.
- **A trie of whole lists.** With 110 circles over each point, it cost a hash insertion for each pair and merged nothing: 36 s against cab2c210's 21, in one run. Now a slot with more than four live
  matches in one index gets a signature of its own.
- **Checking the memory only when a class is new.** If a later join drops every point, the trie grows and no class does, and a worker of 512 MiB ran out. The check now follows every block.

### What is left

[Rollups](rollups.md), [shards and feeds](shards-and-feeds.md) and [a worker under Peak](worker-under-peak.md) came later, and have newer figures.

- land_use makes four passes over 3 million rows, at 0.5 to 0.8 ns each: offsets, values, lists, totals. Lists in the order of the copies would make them sequential.
- recolonisation needed the residual condition and the mixed aggregate evaluated without pairs. The [group join](group-join.md) now does that.
- viewport and burned_reserves now spend most of their time outside the loops over rows: in the network, in decoding the plan, and in setting up operators.

## The whole, by turns

`bench/one-worker --seed 7219 --traffic-seed 9043` ran three times for each build on a quiet machine of 32 AMD EPYC cores. Every answer equalled cab2c210's, also after 16 late loads.
The last changes (pairs shape by shape, and the two mends that the [attack](attack-on-fast-paths.md) brought) came after b3863bdb, and are not in these figures.

| | cab2c210 | b3863bdb | ratio of the medians | target |
|---|--:|--:|--:|--:|
| the mix, queries a second | 97.5, 104.8, 105.6 | 259.3, 238.2, 248.1 | **2.4** | 6 |
| with a late load every 2 s | 78.1, 67.5, 70.8 | 214.9, 199.9, 203.4 | 82 to 84% of the mix | 80% |
| ten joins that were tuned for, geometric mean in ms | 21.8, 21.6, 22.3 | 7.5, 8.9, 7.5 | 2.9 | |
| ten that were held out | 17.4, 16.0, 15.8 | 5.6, 6.0, 5.0 | **2.9** | 3 |

| ms of the worker | cab2c210 | b3863bdb | estimated limit |
|---|--:|--:|--:|
| viewport | 5.8 to 6.7 | 1.7 to 2.3 | 0.16 |
| burned_reserves | 6.8 to 7.5 | 1.5 to 1.7 | 0.005 |
| species_records | 1.8 to 2.7 | 0.7 to 1.0 | 0.01 |
| recolonisation | 12.7 to 13.0 | 7.7 to 9.2 | 0.2 |
| unprotected | 11.5 to 13.7 | 6.7 to 8.0 | 0.2 |
| near_fires | 3.3 to 5.5 | 2.5 to 3.3 | 0.2 |
| exposed_parcels | 17.5 to 21.0 | 3.3 to 4.8 | 0.03 |
| reburns | 18.8 to 19.3 | 6.5 to 7.3 | 0.02 |
| waterside | 6.2 to 6.8 | 4.2 to 5.8 | 0.15 |
| land_use | 32.5 to 34.0 | 15.5 to 16.0 | 2.1 |

| ms of the worker | | cab2c210 | b3863bdb |
|---|---|--:|--:|
| species_list | tuned | 35.7 to 36.8 | 7.0 to 9.0 |
| years_by_use | tuned | 57.8 to 60.8 | 24.7 to 25.5 |
| flocks_or_rare | tuned | 11.5 to 12.3 | 4.2 to 5.8 |
| drawn_triangle | tuned | 46.2 to 46.8 | 39.7 to 44.0 |
| warm_districts | tuned | 27.0 to 28.5 | 9.2 to 9.8 |
| models_in_reserves | tuned | 38.8 to 40.3 | 13.7 to 17.5 |
| richness | tuned | 13.8 to 14.3 | 5.5 to 7.2 |
| never_burned | tuned | 13.5 to 14.3 | 3.8 to 6.3 |
| value_at_risk | tuned | 12.3 to 14.7 | 1.2 to 1.8 |
| every_reserve | tuned | 7.0 to 7.7 | 3.5 to 4.5 |
| monthly_visits | held-out | 6.2 to 8.0 | 5.2 to 6.3 |
| busiest_parcels | held-out | 24.5 to 25.2 | 16.2 to 18.0 |
| before_and_after | held-out | 8.3 to 9.0 | 3.7 to 6.0 |
| district_totals | held-out | 19.5 to 22.2 | 1.0 to 2.2 |
| stations_by_use | held-out | 51.2 to 55.3 | 19.8 to 21.8 |
| weekend_circle | held-out | 11.7 to 16.0 | 8.7 to 10.3 |
| protected_share | held-out | 233.8 to 243.7 | 15.3 to 18.0 |
| burned_readings | held-out | 2.3 to 5.5 | 1.2 to 1.8 |
| taxed_sightings | held-out | 17.5 to 21.3 | 13.7 to 14.0 |
| reserves_untouched | held-out | 3.3 to 4.2 | 0.5 to 0.7 |

**The estimate from profiles was 5 times, and it was wrong by half.** Shares of samples on an overloaded machine flattered each step. The times above are the whole process's, with the compiler, the collector and the network,
and even `species_records`, which reads next to nothing, costs 0.7 to 1.0 ms. Weighted by the mix, the largest items are now `recolonisation` (0.9 ms of 4.0), `land_use` (0.8), `viewport` (0.6),
and `reburns`, `unprotected`, `burned_reserves` and `waterside` (0.3 each). A floor of 0.7 ms is under all of them, and 6 times leaves only 1.6 ms, so the task's fixed cost must fall too.
Not measured: the memory and build time of all derived data, and four times the share.
