# An attack on loads by column, exports by ranges and ranks in place

A tester who wrote none of the code read it, and then compared it with release 0.4 or with commit ea273109, the last before these changes. It covers [loads](loads-by-column.md), [exports](exports-by-ranges.md) and [saved results](ranks-in-place.md).

## Found

| what | how it was found | state |
|---|---|---|
| [A footprint took the system of its neighbours](bugs/footprint-takes-its-neighbours-system.md), and was stored 120 m from its place | by asking on what else than its own bytes a shape's meaning depends | mended |
| [`--bbox` hid that a file was cut short](bugs/box-hides-a-cut-file.md) | the loader's author suspected it | mended |
| `geoquilt query` gave a stack trace for `SELECT ... INTO`, which has no columns to describe | odd queries, old against new | mended; `ExportEffectsTest` failed first |
| A Parquet dictionary with one entry of 200 kB among 3,000 short ones exhausted a client of 700 MiB | by reading: a batch was weighed by the mean entry | its author had just mended it in 9c0f9730, after which the file loaded |

Random files would not have found the first. `ColumnFitterTest` varies values and types, but not the columns that name a system.

## Tried, and nothing differed

| subject | what was compared |
|---|---|
| `COPY TO` | The bytes of 38 queries against release 0.4: every kind of join, views, windows, limits, nearest searches and 27 stored types. Each ran with tiny ranges and runs, with large ones, and in three shards. Nine sets of options and six time zones were tried too. |
| Runs and shards | `system.added` and `system.removed`, an earlier version, a transaction's own writes and a temporary table gave the bytes of one `COPY`. |
| Saved results | 17 scripts with serial and identity columns, keys, savepoints, ties and a materialised view gave the rows and numbers of release 0.4, under three pairs of limits. |
| Hidden places | Tables saved from a policy, a blurring view and a barrier view were numbered in the order of loading, also among ties. A role that is bound by one of those gets all rows in the first shard. |
| Faults | Five workers were paused 8 times and killed 6 times in 150 s. All 54 saves with a serial column and all 49 copies of 165,665 rows had the bytes of the calm run. So did 18 saves that were each hit in their first third of a second. One of those lost rows that waited for their ranks, and began again. |
| Updates | 19 rounds of scattered updates, which are meant to make the ids sparse enough for a sort, kept a model's rows and order, for geometry and geography. No counter showed which rounds sorted. |
| Large shapes | Polygons on either side of 16 KiB, and one of 40,001 vertices, were repeated by a join, copied and saved. The largest also went through Parquet and back. |
| `geoquilt query` | 20 odd queries, some of them in all three formats. pyarrow read the Parquet files with their checksums. |
| CSV | Eleven kinds of value that change a type at row 24,000; 18 column types with 1% odd values; 22 odd shapes under many column types and systems; 69 respellings of one file. Types, rows, messages and rejects were the same. |
| Parquet | 28 types from pyarrow in four sets of encodings, and from DuckDB, into new, narrower and text columns. Of 24 files with a flipped bit, 21 were refused by name and 3 gave the right rows. |
| A wrong guess | With a label, with rejects before and after the late value, from standard input, and repeated. |
| `--bbox` | Five formats against `ST_Intersects`, also across the antimeridian and with two writers. |
| Blocks of columns | About 70 made by hand, with values under NULLs, bad SRIDs, broken UTF-8, policies and checks. Of 1,200 damaged ones, none gave an internal error. |
| Merges | 26 loads of points, polygons and long texts, with deletions and `VACUUM FULL` between them, against a model. |
| Stored data | A directory and a backup of release 0.4, a new backup and `pg_dump` each gave the same bytes again. |

The workers cannot misprint `DateStyle`, `extra_float_digits`, `bytea_output`, `IntervalStyle` or `client_encoding`, since a session is refused the values that would change the output.

**A wrong alarm.** A table without shapes that was saved with `ORDER BY` came back in another order each time. Its rows are spread by their ids and copied as they lie. Their numbers were right.

## The changed tests

The changes to `ParallelExportTest`, `ExportEffectsTest`, `ParquetSystemsTest`, `RoundTripsTest`, `HiddenOrderTest` and `MergeOrderWriterTest` are as strict as they claim.
`ColumnFitterTest` was weaker than `CsvBlocksTest` in one way: none of its files had more than one piece after the first rows. It has such a file again.

## Left

- No test in the suite aims at the loss of rows that wait for their ranks. The runs above met it once.
- A Parquet page in `DELTA_BYTE_ARRAY` is now unpacked whole, so long values that repeat could exhaust a client. That was not tried.
- No statement can ask for `CopyOptions.Format.BACKUP_COLUMNS`, so the branches of `BlockParser` for stored values are unused.
