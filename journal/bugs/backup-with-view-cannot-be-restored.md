# A backup with a materialised view could not be restored

**Shown by** `backup-with-view-cannot-be-restored`: the backup and its check succeeded, and the restore made no table.

**Cause** A large view has several files. The first `COPY` filled the view, and the second was refused as a change of it.

**Fix** All files of a table go as one `COPY`, also from backups that exist.

**Test** `EarlierBackupTest.aMaterialisedViewMayHaveSeveralFiles`, `FaithfulRestoreTest.oddTablesComeBack`, `RandomBackupTest`.

**Cost** None.
