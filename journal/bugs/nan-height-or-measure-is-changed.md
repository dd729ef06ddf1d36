# A Z or M of NaN changed the stored shape

**Shown by** `nan-height-or-measure-is-changed`: it became 0, or took all the heights with it.

**Found by** the review of 2ac506ec.

**Cause** To JTS a NaN is a missing ordinate, and `Dimensions` follows that for what JTS computes.

**Fix** `Dimensions.vertices`, by which every reader and constructor makes vertices, refuses it (0A000); so does the reader of FlatGeobuf. Keeping it lost: every function that copies vertices would have to tell a given NaN from a missing one.

**Test** `LoadedValuesTest.aHeightOrMeasureOfNanIsRefused`.

**Cost** Such shapes, which PostGIS takes, are refused. No release stored one. Speed: one more pass over Z and M, not measured.

**Attacked.** Someone who did not write the fix passed the results of overlays and other functions of shapes with Z and M through 15 more functions and into a table, 1,456 statements in all; none was refused for a NaN.
