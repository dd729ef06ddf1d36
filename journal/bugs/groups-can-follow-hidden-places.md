# Groups were picked and numbered by their hidden places

**Found by** a review of [an earlier fix](distinct-sorts-by-hidden-places.md).

**How it showed.** A blurring view or a stored query grouped by a place, or by an integer computed from one. A `LIMIT`, a window function, an aggregate or a sequence over those groups then followed the places. So did a subquery with `LIMIT` in the `VALUES` of an `INSERT`.

**Cause.** The order was censored once, at the top of the query, while everything inside it read the uncensored one. `VALUES` was left out altogether.

**Fix.** The order is now made harmless where it arises. In such a query, a grouping or set operation comes by its keys only up to the first that is derived from a shape, and then by its first rows (`GroupOrder`). Ordering all groups by their first rows lost: a stored line through groups by day must still follow the days.

**Test.** `testGroupsDoNotFollowHiddenPlaces` and `testNothingWithinAQueryPicksRowsByTheirPlaces` of `HiddenOrderTest` failed without the fix.

**Cost.** Such a grouping also aggregates row ids; the time was not measured. A plain column that holds a cell or a longitude still orders groups inside a query, as under a sorted grouping of PostgreSQL.
