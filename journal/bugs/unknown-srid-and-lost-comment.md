# An unknown SRID was accepted, and the removal of a comment was lost

**Shown by** `SELECT UpdateGeometrySRID('t', 'g', 43260)`, which relabelled all rows. And by `BEGIN; INSERT INTO w ...`, another session's `COMMENT ON TABLE w IS 'B'`, then `COMMENT ON TABLE w IS NULL; COMMIT`, after which the comment was still there. Found by an independent test of definitions.

**Cause** The SRID was not looked up. The commit compared the comments with those of the transaction's first write, and saw no change.

**Fix** The first fails with 22023 (P0001 in PostGIS), and the second with 40001, as any other comment did.

**Test** `DefinitionsTest.rowsAreNotRelabelledWithAnUnknownSystem` and `theRemovalOfANewerCommentIsNotPassedOver`.

**Cost** Not measured.

**Left** The same test saw two statements work that PostgreSQL refuses. `COPY` fills a materialised view that has no rows yet, which the restore of an earlier release needs. `DROP DEFAULT` ends an identity `BY DEFAULT`, for which there is no `DROP IDENTITY` here.

**Attacked** by an independent test, at 5926286a. Nine SRIDs were accepted or refused as by PostGIS, a table with an unknown one restores and can be relabelled, and ten interleavings brought no needless 40001, but under `REPEATABLE READ` the removal of a comment made since the snapshot is still acknowledged and leaves it.
