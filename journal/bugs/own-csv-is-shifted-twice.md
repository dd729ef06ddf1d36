# An exported CSV file was shifted a second time

**Shown by** the case `own-csv-is-shifted-twice`: a table that kept its column `geodeticdatum` came back 460 m off.

**Found by** an independent test of the later fixes to files. Those fixes had caused it.

**Cause.** The export leaves out the prefix for 4326, so the load believed the stale column.

**Fix.** A row whose column names another system gets the prefix. Other rows do not, since GDAL cannot read it.

**Test.** `DeclaredPlacesTest.testOwnCsvIsNotPlacedByAStaleColumn` failed without the fix.

**Cost.** None.

**Left.** A file that release 0.3 exported has no such prefix, and needs `--from-srid 4326`.
