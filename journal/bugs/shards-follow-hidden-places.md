# The files of an export followed hidden places

**How it showed.** Each file of `query --files` had one area of the map, in the order of its curve. A table that was loaded from them, and blurred later, told its places by its order.

**Fix.** The files are equal runs of the order of loading, and so is a shard of `COPY TO` or of a query under `geoquilt.keep_row_order`. [The design](../exports-by-ranges.md) answers [five demands](../order-of-shards.md).

**A second way,** found while building it: a block's dictionary went by the identity of objects. Rows that share an object were read together, and so lie near each other. It now goes by value.

**Tests.** `HiddenOrderTest.testShardsAreSentAsTheyWereLoaded` was an expected failure. `ParallelExportTest.testNeitherFileNorPositionTellsAPlace` has several shards and tiles, and `ColumnsWithoutObjectsTest.testBlockDoesNotTellWhichRowsShareAnObject` the dictionary. Those two were not run against the old code.

**A plain `SELECT`** gave rows by place too, and so did its shards and `DELETE ... RETURNING`. It is now [sorted if its columns hide a place](../order-of-a-select.md), and that page says what is left.
23 cases of `SelectedOrderTest` failed without that.
