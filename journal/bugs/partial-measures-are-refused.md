# A line in which only some vertices have an M was refused

**Found by** an independent test of files.

**How it showed.** Such a row of a Shapefile was a bad row.

**Cause.** No shape can lack an M at one vertex.

**Fix.** The number by which the file says "no data", which is below -1e38, is stored. A NaN becomes the least double.

**Test.** `ShapefileGeometryTest` failed without the fix.

**Cost.** Functions of measures take that number for a measure.
