# A role's default of `geoquilt.as_of` spoilt backups

**Found by** an independent test of operations.

**How it showed.** After `ALTER ROLE ALL SET geoquilt.as_of = 'season'`, a backup held today's rows under the season's version. It lacked the later labels, and the next link of its chain could not be restored.

**Cause.** The backup read its version before it had reset that parameter. Backups and restores each reset their own choice of parameters, at several places.

**Fix.** `OwnSettings` lists every parameter whose default could show them other rows, change what their statements mean, or stop them. Each of their connections applies it before its first query. `load` and `query` still follow a role's defaults, as the user's other sessions do.

**Cost.** None. A backup that release 0.5 took under such a default stays wrong, so start a new chain.

**Test.** `FaithfulRestoreTest.testDefaultOfAllRolesChangesNeitherABackupNorItsRestore` failed for this parameter without the fix.

**A restored default.** A backup has no history, so a restored default of `geoquilt.as_of` names nothing. Tried with a name, a version and a time, the role's queries failed with 42704 or 72000, and none gave other rows. Leaving the default out would show that role the present without a word, so it stays, and `restore` warns of it. `FaithfulRestoreTest.testRestoredDefaultThatReadsThePastIsPointedOut` failed without the warning.
