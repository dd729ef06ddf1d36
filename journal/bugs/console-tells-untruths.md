# The console ranked wrongly, stopped a second query, and called finished queries failed

**Found by** an independent test of the console in a browser.

| how it showed | cause | fix |
|---|---|---|
| The example "Rank X by Y" gave each area the total of all areas with the same first column | It grouped by that column, and joined back by it | Each row is counted by a subquery of its own |
| A double click on Stop cancelled the next query too | The list moved up between the clicks | Stop ignores a repeated press, by the same test as Run |
| A finished query read "Failed" when it was chosen | The failure to plan its text again was shown as its outcome | That is now a remark. Cut SQL gets a warning, and hidden SQL leaves the editor alone |
| An uncommitted write that blocked others left the list, and had no Stop | It counted as ended | It stays while somebody waits for it, and Stop ends its session |
| With a dead gateway, Cluster still said "running" | Only the header showed the failure | The last survey goes with it |
| A long script said 100% early | The share was that of its latest query | It is now the script's, and below 100 until the end |
| A long value made a legend that covered the map, and a raster was sent as hex | Neither was shortened | A key takes one line, and a raster is described by its size |
| A short line across the date line showed the whole world, and `POINT(200 30)` was not drawn | The view and the result knew only one turn of the Earth | The view crosses the date line, and a result wraps as a table's layer does |
| States were cut off at 1,280 pixels | The columns were too narrow | They are wider |

**Cost.** The ranking now also lists the areas without any match.

**Test.** `PageTruthTest` has seven tests, which all failed without the fixes. The share of a script and the widths of the columns have no test.
