# Stored values could not be read

**Shown by** `stored-value-cannot-be-read` (deep or long JSON, a deep collection) and `upgrade-cannot-read-stored-values` (a `jsonb` with the escape of NUL, a long `name` and a `"char"` of release 0.1). Reading failed or changed them, and backups failed.

**Found by** the review of 2ac506ec.

**Cause** Segments, spills and restores were read by the parsers of clients' input, which are stricter than functions, and than release 0.1.

**Fix** `StoredValues` reads them without judging or normalising, and `jsonb` is compared without it too. A write refuses (54000) collections over 256 deep, which repeated updates could now build.

**Test** `FaithfulRestoreTest.oddTablesComeBack` and `updatesCannotNestAShapeWithoutEnd`, `EarlierBackupTest.valuesComeBackAsTheyWereStored`.

**Cost** No format changed. Speed not measured.

**Attacked.** Someone who did not write the fix took extreme values of every type through upgrades and restores, and none changed. But `query` [could not write some](export-refuses-stored-values.md).
