# `--from-srid` refuses a second shape in its own metres (open)

**Found by** an independent test of [the fix for further shapes](second-shape-of-csv-is-not-reprojected.md), which caused it.

**How it shows.** A CSV file has a longitude, a latitude and a second shape in its column's UTM zone. With `--from-srid 4269` or such a `.prj`, its rows are refused, and the hint names the option that was given. Release 0.3 stored them rightly.

**Cause.** A declared system now holds for every shape of a row.

**Fix.** None was tried. To take numbers that cannot be degrees for metres would also store a swapped longitude and latitude without a word. The earlier fix stays, since its bug put places 5,700 km off. Write `SRID=26910;` before such a shape.

**Test.** The case is in `faults/cases/expected-failures`.
