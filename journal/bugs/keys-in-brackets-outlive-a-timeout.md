# Keys in brackets outlived a timeout

**Shown by** 130 huge statements, as other triggers of [statements-that-nothing-stops](statements-that-nothing-stops.md). `GROUP BY (a + 0, ..., a + 49999)`, also in `ROLLUP` or `GROUPING SETS`, still kept a core 30 s after a timeout of 7 s.
A unique index that names a column 100,000 times took 9 s under one of 1 s. And an interval with a number of two million digits gave XX000.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The limit of 1,664 keys counted a bracket as one, and Calcite compares all pairs without a checkpoint. The search for duplicates is planned within the commit, which has none either.

**Fix** Keys in brackets and sets count. Beneath that, an operator polls when Calcite asks its name, so any loop that compares calls can be stopped. Duplicates are searched by a key's distinct columns. Too long an interval gets 22007.

**Test** `HostileSqlTest.whatIsHugeOrDeepIsRefused` and `aKeyThatRepeatsAColumnIsSearchedByItOnce`; `OpaqueOperatorTest`.

**Cost** A key counts once for each set that names it. Speed: not measured.

**Attacked** by an independent test, at 9db9cf50. Twelve huge statements (ROW, PARTITION BY, DISTINCT ON, GROUPING, sets, percentiles, nested BETWEEN) and intervals of 16,000 digits all ended within a second under a timeout of 0.5 s.
