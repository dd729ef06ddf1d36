# An EXISTS ran after two left joins had multiplied its rows

**Shown by** the case `exists-waits-for-a-left-join`: there was no answer in 90 s, where PostGIS needs 0.1 s.

**Found by** an independent test of joins.

**Cause.** Conditions were pushed down, but semi-joins were only reordered among inner joins. So the filter of reserves ran above four billion joined rows.

**Fix.** `SemiJoinPushdown` moves a semi-join or anti-join into an outer join's preserved side, also through projections, filters and inner joins on the way. It runs before outer joins become unions.

**Test.** `SemiJoinPushdownTest.testPlanIsThatOfAFilteredTable`, for `EXISTS`, `NOT EXISTS` and `IN`. Without the fix all three plans differed.

**Cost.** None.

**Left.** A left join under a condition that rejects its padded rows is still not made an inner join. A scalar subquery, or an `EXISTS` under an `OR`, is not moved.
