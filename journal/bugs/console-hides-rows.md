# The console hid rows near a pole, and columns of one name

**Shown by** six Arctic towns in EPSG:3413, of which the map left out the northernmost; and by `SELECT a.name, b.name, a.geom` as GeoJSON, of whose two names readers kept one. Found by an independent test of clients.

**Cause.** A table's extent in degrees was that of its outline, which misses a pole inside it, and the date line between two steps. The download wrote each column under its own name.

**Fix.** The extent reaches a pole that it holds, and goes all round if it spans over half the longitudes. A later property of the same name gets a number.

**Test.** `ReprojectionTest`, and `ConsoleTest.columnsOfOneNameAllReachGeoJson`.

**Cost.** For such a table more tiles run a query. Not measured.

**Attacked** by an independent test, at e8c06345. No point was missing from the map in 30 tables (polar, across the date line, worldwide) at six zooms, dense polar tables were drawn, and repeated names all reached GeoJSON; a polygon that encloses the pole gave nearly empty tiles, which was not pursued.
