# Geometries sorted by their bytes

**Shown by** `geometries-sort-by-bytes`: batches cut from that order were scattered.

**Cause.** `ValueOrder` had no case for shapes.

**Fix.** `ShapeOrder` follows PostGIS's Hilbert curve and its ties. For a geography it takes the centre of the box in degrees, where PostGIS
takes it in space. Equality is as before.

**Test.** `ShapeOrderTest`. The sweep and `conformance/smith` no longer excuse the order.

**Cost.** No format changes. Speed not measured.
