# A wide geography was inside out, and the world's envelope held nothing

**Shown by** `wide-geography-is-inside-out` and `world-envelope-as-geography-is-empty`.

**Cause.** The outside was taken to hold the antipode of the rings' mean, which is sure only within a hemisphere. An edge between antipodes
has no arc.

**Fix.** A wider polygon is the side of its shell that has its holes, or else the smaller side. An edge between antipodes fails (22023)
where it is used, not where it is loaded, so that old backups restore.

**Test.** `WideGeographyTest`, `IrregularShapesTest.anEdgeBetweenAntipodesIsAnError`.

**Cost.** A stored row with such an edge now fails the joins that reach it, until it is mended.
