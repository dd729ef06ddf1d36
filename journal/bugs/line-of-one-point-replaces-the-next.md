# Simplifying put a line of one point in the place of the next line

**Found by** an independent test, which gave each function such a line between two others. No release had it.

**How it showed.** `ST_SimplifyPreserveTopology` of collected tracks returned the track of one fix twice, moved each later track one place on, and lost the last.
Less gravely, `ST_SnapToGrid` and `ST_RemoveRepeatedPoints` kept such a line, which PostGIS drops.

**Cause.** All paths are simplified together, and then dealt back in order. JTS was given the line, but the dealing took its one vertex for a point and skipped it. The sweep of all functions had not shown this.

**Fix.** Such a line is not given to JTS. The other two functions drop it first.

**Test.** Two queries of the transcript `connectors.sql`. Both failed without the fix.

**Cost.** `ST_SimplifyPreserveTopology` keeps one vertex where PostGIS gives that vertex twice.
