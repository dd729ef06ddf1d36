# Nine kinds of sound file were refused

**Shown by** the case `sound-files-are-refused`: each load failed, so nothing was lost.

**Found by** an independent test of files.

**Cause.** Only a GeoJSON file's first feature was searched for new fields. Some code pages were missing, or [were IBM's](cp932-is-read-as-ibm.md). A vertical part made a system unusable. Later releases of GDAL name some datums otherwise.
Parquet's distant years were printed as Java does. A GeoJSON feature needed a spatial column even for a null geometry.

**Fix.** `InputFile.wholeHeading` reads all features. `CrsIdentifier` takes a system's horizontal part, and has a second generated table for renamed datums. Matching by numbers alone would confuse datums that share an ellipsoid.
The other causes each took a few lines.

**Test.** `FaithfulValuesTest.testPropertyOfALaterFeatureIsAFieldOfAll` and `testOwnExportsLoad`, and `CrsIdentifierTest.testDatumIsKnownByItsLaterName`  failed without the fixes. The vertical part has [a test of its own](compound-system-is-refused-by-its-own-table.md). Only the case tries the language drivers and the compound URN.

**Cost.** GeoJSON that is added to a table is read once more.
