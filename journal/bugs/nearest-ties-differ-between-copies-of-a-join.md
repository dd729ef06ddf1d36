# Copies of a nearest search chose different rows

**Found by** an independent test of answers.

**How it showed.** A spatial left join with the result of a nearest search over a `UNION ALL` lost some left rows, and gave others both with and without partners.

**Cause.** The join computes its right side twice. Ties were broken by the columns that pruning had left in each copy. A top-N with ties in a view, and a lateral one, went by arrival.

**Fix.** The translator breaks the ties of every `ORDER BY ... LIMIT` by the logical order, before anything is copied; see [the rule](../same-rows-twice.md).

**Cost.** A row id more in each top-N, which did not show. A view with a bare `LIMIT` now scans its table.

**Test.** `TwoReadingsTest.testPartsEqualTemporaryTables`. Without the fix it failed for the nearest search, the lateral top-N, and views with either kind of `LIMIT`.
