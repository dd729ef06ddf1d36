# A result was shown under other SQL, or not as it was

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** An example that was clicked during a run got that run's answer. Text was cut at 1,000 characters with no sign, and runs of spaces showed as one. A NaN coordinate gave a GeoJSON file that was not JSON.

**Cause.** An example replaced the editor's text even when its run was refused. Cells collapsed white space. The GeoJSON writer copied `ST_AsGeoJSON`'s text, and the page's own check of coordinates forgot Z.

**Fix.** Examples and recorded queries cannot be chosen during a run. Cut text is marked, and spaces are kept. `GeoJsonOutput` refuses a coordinate that is not finite, and the page uses the same check.

**Test.** Without the fix, these tests of `PageResultsTest` failed as described: `testExampleCannotTakeThePlaceOfARunningQuery`, `testCutTextIsMarked`, `testSpacesAreKept` and `testGeoJsonRefusesACoordinateThatJsonCannotHold`.

**Cost.** Any export of such a shape to GeoJSON now fails.
