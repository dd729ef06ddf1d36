# A column that was added during an upgrade made its table unreadable

**Mended.** An independent test of upgrades found it at 7e613a31. In an upgrade from release 0.1, a gateway serves before the workers have rewritten their segments, and `ADD COLUMN` needs no worker. Every worker afterwards refused the table's segments.

**Cause.** A segment of release 0.1 does not name its cluster, so the migration compares it with the catalog. It wanted the table's present columns.

**Fix.** It admits each schema that the table has had. The catalog records the position of every added column, so that is no guess.
The refused files were left untouched. A worker that this bug has hit adopts them if it is started with the file that vouches for a directory of release 0.1.

**Test.** `UpgradeTest.testColumnMayBeAddedBeforeTheWorkersHaveMigrated`. Without the fix, the query failed because a tile had no up-to-date replica.

**Cost.** None.
