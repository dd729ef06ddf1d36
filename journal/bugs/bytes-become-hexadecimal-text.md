# Unmarked Parquet strings were stored as hexadecimal

**Shown by** its test: `oak` went into an existing text column as `\x6f616b`.

**Found by** an independent test of files, which saw it once.

**Cause.** The loader carries every value as text, and the text of bytes is their hexadecimal form.

**Fix.** Bytes that go into a text column are decoded as UTF-8. Others make a bad row.

**Test.** `FaithfulValuesTest.testBytesBecomeTheirTextInAColumnOfText` failed without the fix.

**Cost.** None.
