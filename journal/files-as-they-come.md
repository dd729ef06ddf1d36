# Files as they come

## The problem

Of 13 loads tried as a new user would make them, 11 failed: a zip archive, a Shapefile, a GeoPackage, Latin-1, standard input, a later download with a new field or a bare year, and others.
Of the 104 public test files of Parquet and FlatGeobuf, 21 were refused in whole or in part.

## Choices

**Archives are read in place; streams and S3 objects are copied first.** A load reads a file up to three times: for its digest, for its types and for its rows. Unpacking a GBIF download would take several times its size
on disk, and inflating it three times cost nothing measurable (below). Three downloads would cost money, and could see three versions. `ZipFile` never compares checksums, so we do.

**The Shapefile reader is ours,** since no maintained Java reader is on Maven Central as far as we found. SQLite, S3, LZ4 and Brotli come from libraries.

**A `.prj` is identified by its datum and numbers.** It has no code, and ESRI's names for datums and methods differ from EPSG's, so the table of well-known texts that we had could not match it. A second table,
in ESRI's spelling, takes 208 kB. Matching by name was rejected: a custom system often keeps the name of the one that it was made from.

**A table changes only where the file leaves no doubt.** Widening every column that a value does not fit would let one typing error turn a date column into text. So only Darwin Core's dates do that, and only for
what that standard allows. Making them text from the first load would have broken queries that work today. Adding every unknown field would split a renamed one over two columns, so `--add-columns` is needed
where the file also lacks a column. That option costs one more reading of the files.

## Times

Points with four attributes, into a new table. Client and servers shared four cores of a heavily loaded machine, and each figure is one run, so only large differences mean anything.
`ogr2ogr` wrote to PostGIS 3.3, with its usual spatial index. All of Geoquilt's ways gave the same count and sums.

| input | 1,000 rows | `ogr2ogr` | 1,000,000 rows | client's CPU | `ogr2ogr` |
|---|---|---|---|---|---|
| CSV | 2.1 s | | 6.5 s | 13.3 s | |
| zipped CSV | 1.8 s | 0.13 s | 6.1 s | 13.4 s | 10.8 s |
| standard input | 1.8 s | | 5.4 s | 13.0 s | |
| CSV in MinIO | 2.6 s | | 7.0 s | 14.9 s | |
| Shapefile | 2.1 s | 0.16 s | 13.6 s | 17.2 s | 11.3 s |
| GeoPackage | 1.7 s | 0.15 s | 11.1 s | 13.6 s | 10.7 s |

A small load is ten times slower than `ogr2ogr`, and was so before: appending 1,000 rows took 1.6 to 1.7 s with the earlier client, and 1.4 to 1.7 s with this one. That gap was not profiled.

## Public files that are still refused

Ten of the 104. Two have wrong checksums on purpose. Three are refused by pyarrow too (ALP, and two odd annotations), and one by GDAL (FlatGeobuf 2). Three have one row that no column can hold: a Z of NaN, a triangle,
and the year 290000. `nation.dict-malformed.parquet` is malformed, but pyarrow reads it. The file with strings of 2 GB was not tried again after Brotli was added.

## Details as of release 0.3

### Where the files come from

| argument | what is loaded |
|---|---|
| a folder, or a zip archive | All its files, but for a Shapefile's sidecars, names that start with `.` or `_`, and documents such as `README.txt`, XML or PDF, which a note lists. `--layer NAME` takes only the file of that name. An archive inside an archive is refused. |
| a Darwin Core archive, as GBIF and IPT make it | The core table that its `meta.xml` describes, without the extensions. A term with one value for all rows becomes a column. |
| `-`, or a pipe | Standard input, or the pipe, in any format that is one file. |
| `s3://BUCKET/KEY`, `s3://BUCKET/PREFIX` | That object, or all under the prefix as for a folder. |

An archive is read in place, and its checksums are verified. Streams, S3 objects and an archive's Parquet, GeoPackage and `.shp` members are first copied to `TMPDIR`, which must have room for them.

S3 takes its keys from `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_SESSION_TOKEN`, or else from the profile `AWS_PROFILE`. Without either it asks anonymously, which suits public buckets.
It uses no instance role or single sign-on; `aws configure export-credentials --format env` turns those into keys. `AWS_REGION` names the region, and `AWS_ENDPOINT_URL` a server other than Amazon's.

Text is UTF-8, unless `--encoding` or `PGCLIENTENCODING` names another encoding for CSV, such as `LATIN1`, `WIN1252` or `UTF-16`. A Shapefile's `.cpg` goes before these, and the code page in its `.dbf` after them.

