# Groups came in the order of their hidden places

**Shown by** the case `distinct-sorts-by-hidden-places`: an analyst placed a rare nest between its neighbours in a blurring view that grouped by the true place.

**Found by** an independent test of the fixes to rights.

**Cause.** The sort that hides the order of places went by the logical order, and that of a grouping is its keys.

**Fix.** From the first key on that is a shape, or is neither shown nor an integer, `DiscreetOrder` sorts by the shown columns. A hash of the keys lost, since a reader could test guesses against it.

**Test.** Five new rows of `HiddenOrderTest` failed without the fix.

**Cost.** None.

What it left open was [mended later](groups-can-follow-hidden-places.md).
