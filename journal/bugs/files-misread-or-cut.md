# A GeoJSON sequence, an empty label, and COPY's end marker

**Shown by** three commands that exited with 0. Found by an independent test of clients.

| command | what happened | cause | fix |
|---|---|---|---|
| `load` of GDAL's `.geojsons` | a table of text, one row short | the record separator of RFC 8142 before the first brace made it CSV | it is read as GeoJSON |
| `load --label ""` | a repeat doubled the rows; several writers waited in vain | to a gateway an empty label is none | it is refused |
| `query` to CSV, of one column with the value `\.` | `\copy` stopped at that row | the value was not quoted | it is, as by `COPY TO` |

**Test.** `OddFilesTest.featuresMayFollowRecordSeparators`, `anEmptyLabelIsRefusedForItWouldBeNone` and `anExportQuotesWhatWouldEndACopy`.

**Cost.** None that is known.

**Attacked** by an independent test, at e8c06345. GDAL's sequence of 20,000 features loaded exactly, also gzipped with two writers, a record cut in its middle failed, and `\.` was quoted; an empty label is refused, though with exit code 1 rather than 2.
