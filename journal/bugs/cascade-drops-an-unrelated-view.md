# CASCADE dropped a view that never read the table

**Shown by** `DROP TABLE recent CASCADE`, which took a materialised view that only had a `WITH recent AS (...)`; likewise for a table `tables` and a view of `information_schema.tables`.
And a `WITH` query failed if a view of its name could not be read. Found by an independent test of the operator's tools.

**Cause** Every name in a `FROM` counted as a stored table's, whatever its schema and scope.

**Fix** Names that a `WITH` query or a system table takes do not count. A view that an earlier release made still lists them, so a `DROP` reads its text again, and corrects the list.

**Test** `ViewDependenciesTest`.

**Cost** A `DROP` parses the views that name its table; not measured. Until then such an earlier view still hinders an `ALTER TABLE` (0A000).
A user's own table named `spatial_ref_sys` or `geometry_columns` is still accepted, and hides PostGIS's, also from existing views.

**Attacked** by an independent test, at 49aeada9. 25 views and 10 writes with shadowing WITH names, tables named like system tables, temporary views, and views made by a real 0.1 were tried; the fix held, except that an administrator's DROP of another session's temporary table ignores that session's views (`drop-of-anothers-temporary-table-takes-the-wrong-one`).
