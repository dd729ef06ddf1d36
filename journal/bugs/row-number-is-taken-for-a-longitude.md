# A column `X` was taken for the longitude of a `Lat`

**Shown by** `load` of a CSV file with the columns `X,Lat,Long_`: it made points of `X`, which is what R calls its row numbers, and exited with 0.

**Found by** an independent test, as a lead, and shown by one of clients (`load-pairs-unrelated-coordinates`).

**Cause.** Each coordinate was looked for alone, in a list that ended with `x` or `y`.

**Fix.** `x` pairs only with `y`. Such a file has no geometry until `--longitude` and `--latitude` name its columns.

**Test.** `FilesTest.pairsXOnlyWithY`.

**Cost.** A file that does mean `x` and `lat` as a pair needs those options.

**Attacked** by an independent test, at 0a74dcbe. Loaded CSV files with eight mixes of x, y, lon and lat in their headers; each got the right pair, or no geometry.
