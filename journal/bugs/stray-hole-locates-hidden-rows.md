# A stray hole located hidden rows

**Found by** an independent test of the new barrier, before any release had it.

**How it showed.** A user's small polygon had a hole with an edge of 180 degrees. Joined to itself as a geography, and then to the nests, it failed only if a box of the nests reached it.

**Cause.** The allow-list took a geodesic predicate for safe if the table's widest shape was narrow. But a polygon's box is that of its shell.

**Fix.** No geodesic predicate is on the list.

**Test.** The template `holed` of `TwinDatabasesTest` failed without the fix.

**Cost.** Beside hidden rows, such an edge is followed last, and runs twice if another of its kind follows it.
