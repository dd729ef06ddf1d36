# The map left out another datum's longitudes beyond 180 degrees

**Shown by** the case `console-map-omits-eastern-longitudes-of-a-datum`: a port at 183.5 degrees in NZGD2000 was not drawn.

**Found by** an independent test of the later fixes to the console.

**Cause.** Only WGS 84 was looked up one turn to either side.

**Fix.** Every system in degrees is.

**Test.** `ConsoleTest.testProtectedTableOfAnotherSystemIsDrawn` failed without the fix.

**Cost.** None.
