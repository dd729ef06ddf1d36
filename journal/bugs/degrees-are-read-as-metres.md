# Degrees were read as metres

**Shown by** the case `degrees-are-read-as-metres`: a point in Poland was stored in Gabon.

**Found by** an independent test of the fixes to files. Those fixes had caused it.

**Cause.** A `.prj` or a column of codes governed whichever coordinates were chosen. It may describe other columns, or an image.

**Fix.** A projected system never governs columns that are named as degrees. If a column gives one beside numbers that could be degrees, the row is refused until `--from-srid` decides.

**Test.** `DeclaredPlacesTest.testProjectedPrjDoesNotGovernDegrees`, `testProjectedDatumOfADescriptorDoesNotGovernDegrees` and `testProjectedCodeBesidePossibleDegreesIsRefused`. All failed without the fix.

**Cost.** None.
