# An export rounded a box

**Shown by** the case `export-rounds-boxes`: a `box2d` was written with 15 decimals.

**Found by** an independent test of clients.

**Cause.** The export reads text, and the text of a box is rounded, as in PostGIS.

**Fix.** If a result has a box, `ConvertedQuery` starts it again with the exact corners. The binary form lost, since the driver asks for it only in named statements, which poolers break.

**Test.** `FaithfulValuesTest.testExportedBoxKeepsItsDigits` failed without the fix for all three formats.

**Cost.** Such a query starts twice.
