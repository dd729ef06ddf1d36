# Without a setting, order told places

**Found by** a review of the manual at 128b8ce3.

**How it showed.** A `LIMIT`, a join's pairs and a recursion's steps came along the map, and in the order of the tiles, which hidden rows help to draw.

**Cause.** Only `geoquilt.keep_row_order` asked for the logical order.

**Fix.** A query that reads a table which its role cannot read in full is planned as if that were set.

**Test.** The families `order` and `recursions` of `TwinDatabasesTest` found it without the fix.

**Cost.** Such a result is sorted before its first row is sent, and a `LIMIT` scans its whole table. See the [figures](../one-barrier.md#what-it-costs).
