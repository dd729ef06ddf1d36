# A byte that a code page lacks ended the load without a place

**Shown by** the cases `unmapped-byte-breaks-rejects` and `unmappable-byte-fails-a-shapefile`: the message named no file or row, and `--rejects` did not help.

**Found by** two independent tests of files.

**Cause.** `FieldText.decode` replaced malformed input, but not unmappable input.

**Fix.** It replaces both, which makes the row a bad one.

**Test.** `FieldTextTest.testByteThatThePageLacksMakesABadValue`. Without the fix it threw IllegalStateException.

**Cost.** None.
