# Predicates and overlays from crossings

**Problem.** In a profile of 900 of `variety`'s queries on release 0.4, `PreparedPair.relate` had 7.0% of the worker and overlays 4.2%, in an eighth of the queries.
Any two shapes whose edges cross went to `Arrangement` for a predicate, and to OverlayNG for an intersection. Both build a graph for cases that nearly never occur.

| option | verdict |
|---|---|
| Add up an area or a length over the crossings, without a result (2.5 µs by hand) | Not built. Its last bits differ from those of `ST_Area` on the built shape. Whether the two calls meet in one expression depends on subqueries and exchanges, so the answer would depend on the plan. It would also serve only two functions, and not geography |
| **Build the result by tracing, vertex for vertex as OverlayNG would** | Chosen. Building a small ring is a minor part of the cost, every function of the result gains, and nothing shows which path ran |
| Handle shared borders too, by perturbation | Not built. `Arrangement` and OverlayNG keep those pairs, and their answers are [kept](kept-functions.md) |

`Crossings` accepts two outlines only if every vertex keeps 2⁻⁴⁰ of the coordinates' size from the other's edges, and each area's own edges keep as clear of each other.
So an invalid polygon takes the old path, in every plan. The whole DE-9IM matrix then follows from which chains run inside and outside, for areas and lines alike.
It replaced `AreaRelation`, which knew only "inside" and "astride", and the join's own copy of the named predicates.

OverlayNG starts a ring at the second vertex of its first piece, clockwise, and takes a crossing from `CGAlgorithmsDD`. `CrossingsTest` compares 40,000 random pairs with it, vertex for vertex, and with `Arrangement`.
The only difference that it found was a line one bit long, which OverlayNG drops. Such tiny shapes now go to OverlayNG. The points where two lines cross are now sorted, where JTS gives them in the order of a hash map.

A giant area takes part with the edges in the small shape's box, linked by their coordinates, and its fragments' parity. That needs no polygonizer, and predicates in any expression no longer fetch the whole.

**Wrong guess.** Finding the crossings would be the cost. It was the test that a ring is simple, at 10% of the two families' profile when it searched the blocks of edges. A sweep over sorted edges took it to about the cost of the crossings.

## Areas on geography

`ST_Area` on geography had 9.2% of the same profile, since it solved an inverse problem of 2 µs for each edge. `LocalArea` has a series for edges of up to 0.05 degrees.
It differs from the library by up to 0.00008 m² for rings from a metre to 2 km across, whatever their size, so that is the library's rounding. It is two parts in ten thousand of a square metre's area,
and PostGIS rounds alike, so areas under 1,000 m² are still left to the library.

## Distances between shapes

Each vertex of one shape used to search the other's tree. `NearestLeaves` now walks both trees at once, for a distance and for a comparison with a limit.
A distance join tests the terms of its condition that read no shape, such as a range of dates, before it compares two shapes. If one of those fails with an error of data, all pairs are compared first, as before.

## Shared borders, holes and unions

Neighbouring parcels share a border, so `ST_Touches` built an `Arrangement` for every pair, at 20 µs. `Contacts` now gives the matrix of any two simple outlines.
Edges either cross inside both or meet at a vertex, and the rays that leave such a vertex tell where each chain runs on. No place is computed, so exact orientations decide everything, and no perturbation is needed.
It replaced the matrix of `Crossings`, which now serves only overlays. `ContactsTest` compares it with `Arrangement`.

A stored shape's outline, and whether it is simple, are kept with its segment. `CrossingOverlay` also traces results with holes, `ST_Union` of two shapes, and the steps of a dissolve, still vertex for vertex.
`dissolve_by_year` went from about 1.4 s to 1.05 s on a busy machine. [The other figures](inside-outside-or-in-doubt.md#figures) are with those of the distances.

## What comes next

- Overlays of shapes that share a border, giant lines and pairs of giants take the old path.
- The rays at shared vertices are a third of a first `ST_Touches` of two neighbours.
