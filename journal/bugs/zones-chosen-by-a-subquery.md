# Zones that a subquery or an unusual equality keeps apart

**Found by** an independent test of [the earlier mends](zones-that-the-planner-cannot-see.md).

**How it showed.** A join of a column with several SRIDs failed with 22023, where PostGIS answers, under `a.z = (SELECT max(z) FROM t)`, `NOT (a.z IS DISTINCT FROM b.z)` or `a.z = b.z OR a.z IS NULL AND b.z IS NULL`.

**Cause.** `SridGuard` knew two spellings of equality, and a filter with a subquery ran above the join.

**Fix.** `SridGuard.asEquality` reads the other spellings. `SubqueryZones` moves a subquery's filter below a join that may compare several SRIDs. That alone changed nothing, since the ordering of joins lifted it again, so it gets a fence.
A guard that asks any condition lost on paper: with `a.id < b.id` it would compare all pairs.

**Test.** The five cases of `MixedSridsTest.zonesMayBeKeptApartInAnyWay` failed with 22023 without the fix.

**Cost.** In such a join a scalar subquery runs twice, and the filtered side counts as computed. That includes joins by a second column without a declared SRID. It was not timed.

**Left.** A scalar subquery with a `LIMIT`, which might choose another row at its second run, and an equality that is spelt with `BETWEEN`, still give 22023.
