# `restore --table` left out the added reference systems

**Found by** an independent test of backups, by reading.

**How it showed.** `ST_Transform` of a restored table failed for its SRID. A full restore was refused if anybody had added a system to the cluster, which GDAL does unasked.

**Cause.** `spatial_ref_sys` is stored as an ordinary table, so it was either not chosen, or its name was taken.

**Fix.** In both cases `SavedSystems` adds the rows that the cluster lacks. It names an SRID that the cluster defines otherwise, and leaves that as it is, since other tables may use it.

**Test.** `RestoredSystemsTest`, whose three tests failed without the fix.

**Cost.** The systems are committed before the tables, so a restore that fails later leaves them behind.
