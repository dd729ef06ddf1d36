# `load` misread some files

**Shown by** 130 files written to find other triggers of [load-changes-values](load-changes-values.md). These loads exited with 0:

| file | stored |
|---|---|
| Parquet with the type `GEOMETRY` in another system, and no `geo` metadata | its coordinates, as longitude and latitude |
| GeoParquet with `Geom` beside the primary `geom`; with a plain column as its covering | the wrong geometry; a column less |
| Parquet with a time of 24:00; an old list of structures of one field; a nested decimal | 00:00; no field name; `1E+2` for 100.00 |
| CSV with the header `Area, ha;n`, a blank line before it, or `sep=;` | rows cut at the wrong marks, or the header as a row |
| CSV that is cut in its last date or character, with `--rejects` | the rest |
| GBIF's CSV with U+FFFF at a field's start | the field without it |
| a field `geom`, where that is the table's second spatial column | its degrees under that column's SRID; 2ac506ec left NULL |
| GeoJSON with two values under one name, `properties` that are a list, or a Feature with `features` | one value; none; no row |

Refused, though documented: a quoted name with more of another separator than the header has of its own, and a collection in FlatGeobuf.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** Each had its own. The separator was the commonest mark of the first line, quoted or not.

**Fix** `CsvDialect` counts outside quotes, and takes a comma before a space for punctuation. The Parquet files and the second column are read as they say. The cut CSV and those GeoJSON files are refused.

**Test** `OddFilesTest`.

**Cost** A last row without a line end, whose last value is bad and looks like the start of a number or a time, fails the load instead of being set aside. Speed: not measured.

**Attacked** by an independent test, at 9db9cf50. Of about 40 files, Parquet's spatial types, FlatGeobuf's collections and second spatial columns were read as meant, but a header with ", " and one semicolon, or with a comma and a tab, is now cut at the wrong mark, and cuts in a uuid, JSON or second geometry pass with --rejects ([what became of it](csv-with-comma-and-space-is-cut-elsewhere.md)).
