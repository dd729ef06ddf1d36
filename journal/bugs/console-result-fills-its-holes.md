# A result across the date line lost its holes on one side

**Found by** an independent test of the latest fixes to the console. It came with [the tracing of results](console-result-goes-round-the-world.md).

**How it showed.** The holes were filled.

**Cause.** All holes went to the first copy of the shell, which serves a tile but not GeoJSON.

**Fix.** With several copies, the holes are cut out of each by an overlay, also beyond 180°, since the page repeats the world.

**Test.** `ConsoleTest.testResultAcrossTheDateLineKeepsItsHoleOnBothSides` failed without the fix.

**Cost.** That overlay, for such shapes.
