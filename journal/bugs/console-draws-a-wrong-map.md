# The map drew wrong and stale shapes

**Found by** an independent test of the console at 7e613a31, in Chromium.

**How it showed.** A MultiPoint was drawn as a line. A ticked table stayed as it was after an `UPDATE`, so a user kept nests that had become hidden. A point in metres sent the map to 180 E, and a badge for a lost connection outlived the outage.

**Cause.** The line layers took every kind of shape. A table was redrawn only if its count, columns or extent had changed, and a failed tile never. Coordinates were clamped to the world.

**Fix.** Line layers leave points out. Each listed table has a revision, which under a policy is the catalog's version and the viewer's roles. The page asks for it every 10 seconds while a table is drawn, and redraws those that changed or lack a tile. A shape that cannot be in degrees is counted as not on the map.

**Test.** Every test of `PageMapTest` failed without the fix: lines were rendered, the old species stayed, the table never came back, and no notice was shown.

**Cost.** A visible page scans a ticked table again after each change, at most every 10 seconds and never while it is still drawing. Under a policy any commit counts as a change.
