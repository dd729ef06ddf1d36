# The console's CSV was shifted twice

**Found by** an independent test of files.

**How it showed.** A table that had kept its `geodeticDatum` came back 460 m off.

**Cause.** Only `query` wrote the prefix that overrules such a column.

**Fix.** The rule is in `CsvOutput`, which both use.

**Test.** `ConsoleTest.testDownloadOverrulesAStaleDatum` failed without the fix.

**Cost.** None.
