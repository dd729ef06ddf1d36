# count() of a shape counted NULLs in a join by a second geometry column

**Shown by** `count-of-a-null-shape-in-a-join-by-the-second-column`: 3,085 for 2,777.

**Found by** the review of 2ac506ec.

**Cause.** Pre-aggregation drops the argument of a count if the segment has no NULL there. It asked a secondary index, which sorts its
placeless rows last, as if they came first; and `mayHaveNulls` was always false for the tiled column.

**Fix.** `Segment.mayHaveNulls` is right for every column, and nothing else is asked.

**Test.** `IrregularShapesTest.nullShapesAreNotCountedInAJoinByEitherColumn`. The random queries now have NULLs in their second column, and
count shapes.

**Cost.** None expected; not measured.

**Attacked.** Somebody else counted either column in outer, self, nearest and geography joins and in windows, grouped and filtered. All were PostGIS's.
