# Coordinates on WGS 84 were shifted by another pair's datum

**Shown by** the case `datum-is-shifted-twice`: `lon_wgs84` and a footprint moved by 460 m.

**Found by** an independent test of the fixes to files. Those fixes had caused it.

**Cause.** The row's system governed every geometry.

**Fix.** A name that says WGS 84 wins, and a footprint follows `footprintSRS`.

**Test.** `DeclaredPlacesTest.testColumnsWithASystemOfTheirOwnAreNotShifted`, which failed without the fix.

**Cost.** None.
