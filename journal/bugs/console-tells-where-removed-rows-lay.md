# The console told where removed rows lay

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** The list of tables gave a new reader an extent whose corner was a nest that had been deleted or blurred before the grant.

**Cause.** The console hid summaries only under a policy, and `ST_EstimatedExtent` had a stricter rule of its own.

**Fix.** Both ask `VisibleSummaries`; see [one door](../one-door.md). The logged text of a map tile, which can hold that extent, follows the same answer, and a layer's revision no longer counts removed rows.

**Test.** `TwinDatabasesTest.testConsoleTellsNothing` failed without the fix.

**Cost.** The map no longer moves to a table that has lost a row, except for its owner, and the examples know only what its column declares.
