# Views of an old backup ran as the administrator

**Found by** an independent test of the operator's tools.

**How it showed.** A loader's view came back from a backup of 0.2. An administrator later hid rows of its table by a policy, and the loader still read them through the view.

**Cause.** Backups of 0.1 and 0.2 name no owners, so everything belonged to the administrator who restored it.

**Fix.** Their tables and views go to the role `loader`, as they do in an upgrade.

**Test.** `EarlierBackupTest.testRelationsBelongToTheLoadersAsAfterAnUpgrade` failed without the fix, and the case of this name holds.

**Cost.** A restored view over a system table that only administrators may read fails with 42501 until it gets such an owner, as it does after an upgrade.
