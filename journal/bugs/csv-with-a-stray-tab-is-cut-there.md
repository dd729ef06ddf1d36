# A stray tab was taken for the separator

**Shown by** `name,kind,count` with a tab at each line's end, by tabs beside the commas, and by `name; kind; Area,ha`: `load` cut them at the wrong mark, and exited with 0. 2ac506ec read them rightly.
And with `--rejects`, a file that was cut in `05-JAN-` was loaded. Found by an independent test of [the fix before](csv-of-few-columns-is-cut-elsewhere.md).

**Cause.** Only a tab straight after a comma counted as padding, and a semicolon before a space as little as a comma. The start of a time could hold no letters.

**Fix.** Tabs beside either mark, or at the end, do not count. Any unreadable last value with a digit counts as a cut.

**Then** `csv-with-semicolons-in-a-name-is-cut-there`, found by an independent test of this fix. Its first form gave such a semicolon more weight, and so cut `id,red; green; blue` wrongly. No weights get both files right.
That is undone: where a comma outweighs more semicolons that fit every row, the load fails and asks for a `sep=` line.

**Test.** `OddFilesTest.aTabBesideAnotherMarkOrAtTheEndDoesNotSeparate`, `whereOnlyItsAuthorCanTellTheSeparatorAFileIsRefused` and `aValueOfAnyTypeMayBeCut`.

**Cost.** A last value such as `12x` without a line end now fails the load. A cut that leaves only letters of a number or a time, as `Na`, is still set aside as a bad row.

**Attacked** by an independent test, at 5926286a. Of 11 odd files, three that db26b977 read as meant were cut elsewhere or refused at 5926286a (`csv-with-semicolons-in-a-name-is-cut-there`); eaeeb9e7 answers two of them, by reading only, and a TSV with the header `Area, ha` and a trailing tab is still cut at the comma.

**Attacked** by an independent test, at eaeeb9e7. Loaded some 20 files with commas and semicolons; small ambiguous ones were refused, but one over 64 KiB, one with a short row, and one headed `Name; Area, ha` were cut at the decimal comma with exit 0 (`csv-refusal-misses-large-files-and-ties`).

**Then** the refusal was widened for those: it needs only as many semicolons as commas, and most rows to fit them. Nobody has attacked that.
