# `ogr2ogr` stored shapes under an SRID that is in no list

**Shown by** `gdal-edits-die-with-a-refused-read`: `ogr2ogr -a_srs OGC:CRS84 -lyr_transaction` exited with 0, and its table had SRID 900914. Found by an independent test of clients.

**Cause** With that option GDAL's [refused `INSERT`](system-without-an-srid.md) is outside its transaction, and it goes on with the number that it chose.

**Fix** A session that has had that refusal cannot create a table with an unlisted SRID. To refuse it in every session lost: PostGIS allows it, and dumps have such tables.

**Test** `ReadsOfEditorsTest.aSystemThatCouldNotBeAddedGetsNoTable`.

**Cost** That refusal, which PostGIS does not make.

**Attacked** by an independent test, at 9072ce14. `ogr2ogr -lyr_transaction` with OGC:CRS84 made no table; with `-skipfailures` it printed errors and exited with 0, also without a table. Listed systems and an append worked as at 0e6dd529.
