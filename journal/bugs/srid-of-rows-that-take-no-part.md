# Joins failed for the SRID of rows that take no part

**Shown by** `srid-of-rows-that-take-no-part`: 22023 for rows that were deleted, filtered out, or kept apart by an equality.

**Found by** the review of 2ac506ec.

**Cause.** A table with one SRID in the catalog was never looked at, and a search checks SRIDs before any other condition.

**Fix.** Before it fails, a task asks whether the side has any shape at all. If the catalog knows of several SRIDs and the join has an
equality, it searches by boxes, and a `SridGuard` fails it if two rows that pass the equality differ.

**Test.** `MixedSridsTest`.

**Cost.** Such joins read their inputs once more. Others are unchanged.

**Attacked.** Somebody else ran zoned joins of three tables, which held. Second columns, distances from a row and a limit of NaN failed. They now work where
a table is placed in several SRIDs (`MixedSridsTest`). The rest is [`zones-that-the-planner-cannot-see`](zones-that-the-planner-cannot-see.md).
