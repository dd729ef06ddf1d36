# A load filled the column beside a generated point

**Found by** an independent test of clients.

**How it showed.** A table's `geom` was generated from `lon` and `lat`, and it had a second spatial column, `nest`. Each row's point was also stored in `nest`.

**Cause.** The load did not see generated columns, so it took the second spatial column for the first.

**Fix.** `TargetTable` alone decides which column takes the geometry. If the first spatial one is generated, that is the spatial column which its formula reads alone, or else none. At first any column in the formula would do, and an independent test had a point stored in the `corrected` of `coalesce(corrected, ST_Point(lon, lat))`. Taking none in every case would have refused a table whose first column is the centroid of its second.

**Cost.** A geometry that has neither such a column nor columns of its own fields is refused.

**Test.** The two tests of generated columns in `FurtherShapesTest` failed without the fix.
