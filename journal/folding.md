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
key, a condition or a `DISTINCT` reads the points' own columns, and for averages and sums of floats or bigints.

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
