# A stray tab was taken for the separator

**Shown by** `name,kind,count` with a tab at each line's end, by tabs beside the commas, and by `name; kind; Area,ha`: `load` cut them at the wrong mark, and exited with 0. 2ac506ec read them rightly.
And with `--rejects`, a file that was cut in `05-JAN-` was loaded. Found by the tester of [the fix before](csv-of-few-columns-is-cut-elsewhere.md).

**Cause.** Only a tab straight after a comma counted as padding, and a semicolon before a space as little as a comma. The start of a time could hold no letters.

**Fix.** Tabs beside either mark, or at the end, do not count. Any unreadable last value with a digit counts as a cut.

**Then** `csv-with-semicolons-in-a-name-is-cut-there`, found by the tester of this fix. Its first form gave such a semicolon more weight, and so cut `id,red; green; blue` wrongly. No weights get both files right.
That is undone: where a comma outweighs more semicolons that fit every row, the load fails and asks for a `sep=` line.

**Test.** `OddFilesTest.aTabBesideAnotherMarkOrAtTheEndDoesNotSeparate`, `whereOnlyItsAuthorCanTellTheSeparatorAFileIsRefused` and `aValueOfAnyTypeMayBeCut`.

**Cost.** A last value such as `12x` without a line end now fails the load. A cut that leaves only letters of a number or a time, as `Na`, is still set aside as a bad row.
