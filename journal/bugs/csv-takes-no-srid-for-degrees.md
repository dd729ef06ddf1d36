# A CSV export wrote a geometry without an SRID like one in 4326

**How it showed.** Local metres came back from `load` as degrees, or were reprojected as if they were, and a column that mixed the two came back all in 4326.

**Cause.** The prefix is left out for a main geometry in 4326, so that GDAL can read it, and was left out for SRID 0 too.

**Fix.** Such a geometry is written after `SRID=0;`. `load` keeps it as it is in a column without an SRID. Elsewhere the row is bad, unless `--from-srid`, a `.prj` or a column names its system, as for [Parquet of an unknown system](parquet-of-unknown-system-becomes-degrees.md).

**Option that lost.** Failing only where a column mixes both, as GeoParquet does, would leave a whole table of metres to come back as degrees.

**Test.** `DeclaredPlacesTest.testOwnCsvWithoutASystemIsNotTakenForDegrees`.

**Cost.** GDAL cannot read the prefix. A query of `ST_Point(lon, lat)` needs `ST_SetSRID` or `ST_AsText` for it.
