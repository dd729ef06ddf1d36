# Five declarations of a system were misread

**Found by** an independent test of files.

**How it showed.** A PROJ string in a column `crs` was ignored, and so was an edited unit in PROJJSON. An empty `footprintSRS` hid the datum. A longitude of 200 beside a projected code became metres. Plain WGS 84 without a code in PROJJSON was refused.

**Cause.** Whatever a column `crs` held counted as no system unless it was recognised. PROJJSON was compared by its parameters alone, and degrees ended at 180.

**Fix.** A definition in any form is identified, or else the row is bad. `ProjJson` also compares the unit and the radius. A footprint without a system has that of its row. Degrees reach 360.

**Test.** In `DeclaredPlacesTest`, `testProjStringInAColumnIsObeyed`, `testUnknownDefinitionInAColumnIsRefused`, `testEditedUnitOfProjJsonIsRefused`, `testWgs84NeedsNoCodeInProjJson`, `testEmptyFootprintSystemLeavesTheDatum` and `testEasternLongitudeBesideAProjectedCodeIsRefused` failed without the fix.

**Cost.** A definition that is in no list needs `--from-srid`, even beside columns of degrees.
