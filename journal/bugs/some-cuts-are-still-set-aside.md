# More cut CSV files were loaded

**Shown by** a last row without a line end that ends in `a0ee`, `POI`, `\x0af` or `1 da`: with `--rejects` it was set aside, and the load exited with 0 (P16).
Found by an independent test of [the fix before](csv-with-comma-and-space-is-cut-elsewhere.md).

**Cause.** A pattern listed what a cut may leave, and no pattern lists that for every type.

**Fix.** Any such value that cannot be read counts as a cut. Only numbers, truth values and times keep the pattern, so that a last `never` is still set aside.

**Test.** `OddFilesTest.aValueOfAnyTypeMayBeCut`.

**Cost.** A whole file whose last value is bad, of one of the other types, and has no line end, fails. Adding the line end cures it.

**Attacked** by an independent test, at e78dc49d. Cuts in a uuid, an interval, bytes, JSON, an array and a geometry failed the load, and whole files without a line end loaded, but a time or number that was cut in its letters (`10:00:00 U`, `05-JAN-`, `Na`) was still set aside ([mostly mended since](csv-with-a-stray-tab-is-cut-there.md)).
