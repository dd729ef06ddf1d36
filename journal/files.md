# Files are checked in the client, and read twice for a new table

**Problem.** A bad row must be named by its file and line, or set aside, yet all the files are one
atomic load. COPY stops at the first bad row and knows only its place in the stream.

**Options**, reasoned; only the last was built.

- Teach COPY to skip rows and report them. That changes the path of every load for one client, and the
  line numbers would still have to be mapped back.
- Load into a table of text, then convert in SQL. It stores everything twice, and a failed cast has no
  line at all.
- Apply the gateway's own rules (`TextForm`, `Modifiers`, `ColumnRules`) to each row before sending it.
  Every value is parsed twice, but the two sides share the code and so cannot disagree.

**Types from every row.** A sample would guess wrong on eBird, whose counts are numbers until one is
`X`, and the load would fail late. So a new table's files are read twice, and a pipe cannot be loaded.

**Cost.** One million points with three other columns (46 MB of CSV, 23 MB of Parquet), three workers,
each command once, the JVM's start included, on a shared and overloaded machine:

| command | wall | the client's CPU (user) |
|---|---|---|
| CSV into a new table | 10.1 s | 8.2 s |
| CSV with `--replace`, read once | 5.5 s | 4.8 s |
| the table to GeoParquet | 6.1 s | 8.5 s |
| that GeoParquet into a new table | 6.9 s | 8.2 s |

The client works on one thread, and every value passes through text. That suits an analyst's files;
it is not the way to load billions of rows.

**Who reads our GeoParquet.** Debian's GDAL and GeoPandas cannot, so the peer test uses hyparquet from npm
and has GeoPandas compare what that read. GeoPandas 0.12 with pyarrow 25 read the million rows, and a row
of many types, once by hand. GeoParquet wants any other system than longitude and latitude described in PROJJSON, which
Proj4J cannot write, so output is reprojected.

**A wrong guess.** I compared our GeoJSON and CSV of Natural Earth with its Shapefile, within 10⁻¹²,
and they differed. The table had been loaded from GDAL's GeoJSON of it, and with that file they agree
exactly.
