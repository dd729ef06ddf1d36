# DISTINCT ON sorted by hidden places

**Found by** an independent test of [the fix for partitions](partitions-follow-hidden-places.md).

**How it showed.** A blurring view with `DISTINCT ON (geom)` and no `ORDER BY` gave its rows in the order of their true places. PostgreSQL sorts so too.

**Cause.** The keys of `DISTINCT ON` counted as an order that the user had asked for.

**Fix.** In a query that must tell no place, such a key orders no rows if it comes from a shape. One that `ORDER BY` names still does.

**Test.** All four rows of `HiddenOrderTest.testDistinctOnDoesNotSortByHiddenPlaces` failed without the fix.

**Cost.** None.
