# One bad row chose another separator

**Shown by** `site;Area, ha;note;lon;lat` with decimal commas and one short row: `load` cut the file at its commas, and exited with 0. Sound files of two columns, as `site,kinds (bird;mammal)`, were cut wrongly too.
Found by an independent test of [the fix](csv-with-comma-and-space-is-cut-elsewhere.md) that caused it; no release had the first.

**Cause** The number of rows that fit a mark ranked above the header.

**Fix** The header decides. Marks in brackets do not count, and those before a space count less. The rows refute a mark only if none has it as often as the header, and some lack it altogether.

**Test** `OddFilesTest.aMarkWithinNamesAndValuesDoesNotSeparate` and `badRowsDoNotChooseAnotherSeparator`.

**Cost** It is still a guess, which a `sep=` line overrules. A sound file whose header misleads now mostly fails on its first row.

**Attacked** by an independent test, at e78dc49d. Of 32 small files, loaded by this build and by 2ac506ec, some with a tab beside their commas, or with two spaced marks beside a bare one, were now cut at the wrong mark with exit code 0 ([since mended](csv-with-a-stray-tab-is-cut-there.md)).
