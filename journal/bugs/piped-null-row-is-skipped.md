# A row of NULLs was lost in a pipe

**Found by** the [fix for files](null-row-is-skipped-in-csv.md), which left it open.

**How it showed.** `load` skipped such a row if `query` had written it to standard output.

**Cause.** The mark is in the header, which had gone before the row was seen.

**Fix.** `MarkingStream` holds back the first 4 MiB. A shorter result has the bytes of a file, and a longer one is marked in advance.
Spooling the whole result would have ended streaming, and marking every result would have changed the headers that small scripts read.

**Test.** `FaithfulValuesTest.testCsvOnStandardOutputKeepsARowOfNulls` and `testLongStreamKeepsALateRowOfNulls` failed without the fix.

**Cost.** The second name of a long result is quoted. If the names cannot carry the mark, a row of NULLs fails the export, as it does for a file.
