# Numbers from nextval followed the hidden places

**Shown by** the case `drawn-numbers-reveal-hidden-places`: so it was in a `WITH` query, in a view and in the default of a new column.

**Found by** an independent test of the fixes to rights.

**Cause.** Only the calls in the outermost select list of a stored query were put after the sort.

**Fix.** Every select list that calls a sequence sorts its input first, if that reads a table with places.

**Test.** Four new rows of `HiddenOrderTest` failed without the fix.

**Cost.** Such a query no longer streams.

At first this put one sort on top of another, and the second ran at the gateway, which two tests of `ParallelWritesTest` caught. `SortPlacement` now leaves out a sort that a later one makes needless.
