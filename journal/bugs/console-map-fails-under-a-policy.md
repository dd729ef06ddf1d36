# The map of a projected table failed under a policy

**Shown by** the case `console-map-fails-under-a-policy`: a tile of a quarter of the world could not be projected into the British grid.

**Found by** an independent test of the later fixes to the console.

**Cause.** Such a user is not told the table's extent, so nothing cut the tile down.

**Fix.** Where the window cannot be projected, the shapes are transformed instead.

**Test.** `ConsoleTest.testProtectedTableOfAnotherSystemIsDrawn` failed without the fix.

**Cost.** None.
