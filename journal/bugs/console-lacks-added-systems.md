# The console did not know added reference systems

**Found by** a review of [the fix of exports](own-reference-system-cannot-be-exported.md).

**How it showed.** Such a table and its results were not on the map, and saving GeoJSON failed.

**Cause.** The console reprojects outside SQL, with the built-in systems alone.

**Fix.** It reads `spatial_ref_sys` when it meets another SRID, or saves GeoJSON.

**Test.** `ConsoleTest.testShapesInAnAddedSystemAreDrawnAndSaved` failed without the fix.

**Cost.** One more query for such a request.
