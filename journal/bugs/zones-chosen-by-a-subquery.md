# Zones that a subquery or an unusual equality keeps apart (open)

**Shown by** `zones-chosen-by-a-subquery`, found by the tester of the fixes. A join of a column with several SRIDs fails with 22023, where PostGIS answers, under
`a.z = (SELECT max(z) FROM t) AND b.z = (SELECT max(z) FROM t)`, `NOT (a.z IS DISTINCT FROM b.z)` or `a.z = b.z OR a.z IS NULL AND b.z IS NULL`.

**Cause** `SridGuard` asks only the join's own terms that are `=` or `IS NOT DISTINCT FROM`. A condition with a subquery stays above the join.

**Tried** Nothing beyond [the earlier mends](zones-that-the-planner-cannot-see.md). It is an error and no wrong answer, and [sql.md](../../docs/sql.md#spatial-joins) says which conditions come first.

**Test** `MixedSridsTest.zonesMayBeKeptApartInAnyWay`, which is expected to fail.
