# LATIN6, LATIN8 and some letters of SJIS were refused

**Found by** an independent test of files.

**How it showed.** The first two were unknown, and a letter such as ① made a bad row.

**Cause.** Java lacks the two, and its Shift_JIS is narrower than PostgreSQL's, which is that of Windows.

**Fix.** `LatinCharset` has the two tables, and `SJIS` and `Shift_JIS` mean code page 932. `BIG5` stays as it is, since Windows gives some of its bytes other letters; the hint names `CP950`.

**Test.** `FaithfulValuesTest.testRarerCodePagesAreThoseOfPostgres` failed without the fix.

**Cost.** A few signs, such as the wave dash, now get the code points that Windows and PostgreSQL give them.
