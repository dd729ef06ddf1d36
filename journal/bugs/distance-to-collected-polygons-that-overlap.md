# Points where collected polygons overlap were outside

**Shown by** `distance-to-collected-polygons-that-overlap` (480 points for 920) and `same-pair-twice-two-answers`.

**Found by** the review of 2ac506ec.

**Cause.** Fast paths, and RelateNG once prepared, take the parity of all rings, which is right only for a valid multipolygon.

**Fix.** `EdgeChains.suit` keeps such a shape from searches by fragments and from windowed overlays. The functions test each polygon apart
(`PreparedParts`), or by the exact arrangement.

**Test.** `IrregularShapesTest.partsThatOverlapHoldWhatAnyOfThemDoes`, `ExactAnswersTest`, and the random queries.

**Cost.** A computed multipolygon whose parts' boxes meet is checked for validity when it is prepared; not measured.

**Attacked.** Somebody else ran predicates, overlays, clips and buffers of overlapping and nested parts, small and giant, beside PostGIS. Each overlay gave
PostGIS's answer, or failed where that does.
