# A dump lists rows by their places

**Found by** an independent test of rights.

**How it showed.** After a dump was restored, the order of a blurring view told where a rare nest lies.

**Cause.** `COPY TO` sends rows as they are stored, and the next load numbers them so.

**Still open.** No fix was tried. A sort by row id would mend it, at the cost of sorting every export. `HiddenOrderTest.testCopySendsRowsAsTheyWereLoaded` is expected to fail.
