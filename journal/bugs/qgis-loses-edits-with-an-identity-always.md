# QGIS lost edits with an identity `ALWAYS`

**Shown by** an independent test of clients, with QGIS in a transaction group and a key `GENERATED ALWAYS AS IDENTITY` that was evaluated or typed in.
A feature was changed, adding one failed, and saving reported success. The change was not stored.

**Cause** QGIS sends `INSERT ... OVERRIDING SYSTEM VALUE`, which was refused, and the transaction went with it.

**Fix** The clause is accepted. The counter moves past the given value, as for any serial column. A column that is generated from others still takes none, and `OVERRIDING USER VALUE` is still refused.

**Test** `DefinitionsTest.overridingGivesAValueOnlyToAnIdentity` and `CatalogForToolsTest.qgisCanStoreTheNumberThatItHasDrawnForAnyIdentity`.

**Cost** No format changes. Speed: not measured.

**Attacked** by an independent test, at 8d1830c9. Sent `OVERRIDING SYSTEM VALUE` with lists, queries, `WITH` and `RETURNING`, under a label and from two sessions; keys stayed unique, the counter moved on, and plain inserts and alterations worked. QGIS itself was not run.
