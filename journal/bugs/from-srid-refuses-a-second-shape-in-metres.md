# `--from-srid` refused a second shape in its own metres

**Found by** an independent test of [the fix for further shapes](second-shape-of-csv-is-not-reprojected.md), which caused it.

**How it showed.** A CSV file has a longitude, a latitude and a second shape in its column's UTM zone. With `--from-srid 4269` or such a `.prj`, its rows were refused, and the hint named the option that was given.

**Cause.** A declared system held for every shape of a row.

**Fix.** `FurtherShapeSurvey` decides once for each field of a file. If most of its first 100 shapes cannot be degrees, the field is in its column's system. A row that disagrees with its field is bad, so a wrong verdict refuses rows, and does not move them.
Deciding row by row had been tried, and mixed systems. "Any shape beyond degrees" would let one mistyped number decide.
"Cannot be degrees" now means beyond 360 on either axis. Before, a swapped `POINT(45 -123)` in a file without a declared system was stored as metres.

**Test.** `FurtherShapesTest.testFileInDegreesMayHaveAFurtherColumnInEitherUnit`, `testShapeThatDisagreesWithItsColumnIsABadRow` and `testSwappedDegreesAreNeverTakenForMetres` failed without the fix.

**Cost.** The start of such a file is read twice. A shape within 360 units of its projection's origin needs a prefix `SRID=`.
