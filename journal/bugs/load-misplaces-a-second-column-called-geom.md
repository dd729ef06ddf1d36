# A load put a named geometry into the wrong spatial column

**Found by** an independent test of clients, as `load-misplaces-a-second-column-called-geom` and `geopackage-fills-the-wrong-spatial-column`.

**How it showed.** In a table `(entrance, geom)`, a CSV field `geom` filled both columns, and the table's own export left `geom` NULL. In a table `(pickup, dropoff)`, a GeoPackage's column `dropoff` went into `pickup`, and so did `dropoff_lon` with `dropoff_lat`.

**Cause.** The rule that a shape belongs to the column of its name had exceptions: usual names such as `geom`, formats that did not pass the name on, and pairs of coordinates. And no field ever got the name `geom`.

**Fix.** Every heading tells what its file calls the geometry. If a spatial column has that name, it alone takes the geometry, and the others are filled by name. Options that name the fields overrule that.
An independent test broke my first version three ways: with `dropoffLongitude`, with a field `geom` beside a geometry that went elsewhere, and because `--longitude` did not overrule it. `ColumnNaming` now makes both decisions.

**Cost.** A program that relied on the first column being filled must give `--wkt`, or `--longitude` and `--latitude`.

**Test.** `FurtherShapesTest.testSecondColumnWithAUsualNameKeepsItsOwnShapes` and `testGeometryThatIsNamedAfterAFurtherColumnFillsOnlyThat` failed without the fix.
