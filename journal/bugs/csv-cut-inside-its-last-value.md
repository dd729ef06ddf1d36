# A CSV file that is cut inside its last value loads (no bug)

**Shown by** `n,lon,lat\n1,10.25,20.125\n2,11.25,5`, cut from `...,52.125`: `load` exits with 0 and stores `POINT(11.25 5)`. The promise then was that a file that is cut short always fails.

**Found by** an independent test of the promises.

**Cause.** Those bytes are also a whole file, since RFC 4180 lets the last line end be left out. So are those of any file that is cut at a line's end.

**Fix.** None is possible for all cuts: no reader can fail on one and load the other. Refusing every file without a last line end would catch the first kind, and refuse sound files that many programs write, so that is not done.
Cuts that leave an unsound row do fail the load, and so do those of compressed files.

PostgreSQL stores the `5` too, so this is now documented behaviour. `load` prints a note for a file whose last line has no line end.

**Test.** `OddFilesTest.testCutThatLeavesASoundRowLoadsWithARemark`.

**Cost.** None.
