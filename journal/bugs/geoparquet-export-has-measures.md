# GeoParquet 1.0 was written with M

**Shown by** the case `geoparquet-export-has-measures`. Versions 1.0 and 1.1 exclude M.

**Options.** A result's type does not tell whether its shapes have M, and the last row may be the first with one.

| | |
|---|---|
| Refuse M | Tracks and routes have it, and GeoJSON's refusal sends their users to GeoParquet. |
| Always write 2.0 | Its columns need Parquet's types `GEOMETRY` and `GEOGRAPHY` of 2025, which older readers do not know. |
| Spool the rows, or run the query again | Every export would pay for the first. Standard output cannot start again. |
| **Decide at the end** | The bytes of the rows are the same in both versions, and Parquet stores its schema only in the footer. |

**Fix.** An export in which any shape has M is version 2.0 in all its files. The library wants the schema first, so `ParquetFooter` adds the types to the footer on its way out. A writer by columns should write its own footer, and needs no such step.

**Test.** `ParquetSystemsTest.testMeasuresAreWrittenAsVersionTwo` failed without the fix.

**Cost.** A file with M needs a reader that knows those types.
