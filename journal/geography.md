# Distances on geography follow PostGIS, not the ellipsoid's own edges

**Problem.** The design asks for two things: metres on WGS 84 within a centimetre, and rows that
equal PostGIS's. I assumed that they agree. PostGIS treats an edge as a great-circle arc, picks the
nearest two places on a sphere, and only then measures on the ellipsoid; I expected that to be
within a centimetre for any short edge. A test against a search along GeographicLib's geodesic
failed at once: 1.3 cm at a distance of 675 m.

**How far apart they are.** The worst of 1,000 random cases each, between 80° S and 80° N, with the
point placed square to the ellipsoid's geodesic:

| edge | distance | PostGIS's method is off by |
|---|---|---|
| 100 m | 100 m | 2 mm |
| 1 km | 400 m | 9 mm |
| 1 km | 10 km | 23 cm |
| 10 km | 500 m | 1.2 cm |
| 100 km | 500 m | 64 cm |
| 1,000 km | 500 m | 65 m |

Reasoned, not measured: when two places in different directions are almost equally near, the sphere
can pick the wrong one, which costs up to 0.7%.

**Options.** Either the ellipsoid's own edges, by iterating on GeographicLib for every edge that
might be nearest, or PostGIS's method. Only the second was built. With the first, any pair inside
the bands above would join here and not in PostGIS, or the reverse.

**Chosen.** PostGIS's, because a user can check rows against PostGIS and has nothing else to check
them against. This is a miss against "within a centimetre" if that is read as the ellipsoid's own
edges, and docs/sql.md says so. On the 500 cases of the test that failed, PostGIS 3.3 is itself up to
1.8 cm from the ellipsoid's answer, so that test asked for other rows than PostGIS's. The same cases must now be within a
millimetre of a running PostGIS, and the centimetre is tested on edges up to 1 km and distances up to 400 m. On Natural
Earth's countries, coasts and towns, across the antimeridian and around the South Pole, the joins in
`map_queries.sql` return PostGIS's rows.

**Speed.** One geodesic on the ellipsoid costs 1.0 µs. A radian is between 6,335 and 6,400 km
everywhere, so the angle decides a test unless it is within 1% of the limit; the edges lie under a
tree of boxes in space, which has no seam at the antimeridian or the poles. Thread CPU time, on a
shared and overloaded machine:

| polygon | prepare | is a nearby point within 500 m? | `bulge` |
|---|---|---|---|
| 12 vertices | 1.3 µs | 0.33 µs | 0.12 µs |
| 6,000 vertices | 660 µs | 0.76 µs | 11 µs |
