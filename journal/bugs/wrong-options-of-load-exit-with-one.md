# Wrong options of `load` exited with 1

**Shown by** `./geoquilt load t f.csv --label ""`, which exited with 1, where a wrong command line is promised 2. So did `--writers 0`, a `--machine` beyond `--machines`, `--machines` without a label, and `--replace` with several writers. The first was found by an independent test, the others by the author, by reading.

**Cause** They were checked while the command ran, like any failure.

**Fix** They are checked first, as errors of the command line.

**Test** `LoadCommandTest`.

**Cost** None.
