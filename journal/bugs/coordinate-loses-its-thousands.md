# A coordinate lost its thousands

**Shown by** the case `coordinate-loses-its-thousands`: `412.345;5.654.321` was stored 412 km off.

**Found by** an independent test of files.

**Cause.** Coordinates had a reader of their own, which took a number with one point as it stood. The fast reader had a third.

**Fix.** `Spellings.coordinate` uses the mark that the file proves, as other numbers do. A coordinate with two points proves that points group digits. The fast reader gives up on three decimals, by the test that it uses for other numbers.

**Test.** `DeclaredPlacesTest.testCoordinateKeepsItsThousands`, with one such row for each reader. Without the fix, both were wrong.

**Cost.** Projected coordinates with exactly three decimals take the slower reader.
