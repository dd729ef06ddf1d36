# A negative distance located hidden rows

**Found by** an independent test of rights at 128b8ce3.

**How it showed.** A user joined her own square to itself by a negative distance, and then to a protected table. The query failed only if the box of some nests, hidden ones included, reached the square.

**Cause.** `EagerErrors` ran a step alone only if it foresaw an error, and took any constant distance for safe.

**Fix.** It runs every step alone that is not on the allow-lists `Leakproof` and `LeakproofEdges`; see [one barrier](../one-barrier.md).

**Test.** The family `joins` of `TwinDatabasesTest` found it without the fix.

**Cost.** Beside hidden rows, an edge runs twice if another follows it and it searches computed shapes or has an unlisted predicate.
