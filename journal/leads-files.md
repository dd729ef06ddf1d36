# Leads on files and formats

| lead | outcome |
|---|---|
| A GeoPackage with an undefined Cartesian system; bytes into a text column; Arrow's durations; a folder `k=`; far timestamps, VARIANT and repeated keys; S3's folder markers | They had been mended already. |
| PROJJSON without a code | [Mended](bugs/definitions-of-systems-are-ignored.md) for WGS 84. Others need `--from-srid`. |
| NaN in both coordinates; a list into an array; names of code pages; a wrong `.cpg`; rejected rows joined by tabs | [Mended](bugs/small-refusals-of-load.md). |
| An S3 profile's region and endpoint | [Mended](bugs/s3-profile-is-half-read.md). |
| H3 across the antimeridian, and `h3_uncompact_cells` | [Mended](bugs/h3-refuses-small-calls.md). |
| The PROJ string that R writes for WGS 84, in a column `crs` | It had been mended already. `DeclaredPlacesTest` now has it. |
| A Parquet string `123` becomes a number in `jsonb` | No bug. `COPY` does the same, and our own export writes JSON as strings. |
| The GeoJSON string `1-2-2020` becomes a date | No bug. GeoJSON has no type for dates, another row proves the order, and `--text` keeps the string. |
| An integer of 23 digits makes a text column | No bug. It keeps every digit, and is mostly an identifier. |
| A line in which only some vertices have an M | [Mended](bugs/partial-measures-are-refused.md). |
| `ST_AsMVT` gives two columns of one name one key | No bug, by reading. A decoder sees the same names and values. |
| A loader renames a table to a staging table's name | No bug, by reading. A table of another owner is refused, and rows that were not sent fail the count before the publication. |
| `up --workers 3` answers with 4; advice for swapped coordinates; omissions of `files.md` | The messages and the page now say so. |
| "A transformation of heights" advises `--rejects` | The message names `--from-srid`. |

## The formats' public test files

At 443525f8, 112 files of parquet-testing, GeoParquet, FlatGeobuf and pyshp were loaded, and each column was compared with pyarrow's or GDAL's.
Files over 3 MB, encrypted ones, shredded variants and the sets of bad data were left out.

| files | outcome |
|--:|---|
| 92 | They were compared, and 636,706 values were equal. Three columns differ only in form: JSON, bytes, and a map without values. |
| 9 | They loaded, but could not be compared. Python failed on seven, and pyarrow gave no rows for two files with empty pages. |
| 6 | They were refused for a value: Latin-1 without a `.cpg`, a Z of NaN, nanoseconds, a triangle, invalid JSON, and invalid WKB. |
| 5 | They were refused as a whole: the encoding ALP, two annotations on other physical types, a malformed dictionary, and FlatGeobuf 2. |

At 1871b17d, 26 layers of 11 GeoPackages of the OGC's test suite `ets-gpkg12` were loaded. In 22, each column had the same values as in GDAL, 99,117 in all.
One was refused for a shape with too few points, and three for fractions in a column that is declared `INTEGER`. Curves and sets of bad data were left out.

## Files as people save them

A small CSV file was loaded in 71 variants, and a GeoJSON file in 44. None lost or changed a value silently.
A spreadsheet's serial dates stay numbers, and full-width digits make a text column. Rows of totals or units, and broken JSON, are refused.
