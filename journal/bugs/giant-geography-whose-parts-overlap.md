# Joins lost the points where the parts of a stored giant geography overlap

**Shown by** `giant-geography-whose-parts-overlap`: 400 of 600.

**Found by** the review of 2ac506ec.

**Cause.** A geography is not checked for validity, but a giant is cut into fragments by parity, and joins trusted those.

**Fix.** Such a giant has an unbounded bulge (`Geodesy.storedBulge`), like one that holds a pole, and so is searched whole. Its fragments
stay as they are, since tombstones find a row by them. Refusing it would have made old backups unrestorable.

**Test.** `IrregularShapesTest.soDoThoseOfAStoredGiantGeography`, `ChunkMessagesTest`.

**Cost.** The catalog's `TableIndex` has a new field, `rings_examined`. A geography table that lacks it, and may have polygons, is taken to have such
a shape: its joins fetch the giants that need it, but its remote probes go everywhere until it is copied. Loading a giant multipolygon may
check its validity once more. Not measured.

**Attacked.** Somebody else stored such a giant with release 0.1, upgraded, and ran outer, semi and nearest joins, one of them again after an `INSERT` and a `DELETE`. All gave the answers of PostGIS.
