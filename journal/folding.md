# Add the points up before joining them

**Problem.** With the join index built, `land_use` still cost 6.6 times a tight loop, and its profile was flat:
some fifteen passes over each batch, each cheap. No pass could go, as long as every point became a row of the join.

**Options.**

| | |
|---|---|
| Tune or fuse the passes | Tried earlier ([segment files](segment-files.md)), for nothing beyond the noise. |
| Compile each query | Not built. Calcite's compiler takes 45 ms a query, which is the whole budget. |
| Keep each list's count and sums in the join index | Not built. It helps only where points have no filter, and comes close to keeping an answer. |
| **Fold** | Points of one block with the same list in every index have the same partners. One of them goes on for all, with their count, sum, minimum or maximum. |

Folding needs no change to links, borders or groupings: the row that goes on is a real stored point, and where an
index is lacking every point stands for itself. `EagerAggregation` decides, from the plan alone. It declines if a
key, a condition or a `DISTINCT` reads the points' own columns, and for sums and means of floats or bigints.

Tasks' CPU in ms, warm, scale 0.0025, one worker on one core, one run each. Two other servers ran on the machine,
and the tight loop took 17 ms beside the first column and 33 beside the second. [Benchmarks](../docs/benchmarks.md)
has better figures for the result.

| | 4f93008 | 6fc92bc |
|---|---|---|
| `burned_reserves` | 30 | 15 |
| `exposed_parcels` | 42 | 30 |
| `waterside` | 30 | 22 |
| `land_use` | 68 | 59 |
| `unprotected`, whose points are too sparse to fold | 20 | 27 |

**Wrong guess.** I expected `land_use` to fall to a third. Choosing the rows by date and unpacking one column are
over a third of what is left, and a parcel has so few points that a class holds only about sixteen.

## Skipping what no partner is near

With folding, finding the runs of points that a link's shapes cover became a quarter of `burned_reserves`. Shares of
one worker's samples at scale 0.02, on a heavily shared machine:

| | `burned_reserves` | `waterside` | `species_records`, CPU in ms |
|---|---|---|---|
| search the cover's tree from each node of the points' | 26% | 36% | 28 |
| search the points' tree from each box of the cover (884ea12) | 16% of the whole mix | | 68 |
| **walk both trees at once** | 11% | 10% | 25 |

The second lost because a giant's cover is tens of thousands of fragments. The third uses the giant's own tree, and
builds none for it.

That was still 14% of the mix, and is work that the join index has done already. So where a block is indexed, `Cover` asks
the index which groups of 128 points touch a live shape, and the trees serve only the rest. Median CPU in ms, scale 0.0025,
one worker, two runs each on a shared machine:

| | both trees | groups by list (c39229a) | **groups by shape** (0b1acf9) |
|---|--:|--:|--:|
| `burned_reserves` | 17.7, 21.8 | 10.9, 10.1 | 12.2, 12.2 |
| `waterside` | 21.3, 21.5 | 12.1, 7.9 | 11.9, 10.9 |
| `recolonisation` | 13.7, 14.7 | 15.2, 14.6 | 11.5, 9.8 |
| `species_records` | 2.2, 2.1 | 4.6, 4.2 | 1.4, 1.3 |
| `exposed_parcels` | 23.3, 23.9 | 23.3, 21.7 | 24.6, 20.6 |

Lists lost where shapes overlap: fifty burns make hundreds of long lists, but only fifty shapes. `exposed_parcels` gains
nothing, since half of it is finding which parcels touch a burn.

## The last loops

Half of `land_use` was then in four short loops. Two added to a class's total row by row, each step waiting for the store
before it; they now go by stretches that are found without a branch. Two copied lanes into a new array, which is never in the
processor's cache; each thread now has its own. The two changes were timed together, by turns on two servers of a shared machine:

| median CPU in ms | before | after (0b8d5bd, 9157aa7) |
|---|--:|--:|
| `land_use` | 58.8, 55.1, 52.8 | 42.1, 50.7, 38.1 |
| `unprotected` | 25.7, 25.1, 27.4 | 20.6, 21.0, 18.4 |
| `burned_reserves` | 9.4, 10.1, 9.0 | 8.6, 9.1, 7.2 |

The older server also held a few late loads in small parts, which counts against it.

## Queries that Atlas does not ask

I wrote 28 other joins that an analyst might ask of the same tables. The commonest spatial query of all, *the points in each
polygon, or zero*, cost up to 25 times `land_use`, because an outer join is a union and nothing folded under one. Now the
union's other rows stand for themselves. And if the aggregates skip NULLs, the unmatched polygons need not be found at all:
padding *every* polygon once gives the same groups (`GroupedLeftJoin`). The best of four to six runs, CPU in ms, as above:

| | before | after (5882cc4) |
|---|--:|--:|
| `parcels LEFT JOIN sightings`, `count(s.id)` | 1,266 | 66 |
| the same for reserves | 373 | 23 |
| as a subquery in the select list | 530 | 21 |
| `avg(individuals)` by category, as a sum and a count | 125 | 39 |

**Still slow**, for 10 million points: within 200 m of a river on geography, 10.5 s, half of it deciding whether each point is
inside; `ST_Touches` of 149,000 parcels with each other, 6.7 s.

## Every aggregate

Four kinds of total served only counts, and sums and extremes of small integers. Now a class of points is a group of the ordinary
accumulators, and the grouping above the join merges their states. An aggregate of the *other* side's columns repeats each row as often as its
class has points. An argument that fails, such as a division by zero, keeps its error until its point proves to be joined.
Aggregates whose state grows with the rows (`DISTINCT`, percentiles, collections) are left alone: a class of sixteen would not shrink.

Least CPU of ten runs, in ms, by turns on a crowded machine: 10 million points, one worker, by land use.

| | before | after |
|---|--:|--:|
| `count(*)` | 33 | 32 |
| and `sum(individuals)` | 47 | 49 |
| a minimum and a maximum | 79 | 92 |
| `sum` of a bigint; of `ST_X` | 173; 235 | 82; 140 |
| `count(*) FILTER` | 171 | 93 |
| `avg` of the parcels' column | 173 | 142 |
| `stddev`, which also stopped making decimals | 1,016 | 94 |
| `count(*)` and `sum(individuals)` by kind of reserve | 16 | 21 |

**What failed.** The first version was half again as slow on the plain sum (82 against 54). It read each block into new arrays, and took a
branch for each run to see if its class was new. The buffers and the branch-free loop are back. The last line's loss I did not explain.
