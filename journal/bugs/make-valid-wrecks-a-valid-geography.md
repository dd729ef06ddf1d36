# `--make-valid` changed a valid geography across the date line

**Found by** an independent test of the latest fixes to files.

**How it showed.** A polygon from CSV got another shape and area.

**Cause.** It was repaired in the plane, unless its file declared spherical edges.

**Fix.** For a geography column, a shape with an edge across the date line is repaired only if its file declares planar edges. A first fix went by the envelope, and so skipped countries with parts on both sides (`make-valid-skips-a-country-at-the-date-line`).

**Test.** `DeclaredPlacesTest.testRepairLeavesAGeographyAcrossTheDateLineAlone` failed without the fix, and `testRepairMendsAGeographyWithPartsOnBothSidesOfTheDateLine` with the first one.

**Cost.** An invalid one of that kind is not repaired.
