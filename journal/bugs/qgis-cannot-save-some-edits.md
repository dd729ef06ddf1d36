# QGIS could not save some edits

**Shown by** real QGIS 3.22 beside PostGIS. In a transaction group, a refused edit could take the earlier edits with it.

| edit | cause | fix |
|---|---|---|
| add a feature with a duplicate key | it was found at the commit, which lost the session | [each statement checks its keys](../keys-and-conflicts.md) |
| change a feature while somebody changes another | conflicts were by table | [conflicts by row](../keys-and-conflicts.md) |
| save again after a failed save | a `COMMIT` outside a block only warned | [it fails](../commit-of-a-failed-block.md) |
| change a feature of a table without a key (42703) | QGIS took `oid` for a key, which an `UPDATE` changes | `pg_attribute` lists `ctid` instead, and QGIS offers no such change |
| export with overwrite | `SELECT DropGeometryTable(...) FROM pg_class ...` was no function | it is a statement, which drops the table if its `FROM` has a row |
| add a feature, if a serial column is not the key (42883) | `nextval` was no function | sequences are relations |

Just to take `oid` away would not do: QGIS refuses to open a table that has no key, `oid` or `ctid`. It reads `ctid` as a binary integer, so a bigint serves,
but it asks for one feature by `ctid = '(block,offset)'`, which `RowIdColumn` turns back into the id.

**What is left.** There are no locks. If somebody else first commits the same feature or the same new key, the whole session of a transaction group fails, where PostgreSQL would have made the other wait.
QGIS's `commitChanges()` returns true even then; the failure comes by its `commitError` signal, which the application shows.

**Test** The tests `testQgis...` in `ToolsTest`, which run `qgis_saving.py`. On cab2c210 its scenes `duplicate_key` and `other_row` stored nothing, `no_key` offered changes, and the export failed.

**Earlier.** Adding a feature whose key is an identity got 23502, until `pg_class` listed the identity's sequence. So was [a number for an identity `ALWAYS`](qgis-loses-edits-with-an-identity-always.md) mended.
