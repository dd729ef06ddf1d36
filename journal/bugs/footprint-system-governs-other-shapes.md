# `footprintSRS` governed every shape of a row

**Found by** reading [the fix for footprints](further-footprint-ignores-its-system.md), and then shown by a test: beside a footprint in 4326, a shape on the row's Tokyo datum was stored 460 m off. A geometry in a column `wkt` took the footprint's system too.

**Cause.** A row had one system for all its further shapes.

**Fix.** A row tells the system of each field. `footprintSRS` governs the fields that are named as a footprint. If there is none, it governs every shape, since `--wkt footprintWKT` renames the footprint to `geom`. The CSV export follows the same rule when it decides on a prefix.

**Test.** `FurtherShapesTest.testSystemOfTheFootprintGovernsNoOtherShape` and `testExportBesideAFootprintIsNotShiftedAgain` failed without the fix.

**Cost.** Release 0.4 wrote `geom` without a prefix wherever `footprintSRS` said 4326, whatever `geodeticDatum` said. The new rule alone would shift such a row a second time. So a geometry without a prefix, beside another datum and a footprint in 4326, needs `--from-srid`.
