# Rows of many SRIDs filled the catalog

**Shown by** `many-srids-fill-catalog`: 586 tables of 2,500 rows, each row with its own SRID, stopped a coordinator of 256 MiB, and so the cluster.

**Found by** the review of 2ac506ec.

**Cause.** A part's `GeometrySummary` had a box for every SRID, and each merge copied them all.

**Fix.** It lists the 32 least, and one box for the rest under a number that no shape has. A summary already listed SRIDs of rows that are gone, so a join measures the real ones when there are several; one that is not listed then gets
that box. Parts that were stored with more are abridged as they are read. No load is refused.

**Test.** `ManySridsTest`.

**Cost.** A join on one of the unlisted SRIDs prunes by a larger box; not measured. Format: earlier builds do not know that number, and must not plan joins on such a table.

**Attacked.** Somebody else ran windows, joins and nearest joins on unlisted SRIDs of a table with 50, also after deleting all the others. All were PostGIS's.
