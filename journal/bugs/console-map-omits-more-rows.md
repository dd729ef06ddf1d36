# The console's map leaves rows out in three more ways (open)

**Found by** an independent test of the latest fixes to the console, in Chromium at 3c4eb43b.

**How it shows.** Each way has a case in `faults/cases`. The causes were found by reading.

| case | cause |
|---|---|
| `console-map-is-emptied-by-an-empty-shape` | Under a policy, `MapLayer.asSeenBy` takes the SRID of any one row, which may be an empty shape. It came with c0cb6e9e, and release 0.3 holds. |
| `console-map-omits-projected-rows-near-the-date-line` | A tile's window wraps in `Reprojection.box`. EPSG:3832 loses rows at 30°W too, so clamping the window to 180° is not enough. |
| `console-map-omits-eastern-longitudes-of-an-added-system` | `CrsTables.isInDegrees` knows no added system. |

**Fix.** None has been tried.

**Test.** `faults/cases/expected-failures` runs the last two. The first depends on which row comes first.