### Later files

`load` changes an existing table in two cases, within its transaction, and prints what it changed. That takes the right to alter the table, and one more reading of the files.

- **New fields become columns** if the file has all of the table's. If it also lacks one, a field may have been renamed, so the load fails until `--add-columns` is given.
  `--replace` needs that option too, and so does a GeoJSON property that the first feature lacks.
- **Mixed dates make a column `text`.** In CSV, Darwin Core's `eventDate`, `dateIdentified` and `georeferencedDate` may hold a year, a month, a time or a range. If the column cannot hold one, it becomes
  `text`, as it would have if the files had come together. With `--rejects` or `--round` it keeps its type. For any other column, run `ALTER TABLE ... ALTER COLUMN ... TYPE text` first.

With `--writers`, either change needs `--add-columns`, and is committed before the rows are sent. With `--machines`, alter the table first.

### The header of CSV

A title above the header is left out, with a note, if it has fewer filled cells than the header and the header names a geometry. Without a geometry, the title must fill at most half as many cells,
and one column must be at least half numbers or dates. In other cases, and where the first line looks like values, the load fails until `--header-line N` gives the line. A title can have 50 lines, within the file's first 65,536 characters.

Rows without any value are skipped, except under a header of one name, where a blank line is a NULL. Columns with neither a name nor a value are left out. A row that repeats the header is a bad row.

### Finding the geometry

In CSV, and in Parquet without a spatial column, the first of these applies. Letter case does not matter.

| columns | examples |
|---|---|
| those that `--wkt`, or `--longitude` and `--latitude`, name; none with `--no-geometry` | |
| a usual name of a shape. Several such columns must have the same shapes | `wkt`, `geom`, `geometry`, `the_geom`, `wkb_geometry` |
| usual names of coordinates | `decimalLongitude`, `longitude`, `lon`, `lng` or `long`, with a latitude; `x` and `y` |
| the only pair of names that end in such words | `Decimal Latitude`, `Latitude (°N)`, `site_lat`, `INTPTLAT`, `POINT_X`; with `--from-srid` also `Easting` and `UTM_X` |
| the only column whose first 100 values are mostly shapes | `footprintWKT` |

If names such as `from_lat` and `to_lat`, or `Lat (S)`, or a `lat_hemisphere`, or two pairs under a projected `--from-srid`, leave the geometry open, no table is created until an option decides. An existing table without a spatial column takes coordinates as ordinary values.

A Parquet column with spherical edges, by GeoParquet's `edges` or by the type `GEOGRAPHY`, makes a new table's `geom` a `geography`. Further spatial columns become `geometry` or `geography` columns after it, or `bytea` if their system has no EPSG code.

### Dates, numbers and missing values

A value with two meanings is read as an option says, or as its own file proves. Otherwise the load fails and names the line. Finding the proof takes one more reading of that file.

| value | how it is read |
|---|---|
| `2026-04-02`, `2026/4/2`, `2 Apr 2026` | as it stands |
| `02/04/2026`, `2.4.2026` | In the order of `--date-order`, `PGDATESTYLE`, `PGOPTIONS` or the role's `DateStyle`, whichever is given first. Otherwise a date such as `17/04/2026` in the same column of the same file proves the order. A date in another order fails the load. |
| `02/04/26`, `2-Apr-26` | Only in a given order. The year is one from 1970 to 2069. |
| a time without a zone | as UTC, in a `timestamptz` column |
| `1,5`, `1.234,5`, `1,234.5`, `1 234` in CSV | As the number that it can only be. A new column keeps `1,5` as text if the file's other numbers have a decimal point, or if commas separate its fields and its coordinates have no decimal comma. |
| `555 123 456`, `101,102,103`, `192.168.100.200` in CSV | A new column keeps it as text, unless another of its values is clearly a quantity, such as `12 500` or `1.5`. |
| `1,234` in CSV; `1.234` between semicolons, or beside decimal commas | With the mark of `--decimal-mark`, or the one that the column's or the file's other numbers prove. In degrees, either mark starts the fraction. |
| an empty field of CSV | NULL. As in COPY, `""` is an empty text, unless the header's first name is needlessly quoted too. |
| `NA`, `N/A`, `#N/A`, `<NA>`, `NULL`, `None`, `\N` in CSV | NULL, except in a column of text |
| `-`, `?`, `#DIV/0!` among numbers or dates | The load fails. `--null TEXT` makes a value NULL in every column. |
