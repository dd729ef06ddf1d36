# A Darwin Core descriptor's terms and datum were ignored

**Shown by** the case `darwin-core-descriptor-is-ignored`: the axes were swapped, or a place was 464 m off.

**Found by** an independent test of outside services and formats.

**Cause.** The header decided which columns were the coordinates, and nothing read `geodeticDatum`.

**Fix.** The descriptor's terms decide where the geometry is. The header still names the columns, so that tables which exist take later files. `SystemColumn` reads a datum, whether it is a constant or a column.

**Test.** `DeclaredPlacesTest.testDarwinCoreDescriptorDecidesAxesAndDatum` and `testDatumMayBeNamed`. Without the fix the first load failed on its swapped latitude, and the second place was not shifted.

**Cost.** A file with a column of systems does not take the fast reader. A datum that is not known makes a bad row.
