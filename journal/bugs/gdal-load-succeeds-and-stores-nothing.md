# GDAL exited with 0 and stored nothing

**Shown by** `gdal-load-succeeds-and-stores-nothing`: a layer named `cote d'or`.

**Cause** `SequenceGrammar` did not know doubled quotes, nor letters beyond ASCII, and refused the `setval` whose outcome GDAL ignores.

**Fix** Its patterns follow the lexer's quoting.

**Test** `CatalogForToolsTest.setvalTakesAnyName`, `ToolsTest.gdalKeepsDefaultsAndSerialValuesInATableOfAnyName`.

**Cost** None in format or protocol. Speed: not measured.
