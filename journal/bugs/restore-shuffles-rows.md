# A restore lost the order of rows

**Shown by** `restore-shuffles-rows`: a track was 2501.4 long before, and 5448.1 after.

**Found by** the review of 2ac506ec.

**Cause** A table's order is that of its row ids. A backup was written by tiles, and a restore numbered rows as they came.

**Fix** Each line starts with its row's id. The restore lays the spans of ids end to end (`RowOrder`), and the gateway reserves as many new ones. Sorting each table would need scratch space for all of it; keeping the old ids could collide with another table's in `system.append`.

**Test** `FaithfulRestoreTest.oddTablesComeBack` and `rowsThatAreLoadedLaterComeAfterTheRestoredOnes`, `RandomBackupTest`.

**Cost** Format 2, which earlier releases refuse. Files are larger by the ids, and a restore decompresses them twice; not measured. The order is not in backups of format 1, and cannot be recovered.

**Attacked.** Someone who did not write the fix restored tables that had been updated, appended to and sorted, and appended to and updated a restored one; aggregates saw the rows in the right order.
