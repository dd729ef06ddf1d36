# Three statements computed beyond any timeout

**Shown by** `statements-that-nothing-stops`: a huge `search_path`, a huge name of a parameter and 50,000 sort keys each kept a core after termination.

**Found by** the review of 2ac506ec.

**Cause.** Quadratic patterns of the JDK, and a quadratic loop of Calcite, which pass no checkpoint.

**Fix.** `search_path` is split in one pass, a name's length is checked first, and `ORDER BY`, `GROUP BY` and `DISTINCT ON` take 1,664 keys, as in PostgreSQL.

**Test.** `HostileSqlTest.whatIsHugeOrDeepIsRefused`.

**Cost.** A parameter's name has at most 500 characters.

**Attacked.** Someone who did not write the fix sent about 60 huge statements, among them 30,000 keys of `PARTITION BY`, and each ended within a second of its timeout; but an expression 5,000 levels deep outlived its own, which [is mended](chained-expressions-overflow-a-worker.md).
