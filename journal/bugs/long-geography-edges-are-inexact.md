# A distance to a long geography edge is inexact (by design)

**Found by** the first test of [distances on geography](../geography.md).

**How it shows.** The distance to an edge of 1,000 km is up to 65 m from that to the ellipsoid's geodesic. PostGIS has the same error.

**Why it stays.** Geoquilt promises both the centimetre on WGS 84 and PostGIS's distance within a centimetre. Where those two lie 65 m apart, no answer keeps both.
Following the ellipsoid would make joins give other rows than PostGIS's. PostGIS is the reference, and the manual names the exception, so this counts as no bug.
A draft cut each edge into arcs of 5 km, and chose the nearest place on the ellipsoid. It passed the test below, but failed nine others, eight of them comparisons with a running PostGIS. It was not kept.

**Test.** `GeodesyTest.testDistanceToALongEdgeIsWithinACentimetreOfTheEllipsoidsOwn` is expected to fail.
