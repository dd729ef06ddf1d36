# A cut CSV file loaded with only a note

**Found by** an independent review of the manual, which promises to keep every value or fail.

**How it showed.** A file that ended in `45.12` in place of `45.123456` loaded that latitude, with exit code 0.

**Cause.** A cut was refused only if it left a value that could not be parsed.

**Fix.** Refusing every file without a last line end would refuse what editors and spreadsheets save. So `CsvEnding` asks the rows before: the last value counts as cut if it has fewer characters, or fewer decimals, than each of the 100 to 1,000 before it. If rows come in no special order, a whole value does that at most once in 101 files for each measure, and far less often where lengths repeat. The message says that a line end settles it.

**What stays.** A cut at a line's end, in a file of under 100 rows, or to a length that nearby rows have too, cannot be told from a whole file. The last two get the note.

**Test.** `OddFilesTest.testCutInTheLastValueShowsBesideTheRowsBeforeIt` failed without the fix.

**A cut inside a doubled quote.** An independent test cut a file between the two halves, so that the first closed the field, and the check was skipped. A closing quote now proves nothing if the column's earlier values hold quotes. `OddFilesTest.testCutBetweenTheHalvesOfADoubledQuoteIsRefused` failed without that.
