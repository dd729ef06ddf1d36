# A system with heights no longer loaded into a table of that system

**Shown by** the case `compound-system-is-refused-by-its-own-table`: "a transformation of heights is not supported".

**Found by** an independent test of the fixes to files. Those fixes had caused it.

**Cause.** The vertical part was dropped before the target was known.

**Fix.** `ShapeFitter` drops it only on the way to another system.

**Test.** `DeclaredPlacesTest.testSystemWithHeightsLoads`, which failed for 7415 without the fix.

**Cost.** None.
