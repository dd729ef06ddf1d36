# A table's name made a backup of 0.2 useless

**Found by** an independent test of backups.

**How it showed.** A table was called `"a"."b"`, with the quotes. The restore refused the whole backup.

**Cause.** That name was read as the table `b` in the schema `a`.

**Fix.** The names of formats 1 and 2 are all read as names in `public`.

**Test.** `EarlierBackupTest.testNameMayLookLikeOneWithASchema`. A backup by the real 0.2 failed without the fix.

**Cost.** None.
