# `load` succeeded, and stored other values

**Shown by** `load-changes-values`, in nine scenes: rounded numbers, NULL for `lon` and `lat`, lost systems, swapped columns, a dropped NULL, and cut files that loaded.

**Found by** the review of 2ac506ec.

**Cause** Each had its own: Jackson's doubles; `ShapeColumns` hid the geometry's fields; a modifier's SRID 0 was taken for a demand; a geometry's `crs` was overwritten; names were given file by file; inference chose a double for any decimal; blank lines were skipped; the JDK's gzip ignores a bad next header; and a cut row was an ordinary bad one.

**Fix** Numbers keep their text, and become `numeric` if a double would round them. `ColumnNaming` is shared by all files and writers. `GzipMembers` reads to the last byte. A last row without a line end that looks cut fails the load. Also mended: bytes that are not UTF-8 in Parquet and FlatGeobuf, and half a surrogate pair in GeoJSON, make a bad row, and their doubles are spelt as SQL would.

**Test** `LoadedValuesTest`.

**Cost** Gzip with trailing bytes, zeros included, is refused. Speed: not measured.

**Attacked.** Someone who did not write the fix loaded twelve CSV, gzip and GeoJSON files with odd numbers, endings and systems; each was stored as written or refused.
