# GeoArrow's system and a CSV's .prj were ignored

**Shown by** the case `declared-system-is-ignored`: places on the Tokyo datum were stored 460 m off.

**Found by** an independent test of files.

**Cause.** Neither was read.

**Fix.** `ArrowSchema` turns the Arrow schema's extension types into GeoParquet's form of description, so one path reads both. A `.prj` beside delimited text counts as `--from-srid` would.
Beside a Shapefile of the same stem it does not, because a table of degrees that was exported from that Shapefile would be read as metres.

**Test.** `DeclaredPlacesTest.testGeoArrowSystemIsObeyed` and `testPrjBesideCsvIsObeyed`. Without the fix, the places were not shifted.

**Cost.** The client needs the library `arrow-format`.
