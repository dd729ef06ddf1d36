# An exported line of one point did not load again

**How it showed.** `ST_MakeLine` of one fix gives a line of one point. `load` refused the CSV and the GeoJSON that `query` had written of it.

**Cause.** WKT has no such line, in PostGIS either. The reader of GeoJSON refused it too, though PostGIS's takes it.

**Fix.** GeoJSON is read as in PostGIS. Where a file would have WKT, such a shape is written as hexadecimal WKB. Letting `load` take the WKT lost, since a line that was cut short looks the same.

**Test.** Four of the five cases of `RoundTripsTest.testTrackOfOneFixComesBack` failed without the fix.
