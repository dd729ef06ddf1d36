# `--bbox` hid that a file was cut short

**How it showed.** A CSV file ended in the middle of a date. A plain load refused it, but with `--bbox` it printed only the note about a missing line end, and committed the rows before the cut.

**Cause.** Only a column's type shows that its last value is cut. The box dropped the last row before any column saw it.

**Fix.** The box hands such a row to `RowVisitor.unwantedEnd`, where it is checked and not loaded.

**Test.** `LargeFilesTest.testABoxDoesNotHideThatAFileWasCut` failed without the fix. Its controls are a whole date without a line end, and a bad date with one.

**Left.** A new table's types come from the rows in the box. If the last row lies outside, lacks its line end and ends in a code such as `12a` under a column of numbers, the file counts as cut. A line end mends that.
