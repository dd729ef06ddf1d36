# A `.prj` beside plain Parquet was ignored

**Found by** an independent test of files.

**How it showed.** Places were taken for WGS 84. In a folder, the `.prj` was read as CSV.

**Cause.** Only text and Shapefiles had companions.

**Fix.** Parquet has those of text. A system that the file itself declares goes first.

**Test.** `DeclaredPlacesTest.testPrjBesidePlainParquetIsObeyed` failed without the fix.

**Cost.** A Parquet object in S3 takes one more listing.
