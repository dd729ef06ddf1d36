# A file with only NULLs made the other files' numbers text

**Shown by** the case `null-typed-part-makes-numbers-text`: `max(n)` of 9 and 10 was 9.

**Found by** an independent test of files.

**Cause.** Parquet's null type fell to the default, which is text.

**Fix.** It now says nothing about the column's type.

**Test.** `FaithfulValuesTest.testColumnOfTheNullTypeTakesTheOtherFilesType`. Without the fix, the maximum was 9.

**Cost.** None.
