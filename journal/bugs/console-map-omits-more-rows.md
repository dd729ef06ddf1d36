# The console's map left rows out in three more ways

**Found by** an independent test of the latest fixes to the console, in Chromium at 3c4eb43b.

**How it showed.** Each way had a case, which [tests have replaced](../cases-and-their-tests.md).

| case | cause |
|---|---|
| `console-map-is-emptied-by-an-empty-shape` | Under a policy, the tile took the SRID of any one row, which may be an empty shape. It came with c0cb6e9e. |
| `console-map-omits-projected-rows-near-the-date-line` | The tile's window was projected into the table's system, and wrapped at the projection's cut. |
| `console-map-omits-eastern-longitudes-of-an-added-system` | Only built-in systems were known to be in degrees. |

The new test showed more. A polygon around a pole had no inside, a projected shape across the date line went round the world, a long edge was drawn beside its course, longitudes beyond 540° were lost, and a table of mixed systems could not be drawn.

**Fix.** Four earlier fixes had each added a case to the projected window, so the rule changed. A row's own shape in degrees, which `MapTracer` makes, now decides whether it is in a tile.
A box in the table's system only spares work. `WindowPreimage` finds it by leaving out the cells of the table's extent that are shown to lie elsewhere, and keeps every cell of which it cannot tell.
The box follows from hidden rows too, so under a policy the log does not get the query's text.

**Test.** 12 of the 19 cases of `MapTilesTest` lost a row without the fix. `WindowPreimageTest` looks up random places of random systems, and passed once with 69,000 tables.
It found that a first version lost places beside a stray row, whose cells were larger than the whole map.

**Cost.** A tile of a projected table transforms the middle of each edge too, and rows up to 3 km around it where the datum has several shifts. It reads the whole table if that mixes systems, or if its extent reaches beyond the projection's domain. None of this was measured.
