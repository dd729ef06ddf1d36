# LATIN6, LATIN8 and some letters of SJIS were refused

**Found by** an independent test of files.

**How it showed.** The first two were unknown, and a letter such as ① made a bad row.

**Cause.** Java lacks the two, and its Shift_JIS lacks the letters that Windows adds.

**Fix.** `LatinCharset` has the two tables, and `ExtendedShiftJis` those letters. A first fix took code page 932 for Shift JIS, which changed the minus and six other signs (`shift-jis-changes-its-signs`). `BIG5` stays as it is, since Windows gives some of its bytes other letters; the hint names `CP950`.

**Test.** `FaithfulValuesTest.testRarerCodePagesAreThoseOfPostgres` failed without the fix, and `testShiftJisKeepsEverySignOfItsStandard` with the first one.

**Cost.** None.
