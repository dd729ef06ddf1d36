# The loader changed what files say in seven ways

**Shown by** the case `loader-changes-what-files-say`: all seven of its trials went wrong.

**Found by** the review of the known faults at 7e613a31.

**Cause.** A column `epsg` was not read. A missing column was sent as NULL, though it had a default. `1E5` and `10E4`, or `1.10` and `1.1`, became equal doubles. A comma in a name such as `Area, ha` was taken for the separator.

**Fix.** `SystemColumn` gives each row its system. A projected code beside columns named as degrees is not theirs, and one beside other numbers that could be degrees [is refused](degrees-are-read-as-metres.md).
A column with a default is left out of the `COPY`. Digits around a bare `E` count as a code, unless the column also has a quantity. A column is `numeric` if its fractions differ in length and one ends in a needless zero.
If the header has its comma only before a space, bars that fit the rows are the separator. If the header also has a tab, and every row is one number with a decimal comma, the file is refused until `sep=` decides.
Without the tab it is still cut, because [a refusal also stopped](plain-folders-and-files-are-refused.md) `id, count` over `1,5`.

**Test.** `DeclaredPlacesTest.testColumnOfCodesIsObeyedInEveryRow`, and in `FaithfulValuesTest` `testMissingColumnGetsItsDefault`, `testCodesThatLookLikeNumbersStayApart`, `testBarsSeparateBesideACommaInAName` and `testLoneColumnIsNotCutAtItsDecimalCommas`. All failed without the fixes.

**Cost.** Some new columns are `numeric` or `text` where they were `double precision`.

Two trials have files of their own: [rows of NULLs](null-row-is-skipped-in-csv.md) and [failed writers](failed-writers-leave-a-table.md).
