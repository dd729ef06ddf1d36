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
