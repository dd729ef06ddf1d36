# A function over `name[]` spoiled a backup of release 0.3

**Found by** an independent test of SQL. It came with the fix that made `name[]` a type of its own.

**How it showed.** The backup passed `restore --check`, and `restore` then brought back nothing.

**Cause.** Release 0.3 listed the function under a signature with `text[]`, while its text says `name[]`. The restore took the difference for a forged definition.

**Fix.** A function's signature has `text[]` for `name[]` again. Letting the restore compare only bare names was tried first, and taken out: `DROP FUNCTION` after an upgrade would still have missed the function.

**Test.** `RestoreBesideOthersTest.testFunctionKeepsTheSignatureThatAnEarlierReleaseGaveIt`. Without the fix the restore failed.

**Cost.** None that is known.
