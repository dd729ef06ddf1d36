# Our own projected CSV was refused

**Found by** an independent test of files.

**How it showed.** `SRID=3035;` beside a column `epsg` of 27700 gave "it is given the systems".

**Cause.** The column was out of date, but a file whose prefix is wrong has the same bytes.

**Fix.** Such a shape is written as hexadecimal EWKB, as `COPY` writes it. Nobody types that, so `load` believes its SRID.

**Test.** `DeclaredPlacesTest.testOwnProjectedCsvLoadsBesideAStaleColumn` failed without the fix.

**Cost.** People cannot read those shapes.
