# The console draws two kinds of shape in the wrong place (open)

**Found by** an independent test of [the fixes of the map](console-map-omits-more-rows.md). Release 0.3 has both faults too.

**How it shows.** A query's result draws a long edge of a projected geometry 279 km from its course (`console-result-draws-a-border-beside-its-course`). Where the map shows density, a geography across the date line is at longitude 0 (`console-density-moves-geography-to-greenwich`).

**Cause.** `JsonRows.drawable` follows edges only for a geography or across the date line. `TileRenderer.density` takes a planar centroid.

**Fix.** None was tried.

**Test.** Both cases are in `faults/cases/expected-failures`.
