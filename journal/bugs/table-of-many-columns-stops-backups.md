# A table of many columns stopped all backups

**Found by** an independent test of limits.

**How it showed.** A table had 1,600 columns, nearly all NULL, and 20,000 rows. On heaps of 512 MiB every backup failed with 53200.

**Cause.** Batches were limited by their rows and by the bytes of their objects. A number or a NULL counted as nothing, so 4,096 such rows took 52 MiB.

**Fix.** `Batch.targetRows` allows 262,144 values in a batch. Scans, sorts, the blocks of `COPY` in both directions and binary `COPY` ask it. Up to 64 columns nothing changes.

**Cost.** Wider tables move in more batches. With 1,600 columns of integers, texts or numerics on those heaps, a backup and a restore of the 20,000 rows each took 2 to 4 s.

**Test.** `WideTablesTest` failed without the fix.
