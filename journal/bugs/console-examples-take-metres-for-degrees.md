# The console's examples took metres for degrees

**Found by** an independent test of [the fix](console-tells-the-system-of-hidden-rows.md) that caused it.

**How it showed.** Under a policy, a table in metres got examples that need degrees.

**Cause.** An SRID that is not told is listed as 0.

**Fix.** Only a table whose system is known gets a grid or a join.

**Test.** `ConsoleTest.testExamplesDoNotTakeAnUntoldSystemForDegrees` failed without the fix.

**Cost.** None.
