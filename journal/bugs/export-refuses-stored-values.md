# `query` could not write values that were stored

**Shown by** `./geoquilt query` of `to_json(1e1001)`, which failed with 22P02. So it was, by the code, for the other values of [stored-value-cannot-be-read](stored-value-cannot-be-read.md), and a long `name` of release 0.1 was cut.

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Cause** The command read its results with the parsers of clients' input.

**Fix** It reads them with `StoredValues`.

**Test** `ExportEffectsTest.valuesThatNoClientCouldSendAreWrittenAsTheyAre`.

**Cost** None.
