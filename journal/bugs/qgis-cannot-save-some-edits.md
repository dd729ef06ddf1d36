# QGIS cannot save some edits

**Open.** Found by the tester of clients, and run again with QGIS beside PostGIS. Each fails with an error. In a transaction group, a refused edit can also take the earlier edits with it, and saving may still report success.
So can a second editor's 40001 or a duplicate key. QGIS's export with overwrite fails too. These have no test of their own.

| edit | here | PostGIS | cause |
|---|---|---|---|
| change a feature of a table without a key | 42703 | not offered | QGIS takes `oid` for the key, and an `UPDATE` has no such column |
| add one, if a serial column is not the key | 42883 | saved | QGIS calls `nextval`, which an `INSERT` cannot |

An identity that is not the key fails in PostGIS too.

**Not mended.** An `UPDATE` gives a row another `oid`, so allowing the first would lose later edits silently. The second needs `nextval` as a function of any query, which was not built.

**Mended.** Adding a feature whose key is an identity got 23502: QGIS looks for the sequence in `pg_class`, which now lists those of identities.
If it is set to evaluate defaults, it sends `SELECT nextval(...)`, whose 42883 cost a transaction group its edits (`qgis-evaluates-nextval-in-its-transaction`, found by a developer's sweep of QGIS). That one statement now draws a number.
The tests are `qgisFindsTheDefaultOfAnIdentity` and `qgisCanEvaluateTheDefaultOfAKey`; the cost was not measured.
So is [a number for an identity `ALWAYS`](qgis-loses-edits-with-an-identity-always.md).

**Test** The two expected failures of this name in `CatalogForToolsTest`.

**Attacked** by a tester who did not write the fix, at 9072ce14. Called `SELECT nextval` after rollbacks and renames, read-only, prepared, under a label, and from four sessions beside inserts; no number came twice. QGIS itself was not run.

**Attacked** by a tester who did not write the fix, at 66c424be. Real QGIS added features in 24 mixes of key, transaction group and evaluated defaults; with a serial or an identity BY DEFAULT it stored what PostGIS does, and `nextval` repeated no number beside savepoints, alterations, labels and a second session. With an identity ALWAYS and transaction groups, a refused feature still took the earlier edits with it, and saving reported success (`qgis-loses-edits-with-an-identity-always`, since mended).
