# Geometries sorted by their bytes

**Shown by** `geometries-sort-by-bytes`: batches cut from that order were scattered.

**Found by** the review of 2ac506ec.

**Cause.** `ValueOrder` had no case for shapes.

**Fix.** `ShapeOrder` follows PostGIS's Hilbert curve and its ties. For a geography it takes the centre of the box in space.
Equality is as before.

**Test.** `ShapeOrderTest`. The sweep and `conformance/smith` no longer excuse the order.

**Cost.** No format changes. Speed not measured.

**Attacked.** Somebody else sorted lines that cross the antimeridian, whose order was not PostGIS's while their boxes were taken in degrees
(`ShapeOrderTest.geographiesSortByTheirBoxesInSpace`). A geography's place now costs a pass of trigonometry over its edges (not measured), so `=` compares only bytes.
