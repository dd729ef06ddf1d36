# Code pages, lists and missing coordinates were refused

**Found by** an independent test of files, and a newcomer to the manual.

**How it showed.** `UHC`, `KOI8R`, `28592` and other names of code pages were unknown. `--encoding` could not overrule a wrong `.cpg`. A list did not go into an array, NaN in both coordinates was a bad row, and a rejected row was joined by tabs.

**Cause.** Each case was missing from its reader.

**Fix.** `TextEncodings` has the names. The option overrules a file, with a note, but `PGCLIENTENCODING` does not. A list fills an array, NaN is a missing coordinate, and a rejected row is a line of its file.

**Test.** `FaithfulValuesTest.testCodePagesAreThoseOfWindows`, `testListsFillArraysAndNanIsNoPlace` and `testRejectedRowCanBeMendedAndLoaded`, and `ArchivesAndLaterFilesTest.testOnlyTheOptionOverrulesACodePage`, failed without the fix.

**Cost.** To give an encoding only to the Shapefiles without a `.cpg`, set `PGCLIENTENCODING`.
