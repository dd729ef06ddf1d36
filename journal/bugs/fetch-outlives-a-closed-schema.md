# A FETCH outlived a closed schema

**Found by** an independent test of the first fixes of rights.

**How it showed.** After `REVOKE USAGE ON SCHEMA`, a held cursor still gave rows.

**Cause.** Name resolution checked that privilege without recording it.

**Fix.** It is recorded for each table that the statement names.

**Test.** `OldSnapshotRightsTest.aClosedSchemaStopsTheNextFetch` got no error on release 0.3.

**Cost.** None was measured or is expected.
