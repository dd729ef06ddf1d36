# `load` cut a CSV file at the wrong mark

**Shown by** the header `name, kind (bird;mammal), lon, lat`, and by columns that are aligned with tabs after their commas: the load exited with 0, and stored other columns.
Found by an independent test of [the fix](load-misreads-odd-files.md) that caused it; no release had it. That test also showed two older gaps. With `--rejects`, a file that was cut within a uuid, JSON,
a second geometry or `Jan 5 2` was loaded, and so was one whose last row had another fault too. And `SEP=;`, `sep=|` or a line of spaces was taken for the header.

**Cause.** The separator was guessed from the header alone. The signs of a cut were too few, and were looked for after the row's other faults.

**Fix.** Of the header's marks, `CsvDialect` takes the one that most of the first rows have as often; only then does it go by the header ([since reversed](csv-of-few-columns-is-cut-elsewhere.md)). `RowFitter` looks for a cut first, and knows more signs.
Where two marks fit every row it is still a guess, which a `sep=` line overrules.

**Test.** `OddFilesTest.theRowsTellWhichOfTheHeadersMarksSeparates`, `aLineBeforeTheHeaderIsNotTakenForIt` and `aValueOfAnyTypeMayBeCut`.

**Cost.** More bad last rows without a line end fail the load instead of being set aside. Speed: not measured.

**Attacked** by an independent test, at e8c06345. Of 25 odd files, the fix cut several at the wrong mark that its parent had loaded rightly or refused ([what became of it](csv-of-few-columns-is-cut-elsewhere.md)), and some cuts still pass with --rejects ([what became of it](some-cuts-are-still-set-aside.md)).
