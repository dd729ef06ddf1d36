# A cross join broadcast long texts, and ran out of memory

**Found by** the search for [another bug](rounding-chose-the-broadcast-side.md).

**Shown by** a join of 250,000 integers with 1,200 texts of 80 kB on `a.id < b.id`. It failed with 53200, though the other order needs 2 MB.

**Cause.** Both orders of a join without a key cost the same, and the side with fewer rows was sent. The planner knew no widths.

**Fix.** A column's statistics count the characters of its strings. Such a join now pays for the bytes of its held side beyond 16 MiB, so smaller plans stay as they were. Changing sides at run time was rejected, because later steps rely on where the probe's rows lie.

**Test.** `JoinReordererTest.testCrossJoinLeavesLongTextsWhereTheyLie` failed without the fix. `SmallHeapsTest` relied on the bad plan, and now asks for the same broadcast by a `LEFT JOIN`, which has only one order.

**Left.** Shapes, arrays, computed strings and rows that 0.3 stored still count 8 bytes a value.
