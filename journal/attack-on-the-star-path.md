# An attack on the path from points to totals, and on traced shapes

These tests were made by somebody who had written neither [that path](points-to-totals.md) nor [the crossings](crossings.md). Release 0.4 on one worker was the oracle, and the new build had six workers.
Answers were compared as texts, and the new build was asked three times, so that kept values and rollups were tried too.

| what was drawn | queries | result |
|---|--:|---|
| Groupings over one to three joins of 250,000 points, with outer, semi and anti joins. The columns had NULL, NaN, -0, reals, numerics, texts, times with zones and sums near overflow. Deletes, updates, small loads and rebalancing came between queries. A fifth ran under policies, and a fifth on an earlier version | 950 | None was wrong. Release 0.4 failed on 7 with XX000 and was too slow for 4, so those were not judged |
| The same, with overlays, predicates between shapes and nearest rows. The oracle applied the policies as filters | 965 | 13 sums of `ST_Area` on geography differed from the 14th digit on, as the new formula should. The oracle was too slow for one |
| Triangles, invalid rings, holes and lines on a grid, some moved by a last bit, also after an update and a change of the column's type | 108 | All 100,000 rows were equal, but that the points of a crossing now come sorted |

**One cliff was found.** When the condition of a later semi, anti or left join read a column of the points, the whole aggregation fell back to pairs: 6,463 ms of CPU, where release 0.4 took 237.
Slots now carry such columns. The second run had no query that took over 1 s and four times the oracle's time.

**Not tried:** failing nodes, a feed that runs during a query, giants, and memory that runs short. The two later commits that bound a traced overlay and add vector loops were not in the tested build.
