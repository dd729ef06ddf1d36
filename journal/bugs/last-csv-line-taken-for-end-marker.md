# CSV COPY dropped a last value of backslash-dot

**Shown by** the block `last-csv-line-taken-for-end-marker`.

**Found by** the review of 2ac506ec.

**Cause** `LineReader` took those bytes for the end marker without a line end after them.

**Fix** In CSV the marker needs its line end.

**Test** `LoadedValuesTest.aLastValueThatLooksLikeTheEndOfCopyIsAValue`.

**Cost** None in format or protocol. Speed: not measured.
