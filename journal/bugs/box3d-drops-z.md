# A cast to box3d dropped Z

**Shown by** `box3d-drops-z`.

**Found by** the review of 2ac506ec.

**Cause.** `box3d` is another name for `box2d`.

**Fix.** The cast of a shape with Z is refused (0A000), as a literal was.

**Test.** `IrregularShapesTest.aBox3dTakesNoZ`.

**Cost.** None.

**Attacked.** Somebody else assigned a point with Z to a `box3d` column, which dropped it. Such a column is now refused (0A000;
`IrregularShapesTest.aColumnCannotBeABox3d`). Those that exist are `box2d` already.
