# --layer left out compressed files

**Shown by** the case `layer-leaves-out-compressed-files`: `birds.csv.gz` was skipped without a note.

**Found by** an independent test of the fixes to files.

**Cause.** Its stem was taken to be `birds.csv`.

**Fix.** The stem without the compression counts too.

**Test.** `PassedOverFilesTest.testLayerTakesCompressedFilesToo` failed without the fix.

**Cost.** None.
