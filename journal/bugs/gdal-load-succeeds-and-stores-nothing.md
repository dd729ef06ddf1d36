# GDAL exited with 0 and stored nothing

**Shown by** `gdal-load-succeeds-and-stores-nothing`: a layer named `cote d'or`.

**Found by** the review of 2ac506ec.

**Cause** `SequenceGrammar` did not know doubled quotes, nor letters beyond ASCII, and refused the `setval` whose outcome GDAL ignores.

**Fix** Its patterns follow the lexer's quoting.

**Test** `CatalogForToolsTest.setvalTakesAnyName`, `ToolsTest.gdalKeepsDefaultsAndSerialValuesInATableOfAnyName`.

**Cost** None in format or protocol. Speed: not measured.

**Attacked.** Someone who did not write the fix ran `ogr2ogr` 52 times beside PostGIS, with odd names, extreme feature ids and most layer options; wherever both exited with 0 the rows were the same, and none exited with 0 without its rows.
