# A lone column was cut at its decimal commas

**Found by** an independent test of files.

**How it showed.** `Area, ha` over `12,5` became two columns of integers.

**Cause.** The same bytes can be two columns, and a refusal of all such files [had stopped ordinary ones](plain-folders-and-files-are-refused.md).

**Fix.** Such a file is refused until `--decimal-mark` or a `sep=` line decides, unless it proves two columns. Names such as `lon, lat` do, and so do rows that no program writes as decimals, such as `1,5` with `2,70`.

**Test.** `FaithfulValuesTest.testLoneColumnWithoutATabIsNotCutAtItsDecimalCommas` and `testDecimalMarkSettlesALoneColumn` failed without the fix.

**Cost.** Two columns of integers may need the option, if only the header has a space after its comma.
