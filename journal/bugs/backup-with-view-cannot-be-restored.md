# A backup with a materialised view could not be restored

**Shown by** `backup-with-view-cannot-be-restored`: the backup and its check succeeded, and the restore made no table.

**Found by** the review of 2ac506ec.

**Cause** A large view has several files. The first `COPY` filled the view, and the second was refused as a change of it.

**Fix** All files of a table go as one `COPY`, also from backups that exist.

**Test** `EarlierBackupTest.aMaterialisedViewMayHaveSeveralFiles`, `FaithfulRestoreTest.oddTablesComeBack`, `RandomBackupTest`.

**Cost** None.

**Attacked.** Someone who did not write the fix restored large, empty and unfilled materialised views, and views on them, from backups of b587c5f, 2ac506ec and this release; the rows were the same.
