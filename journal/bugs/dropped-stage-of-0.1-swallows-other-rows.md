# A label of release 0.1 swallowed other rows that came through a dropped or temporary table

**Shown by** `CREATE TABLE z ...; INSERT INTO z ...; TRUNCATE t; INSERT INTO t TABLE z; DROP TABLE z`, committed under a label on 0.1 and sent after the upgrade with other rows. They were acknowledged and not stored.
The same with a temporary `z`, and without the `TRUNCATE` if `t` had had deletions. Found by an independent test of scripts and swaps, in [an earlier fix](label-of-release-0.1.md).

**Cause** The first part, by which such a load's rows are known, went to `z`. Only a table that the load left empty was taken for a staging table.

**Fix** A load that writes to a temporary table, or drops or truncates rows of its own, must find all its rows in its other tables too.

**Test** `EarlierLabelsTest.rowsThatCameThroughATableThatDoesNotLastMustAllBeStored`. On a real 0.1, the four such loads got 55000 with other rows, and their true retries succeeded.

**Cost** A true retry of such a load gets 55000 once some of its rows are gone, or if it computes others. One more query for each table; not measured.

**Attacked** by an independent test, at eaeeb9e7. Committed ten loads on a real 0.1 (dropped, temporary, truncated, emptied and renamed staging tables, and plain ones) and upgraded; every true retry succeeded, with ordinary work after it, and other rows always got 55000 and changed nothing.
