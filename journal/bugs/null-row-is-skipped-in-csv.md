# A row of NULLs was lost between `query` and `load`

**Shown by** a trial of the case `loader-changes-what-files-say`: `query` wrote such a row as a line of commas, and `load` skipped it with exit code 0.

**Found by** the list of known faults, since the manual admitted it.

**Cause.** The line has the same bytes as a spreadsheet's empty row, which must stay skipped.

**Fix.** A file that has such a row gets needless quotation marks around its second name (`NullRowMark`), and `load` keeps the empty rows of a file with that mark. Every other CSV reader sees the same header. Files without such a row keep their bytes. These options lost:

- A refusal in `load` would stop most spreadsheets, and one in `query` would stop `SELECT min(a), max(b)` over no rows.
- A text such as `\N` or `""` in the row becomes a value in text columns, or an error in PostgreSQL's `COPY`.
- Another line end for that row is an error in `COPY`.
- A mark on every export would change the header for scripts that split it themselves.

**Test.** `FaithfulValuesTest.testOwnCsvKeepsARowOfNulls` and `testOwnCsvKeepsItsRowsOfNulls` failed without the fix. `testEmptyRowsOfASpreadsheetAreSkipped` guards the other side.

**Cost.** Such a file is copied once more. The export is refused if its second name needs quotes anyway, or its first starts with `#`.

**Left.** Standard output was [mended later](piped-null-row-is-skipped.md). A spreadsheet that quotes only its second name, without need, gets rows of NULLs.
