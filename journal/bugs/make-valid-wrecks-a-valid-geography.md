# `--make-valid` changed a valid geography across the date line

**Found by** an independent test of the latest fixes to files.

**How it showed.** A polygon from CSV got another shape and area.

**Cause.** It was repaired in the plane, unless its file declared spherical edges.

**Fix.** For a geography column, a shape that spans over 180° is repaired only if its file declares planar edges.

**Test.** `DeclaredPlacesTest.testRepairLeavesAGeographyAcrossTheDateLineAlone` failed without the fix.

**Cost.** An invalid one of that kind is not repaired.
