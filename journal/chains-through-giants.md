# Chains through giants are totalled before they are multiplied

**Problem.** On 96 machines one of `variety`'s chains, of burns near reserves and those reserves' parcels, [took 614 s of CPU](where-the-time-goes.md). On one worker at scale 0.0025, the dearest of 77 such chains took 0.34 s.
The coast covers 6% of the map at any scale, so its parcels and its burns both grow with the map, and their pairs with its square. One such query makes 1.3 million pairs at scale 0.0025, and by that rule billions at 0.24.
[The star path](points-to-totals.md) avoids such pairs, but only for points. That query's text was not kept, so this cause is inferred from the grammar and from the runs below.

| option | |
|---|---|
| Group each arm by the reserve's id in the plan, and join the groups | Not built. Aggregates take no weights in a plan, and a call that reads both arms would need a rewrite of its own |
| Let `SubjoinSide` hand on its lists unexpanded | Not built. Remote probes return expanded rows, and every user of candidates would have to know both forms |
| Begin with pairs, and turn to slots when they multiply | Not built. One batch under the coast is already 100 million pairs, and a join cannot be left halfway |
| **Give shapes slots by a first join that returns only ids** | Built |

**The design.** If the last join's side has far-flung giants and a subjoin that adds columns, `ChainSlots` joins each batch with that side's ids alone. Rows with the same ids share a slot, and one row of each slot goes through the ordinary join.
`StarAggregation` does the rest, as it does for points. Ownership, borders and remote probes have no second implementation, because the first join is the ordinary operator too.

**Figures.** Five workers of one thread held Atlas's shapes at scale 0.02, on a machine with a load of about 200. Each build ran once, and these are the workers' CPU seconds in the third pass. The answers were equal.

| parcels, reserves and burns | before | after |
|---|--:|--:|
| by land use and severity, for a quarter of the burns, with `count(DISTINCT b.id)` | 2.3 | 1.6 |
| by land use, with `count(DISTINCT p.id)` | 5.3 | 1.3 |
| by category and year, with `sum(p.assessed * b.severity / 4.0)` | 35.0 | 2.0 |

The gain grows with the map. It was not measured on many machines. `StarAggregationTest` compares random chains with their pairs, and fails if a slot is chosen by only one of a row's shapes.

**What is left.**

- A subjoin of over 32,768 rows is not broadcast, so each worker of a giant finds all of the giant's burns itself.
- A chain whose giant is not in the last join, and a listing without an aggregate, still make every pair.
- The first join does not know which reserves have burns. A chain with rare burns and a costly predicate may so test more pairs than before.

## The rest of the variety mix

The dearest of 1,200 queries were whole-map totals of 3 to 10 million points, at 30 to 120 ns a row. The profile is flat. By inclusive shares of a worker that was still compiling (19%), grouping took 13%, kept functions of shapes 8%, the points' operands 7%, and selecting rows 8%.
The largest single cause is that `count(DISTINCT)` gives up its bitmaps beyond 8 MiB, as for 40,000 groups of 2,000 species: 8% of the twenty dearest queries, and 2% of all. On three unprofiled seeds of 250 queries, 24236f1f took 5.3, 6.0 and 5.4 s of a worker's CPU, where the build before these changes took 5.7, 7.0 and 5.8. The newer worker had run for longer, so that shows no more than that nothing was lost.
None of those causes was mended, and the target of five times needs [reused arrays throughout](points-to-totals.md#what-is-left).
