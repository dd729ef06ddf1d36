# A given encoding overruled a byte order mark

**Found by** an independent test of files.

**How it showed.** Under `PGCLIENTENCODING=WIN1252`, a CSV file with the mark of UTF-8 was stored garbled.

**Cause.** The mark was looked for only after decoding.

**Fix.** The mark goes first.

**Test.** `FaithfulValuesTest.testByteOrderMarkGoesBeforeAGivenEncoding` failed without the fix.

**Cost.** None.
