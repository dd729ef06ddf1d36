# The console told the SRID of hidden rows

**Found by** a reading of the console.

**How it showed.** A table's entry changed when a hidden row brought an SRID. A second hidden SRID took the visible rows off the map.

**Cause.** For a column that declares no SRID, it came from the statistics of all rows.

**Fix.** The entry has only what is declared. Each tile asks for the systems of the viewer's own rows.

**Test.** `ConsoleTest.testListOfTablesDoesNotTellTheSystemOfHiddenRows` failed without the fix.

**Cost.** One more query for each such tile, which reads the whole table if that mixes systems.
