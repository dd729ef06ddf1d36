# CP932 was read as IBM's page

**Shown by** the case `cp932-is-read-as-ibm`: 檜原村 was stored as 桧原村.

**Found by** an independent test of files.

**Cause.** To Java, `CP932`, `CP949` and `CP874` are IBM's pages. GDAL and everybody else mean those of Windows.

**Fix.** `TextEncodings.named` treats them as it does the bare numbers.

**Test.** `FaithfulValuesTest.testCodePagesAreThoseOfWindows`. Without the fix, one text changed and two were refused.

**Cost.** None.
