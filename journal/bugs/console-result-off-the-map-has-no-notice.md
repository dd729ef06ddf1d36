# A result beyond the map had no notice

**Found by** an independent test of the console.

**How it showed.** A point at 183.5 degrees in NZGD2000 sent the map to an empty place.

**Cause.** Only the SRIDs 0 and 4326 were checked.

**Fix.** Every shape is checked after its reprojection.

**Test.** `ConsoleTest.testPointBeyondTheMapInAnotherDatumHasNoShape` failed without the fix.

**Cost.** None.
