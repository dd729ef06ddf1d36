# One computed point with a NaN lost the pairs of all other rows

**Shown by** `one-nan-point-empties-a-join`, `one-infinite-point-empties-a-join` (0 rows for 3,599) and `nan-point-is-in-a-polygon`.

**Found by** the review of 2ac506ec.

**Cause.** A NaN spread from one leaf of an R-tree to its root. Infinity became NaN when its box was widened. RelateNG located NaN inside
polygons.

**Fix.** `Irregularities.placed` says what of a shape has a place, for predicates, distances and searches alike, so a NaN in one member
takes nothing from the rest of a collection. No leaf of a `PackedRTree`, and no widened box, has a NaN.

**Test.** `IrregularShapesTest`, and the random queries.

**Cost.** One more pass over the vertices of a computed shape; not measured. A distance to such a point is NULL.

**Attacked.** Somebody else tried infinite lines and polygons. A window with infinite sides contained 197 of its 225 cells, and distances were wrong.
The functions now take the greatest double for infinity (`ExtremeShapesTest`), so `ST_Relate` answers for such shapes too.
A third person put NaNs and infinities through aggregates, clusters, exchanges and nearest joins. One NaN made all of an `ST_Extent` NaN, and failed a join by `&& ST_Expand(...)`;
both now go by what has a place (`IrregularShapesTest.aPointWithANaNSpoilsNoBoxes`).
