# ST_EstimatedExtent was always NULL

**Found by** the list of known faults of 7e613a31.

**How it showed.** PostGIS's suite differed in seven statements, and an unknown table gave no error.

**Cause.** It was a constant.

**Fix.** It gives the box that the catalog keeps of the tiled column. That box never shrinks, so a role gets it only if it may read all rows today, and either owns the table or no row was ever removed.
`system.append` hid the removed rows of its source from that test, and now counts them. Running `ST_Extent` instead lost: clients call this function to avoid that scan, and make it themselves after a NULL.

**Test.** `EstimatedExtentTest.testExtentHoldsAllRows` got NULL without the fix. Without the count of appended rows, the other test learnt a removed place.

**Cost.** None.

**Left.** The sizes of relations are still NULL. The catalog knows no table's bytes, and a refusal would break psql's `\dt+`.
