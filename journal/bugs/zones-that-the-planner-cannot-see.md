# A join failed for SRIDs that its equality keeps apart

**Shown by** `zones-that-the-planner-cannot-see`: 22023 for `a.zone = b.zone` beside a distance that reads both sides, or shapes from an aggregate.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause.** The `SridGuard` was planned only for tables that are placed in several SRIDs, and only where boxes can stand for the condition.

**Fix.** `SridEstimator` follows SRIDs through every operator and function, and takes a column that declares none to have any. A distance that reads
both sides, or one on the globe, searches shapes that are given one SRID, and the condition itself is asked only of pairs whose own agree.
So does a nearest-neighbour join (`ZonedNearestJoin`), which failed too. A guard leaves out those of its inputs, which had doubled a chain's plan at each link.
Planning anew after the error lost: rows may have been sent by then.

**Test.** `MixedSridsTest`, from `anEqualityKeepsAnyRowsApart` on.

**Cost.** A join with an equality, by a second column without a declared SRID or by shapes whose SRID comes from the row, now has the guard: it reads its sides twice
and searches by boxes. Not measured.

**Then** `zones-beyond-the-guard`: the join still failed for zones that are equal by `IS NOT DISTINCT FROM` or through a third table, and for geographies in a second column that declares no SRID, which were taken to be in WGS 84.
The guard now takes either kind of equality, `TransitiveZones` hands the implied one down to a join that may compare several SRIDs, and such geographies may have any. So they too pay the cost above,
if their join has an equality. A nearest join also failed if its condition compared other shapes than those that it measures; such a term now waits for the equalities. The test is `otherWaysToKeepZonesApartDoToo`.

**Attacked.** Someone who did not write the fix compared about 460 random joins of zoned and second columns with PostGIS: inner, outer, semi and nearest joins, chains, `UPDATE` and `DELETE`. None gave other rows.
A nearest join still failed (22023) if its condition compared shapes that were computed from the two; such a term now waits for the equalities (`theNearestRowOfAZoneIsFoundInIt`).
Somebody else ran about 50 joins with an equality on second columns: with `random()` in a side or a condition, recursive, and with unreadable shapes in rows that take no part. None gave other rows than PostGIS.
Those that failed for an unreadable shape or a stray SRID had failed at 2ac506ec too. A guard does read a random side again, but takes no rows from it.

**Attacked** by an independent test, at 9db9cf50. 577 random joins of zones (IS NOT DISTINCT FROM, third tables, outer, semi, NOT IN and nearest joins, geographies), an UPDATE and a DELETE had PostGIS's rows; a zone that a scalar subquery chooses, or an equality spelt with OR, NOT or BETWEEN, still fails with 22023 ([what became of it](zones-chosen-by-a-subquery.md)).
