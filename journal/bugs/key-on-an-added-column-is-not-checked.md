# A key on a newly added column was not checked

**Found by** an independent test.

**How it showed.** A block added `year DEFAULT 2026` and `UNIQUE (id, year)`, and inserted a key that an old row had. It committed, and the table had that key twice. On segments that were not merged yet, the same check failed with XX000.

**Cause.** The search for keys read the committed rows under the committed log, which does not list the new column. So the scan read whatever lay at that position. The table of wanted parts had no added columns at all.

**Fix.** `KeySearch` gives every table that it reads the added columns of the load's own definition. A load that has added a column does not share its probe with others.

**Test.** The first three tests of `KeysOfAlteredTablesTest`, which all failed without the fix. Their segments are not merged, so they showed the error and not the duplicate.

**Cost.** None.
