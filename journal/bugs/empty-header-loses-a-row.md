# A CSV file whose header was `""` lost its first row

**Shown by** `load-pairs-unrelated-coordinates`: of three rows under that header, two were stored.

**Found by** an independent test of clients.

**Cause.** The header was passed over as a blank line, and the first row taken for it.

**Fix.** Only lines that are blank in the text are passed over.

**Test.** `OddFilesTest.anEmptyNameInQuotesIsAHeader`.

**Cost.** None that was measured.

The same script shows a GBIF file that pandas has saved again, whose quotes stay in the values. GBIF itself writes such marks as data, so the bytes do not tell; [files.md](../../docs/files.md) now gives the rule, and the way round it.

**Attacked** by an independent test, at 12a2db0a. Files with an empty or blank name in quotes after a byte order mark, blank lines, CRLF or bare CR kept all their rows. A line of one tab before a header with commas fails the load, as it did at 0e6dd529.
