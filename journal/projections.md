# Projections

## The problem

Release 0.1 ran `ST_Transform` on Proj4J, and was tested on two dozen systems. Tried on all of them, 183 of the 4,355
EPSG codes that it answered were over 10 m from PostGIS, and 15 over 1 km. There were two causes. Some of Proj4J's formulas are
wrong: it ignores Mercator's `lat_ts`, and draws the sinusoidal projection on a sphere. And it has one datum shift for each code, where
PROJ has a list, and chooses for each point. No better table of PROJ strings can mend the second.

## The options

From 4326 to PostGIS's EPSG codes, the geocentric ones apart, at nine points of each area of use, against PROJ 9.1.1.
The counts are of every twentieth code, since SIS did not finish all 5,985 in 200 s. Times are of one core of a busy machine.
Other axis directions than PostGIS's count as errors.

| | Proj4J 1.4.1 | Apache SIS 1.7 | PROJ 9.1.1 | PROJ's tables, our formulas |
|---|---|---|---|---|
| refused; within 1 m; up to 10 m off; more | 37; 209; 33; 20 | 27; 227; 17; 28 | the reference | 0; 299; 0; 0 |
| ns a point: 3857, 32632, 3035, 27700 | 48, 195, 100, 220 | 29, 210, 188, 364 | 108, 163, 115, 497 | 90, 137, 148, 276 |
| the first transformation | 0.2 s | 3.8 s | | 0.4 s |
| size | 1.5 MB | 9.3 MB | 12 MB, and its libraries | 1.0 MB, and 2,600 lines |
| licence, beside EPSG's terms | Apache | Apache; HSQLDB's | MIT | ours; PROJ's and the grids' for the tables |
| a node needs | jars | jars; it starts a SQL database | a native library | jars |
| the same bits on every processor | not promised (`Math`) | not promised (`Math`) | not promised (libm) | `StrictMath` |

Of all 5,985 codes, Proj4J refuses 775, is within a metre for 4,164, and is over 10 m off for 419; ours refuses 28, and the rest are within a metre.
SIS chooses one shift for a pair of systems, from a later EPSG, so a difference from PostGIS is not always its mistake.
PROJ itself is right by definition, but a node must run from the jars alone, and two replicas with two versions of it would disagree.

## The choice

PROJ does the looking up once, in `src/main/crs/generate`: for each code its pipeline, and for each pair of datums the
shifts that it would consider. Package `crs` runs those pipelines, and repeats PROJ's choice among the shifts. A
parameter that no step reads is refused, so nothing unknown is ignored. `Transformation.apply` moves three doubles in place
and allocates nothing, so it can run on columns. (The azimuthal equidistant projection is the exception: it
calls GeographicLib, which allocates and uses `Math`.)

`TransformAgainstPostgisTest` compares every SRID of PostGIS in both directions, at 49 points of its area and 8 anywhere
on the globe; every SRID that may be paired with a text; and 1,000 random pairs that share a place (`-Dpairs=`).
Of the 8,499 SRIDs other than 4326, 8,111 are answered and agree; half of the rest are geocentric. So did 5,000 pairs. It takes two minutes on three cores.

## What failed, and wrong guesses

- **"The most accurate shift wins" is not the whole rule.** It left Sardinia 6 m off: between equally accurate shifts, the one whose
  box lies inside the other's wins. My first version of that let the boxes share an edge. Every code then agreed
  from 4326, but some 40 of 4,000 other pairs did not; the box must lie strictly inside.
- **Going through WGS 84 is not what PROJ does** for two other datums, so the table has 16,000 such pairs. Where PROJ would search again with
  narrower areas, or EPSG ties two projections by a formula, we refuse. Pairs are sampled, not all compared: there are 36 million.
- I thought that PostGIS's `proj4text` could be generated. Half of its rows differ from what GDAL writes today, most by a shift.
  `ST_Transform(geom, text)` uses that column, so it is answered only for datums that need no shift.
- A PROJ string is not run as written: Miller's goes onto the authalic sphere, and a cone with one parallel gains a second at the equator.
- I took PROJ 9.1's Cassini series to have a sign unlike Snyder's. It has not. Within every area of use both signs passed;
  only the points far outside told them apart.
- PostGIS's 900913 is 38 km from 3857 at 63° south. It is refused, with six other codes that PostGIS reads differently.

## Distances to an edge, measured

A distance to an edge on geography is within a centimetre of the ellipsoid's own answer for edges up to 1 km and distances up to 400 m. Beyond that, Geoquilt and PostGIS are both off by up to
23 parts per million of the distance, by 64 cm in the middle of a 100 km edge, and by up to 0.7% when two places in different directions are almost equally near. [Geography](geography.md) has the method.
