# Parameters after `+init` were ignored

**Found by** an independent test of the latest fixes to files.

**How it showed.** Metres beside `+init=epsg:2263 +units=m` were read as feet.

**Cause.** Only the code was read.

**Fix.** Each further parameter must repeat what the code says, or the row is bad.

**Test.** `DeclaredPlacesTest.testParametersAfterInitMustAgreeWithItsCode` failed without the fix.

**Cost.** None.
