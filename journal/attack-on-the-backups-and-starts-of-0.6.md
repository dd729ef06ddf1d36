# Independent test of the mends to backups, loads, starts and bindings

The test ran the product's own programs at 228f77c5, with the lease on rights added. Every find has a case and a control that holds.

## Finds

1. **`administrator-is-nobody-after-a-catalog-stall`**, a wrong answer that the lease brought. An administrator's statement that waits 10 s for the catalog is then answered as for an ordinary user. `system.definitions` had no users, without an error, after two of three stalls. `UserStore.refreshAfterPin` does not renew the lease, and the refresh that was blocked dates it from its own beginning.
2. **`body-of-0.3-calls-a-new-built-in`**, a wrong answer. Release 0.3 stored no sources for `RETURN` bodies, so `ShadowedCalls.bound` passes them by. After the upgrade such a body calls the built-in function of its name, and later backups keep that. A restore of 0.3's own backup gives the old values.
3. **`row-of-short-array-elements-stops-backups`**. One `INSERT` stores 14 arrays of a million one-letter texts on heaps of 512 MiB. Every backup then fails with 53200. With a row of about ten such arrays, merges failed too. `RowSizeLimit` counts two bytes for an element that takes about fifty in a heap.
4. **`load-still-misplaces-named-geometries`**. A field `geom` beside a main geometry `dropoff` went into a new column. `dropoffLongitude` and `dropoff_wkt` went into `pickup`. And `site_lon` with `site_lat` went into a column `site`, whatever the options said, which release 0.5 did not do. The case holds since c5b9715e.
5. **`load-fills-a-column-that-a-formula-only-mentions`**. A file's point also filled a column that the formula of a generated point mentions. The case holds since c5b9715e.

## What held

- Backups that each of the five earlier releases wrote were restored. Between 9 and 18 answers were compared for each, on about 17,900 rows, and on whichever of views, functions, policies, sequences and labels that release had. The directories of all five were upgraded too. Only find 2 differed.
- Three workers had 400 descriptors each and 230 tables, while seven nodes were killed or paused in turn. Of 2,103 acknowledged inserts none was lost or doubled, and none of 2,103 reads lacked an earlier one. Three backups of a chain ran meanwhile. The last restored every row that had been acknowledged before it began.
- Three backups raced for each of two prefixes in MinIO and for one folder. One won each time, and passed the check. A backup whose chain had lost a file exited with 1 and left no manifest.
- `ADD COLUMN` with a default or a formula, and `ALTER COLUMN TYPE`, obey the limit of a row. Rows of up to 30 MB, an array of six million elements, a shape of 750,000 points, 600 MB of uneven texts and a chain of three backups of a table of 1,599 columns were restored.
- Checks, views, functions and policies of up to 190 levels or 9,000 terms passed the backup's own check.
- 46 kinds of default went through `pg_dump` into PostgreSQL, and through a backup.
- 32 recursions with `UNION` over awkward values gave PostgreSQL's rows or SQLSTATE. Ten over shapes ended, but were not compared.
- Functions called `to_region` and `has_site_privilege`, which the rule for shadowed names matches, work in views, bodies and policies, also after a restore. `pg_get_viewdef` and `pg_policies` show them with the schema `pg_public`, which PostgreSQL lacks; `pg_dump` does not.
- Clusters started, loaded, exported and backed up under three further sets of options for Java.

## Tests that were changed

- `RowSizeLimitTest`, `RandomParquet`, `UpgradeTest` and `CatalogMigrationTest` are as strict as before, or stricter.
- `ConsoleTest`, `PageTest`, `PageWritesTest`, `GracefulStopTest`, `CopyPipelineTest` and `StalledSpillTest` keep their assertions, and mostly only leave the common pool.
- `OddFilesTest.aSecondSpatialColumnOfTheGeometrysNameGetsItInItsOwnSystem` now gives `--wkt`. It keeps its assertion for a narrower input. That follows an intended change, which the journal records.
- The new case `starts-with-any-cache-and-options` was loosened in 271b6a1f: it drops the lines of `-verbose:gc` from what `query` prints. So the JVM's messages may still stand among exported rows.

## Not tried

The console, the audit's spool, `settle`, labels at a lagging coordinator, the lease under a real cut, damaged caches, a recursion's ceiling, repeated Parquet fields, wrapped coverings, cut CSV files and exit code 3 were at most read.
One lead from reading: a segment that is set aside as damaged is renamed, so a reader whose descriptor was taken away cannot open it again.
