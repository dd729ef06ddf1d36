# The files of an export followed hidden places

**How it showed.** Each file of `query --files` had one area of the map, in the order of its curve. A table that was loaded from them, and blurred later, told its places by its order.

**Fix.** The files are equal runs of the order of loading, and so is a shard of `COPY TO` or of a query under `geoquilt.keep_row_order`. [The design](../exports-by-ranges.md) answers [five demands](../order-of-shards.md).

**A second way,** found while building it: a block's dictionary went by the identity of objects. Rows that share an object were read together, and so lie near each other. It now goes by value.

**Tests.** `HiddenOrderTest.testShardsAreSentAsTheyWereLoaded` was an expected failure. `ParallelExportTest.testNeitherFileNorPositionTellsAPlace` has several shards and tiles, and `ColumnsWithoutObjectsTest.testBlockDoesNotTellWhichRowsShareAnObject` the dictionary. Those two were not run against the old code.

**Left.** A plain `SELECT` still gives rows by place, and so do its shards. Sorted, the join's first row came after 1.0 s, which a cursor or a map's first screen should not pay.
