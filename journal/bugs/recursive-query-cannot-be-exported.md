# An added system stopped the export of recursive queries

**Shown by** the case `recursive-query-cannot-be-exported`: GeoJSON failed with 0A000, though the query did not use that system.

**Found by** an independent test of the later fixes to files. Those fixes had caused it.

**Cause.** `ConvertedQuery` makes the query a subquery, which a recursive one cannot be.

**Fix.** The client transforms such a query's shapes, as before.

**Test.** The second half of `DeclaredPlacesTest.testAddedSystemIsExportedAsDegrees` failed without the fix.

**Cost.** None.

**Left.** A recursive query whose result has a box, or a shape in an added system, was mended later; see [boxes](recursive-query-with-a-box-is-not-exported.md) and [systems](client-lacks-added-systems.md).
