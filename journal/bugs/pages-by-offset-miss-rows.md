# Pages by OFFSET missed rows of an unchanged table

**Found by** an independent test of answers.

**How it showed.** Pages of `LIMIT n OFFSET k` without `ORDER BY` lacked a third of the rows. And `row_number() OVER ()` above a bare `LIMIT`, by which QGIS makes keys, numbered other rows in each run.

**Cause.** Each query took the rows that arrived first. SQL allows that, but PostgreSQL's users rely on more.

**Fix.** Beside `OFFSET`, and below a window that sees order, a `LIMIT` goes by the order of loading.

**Cost.** Each such query scans its table: 20 ms in place of 10 for 2 million rows. A first page *without* `OFFSET 0` still takes any rows, since every look at a large table would otherwise scan it.

**Test.** `RepeatedLimitsTest.testPagesHaveEachRowOnce`, and two cases of `takesTheFirstRowsThatWereLoaded`. All three failed without the fix.
