# A search lost rows whose latitude the cast to geography folds

**Shown by** `search-through-a-cast-that-folds-the-latitude` (11 rows for 22) and `distance-sphere-skips-the-cast-to-geography` (7,991 km
for 100 m).

**Found by** the review of 2ac506ec.

**Cause.** `BatchIndex.mayReach` pruned by the coordinates before the cast, and `ST_DistanceSphere` made no cast at all.

**Fix.** A row off the globe is not pruned. `ST_DistanceSphere` checks SRIDs as the cast does. It, `ST_DistanceSpheroid` and
`ST_LengthSpheroid` fold coordinates into range.

**Test.** `IrregularShapesTest.aLatitudeBeyondThePoleIsFoundWhereItIsFoldedTo`, `OddShapesTest`.

**Cost.** `ST_DistanceSphere` now fails (22023) for a system that is not of longitudes and latitudes on Earth.

**Attacked.** Somebody else joined points, second columns and boxes beyond the pole and the antimeridian by every distance on the globe, also nearest first, beside PostGIS. Those held.
But the check refused all systems of degrees but seven, such as France's 4171, which had worked. Each now has the sphere of its own ellipsoid, as in PostGIS
(`IrregularShapesTest.anySystemOfDegreesHasDistancesOnItsSphere`).
