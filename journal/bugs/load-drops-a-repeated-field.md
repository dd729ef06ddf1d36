# A load dropped a repeated field, or moved one to another column

**Found by** an independent test of clients, as `load-drops-a-repeated-field` and `geojson-property-changes-its-column`.

**How it showed.** Under the header `count,count,count_2`, the second field was stored nowhere. Of GeoJSON with `Name`, `name` and `name_2`, a feature without `Name` had its other values one column to the left. Both exited with 0.

**Cause.** A file may name a table's columns, as an export does, in place of the fields that they were made for. `ColumnNaming` guessed that anew for each heading, which in GeoJSON is each feature, and the guess passed by its check that no two fields share a column.

**Fix.** It is decided once for a whole file. A file names the columns only if its names all differ, are all columns, and one of them is no field that the table knows. Either way a file's fields then map to columns one to one.

**Cost.** An export of just some columns, whose names are all known as fields too, is read as those fields. Nothing in the file tells the two apart.

**Test.** `RandomHeadersTest` loads random headers from CSV and GeoJSON, finds every value in its field's one column, and loads the table's export back. Its first twelve seeds passed without the fix, so it also has three fixed headers, which failed.
