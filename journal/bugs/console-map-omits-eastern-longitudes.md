# The console's map left out longitudes beyond 180 degrees

**Shown by** the case `console-map-omits-eastern-longitudes`: a buoy at 200 degrees was not drawn.

**Found by** an independent test of the console.

**Cause.** A tile selected only the rows within its own longitudes.

**Fix.** If a table reaches beyond the date line, a tile also reads the windows one turn to either side.

**Test.** `ConsoleTest.testLongitudesBeyondTheDateLineAreDrawn` failed without the fix.

**Cost.** A tile of such a table, or of one under a policy, takes three queries.
