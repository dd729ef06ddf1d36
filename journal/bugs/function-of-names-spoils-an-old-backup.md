# A function over `name[]` spoiled a backup of release 0.3

**Found by** an independent test of SQL. It came with the fix that made `name[]` a type of its own.

**How it showed.** The backup passed `restore --check`, and `restore` then brought back nothing.

**Cause.** Release 0.3 listed the function under a signature with `text[]`, while its text says `name[]`. The restore took the difference for a forged definition.

**Fix.** A restored function must have the listed schema and bare name. It keeps the listed signature, as it does in an upgraded directory, so its grants find it.

**Test.** `RestoreBesideOthersTest.testFunctionKeepsTheSignatureThatAnEarlierReleaseGaveIt`. Without the fix the restore failed.

**Cost.** None that is known.
