# A restored snapshot lost grants and policies without a word

**Found by** an independent test of backups.

**How it showed.** `restore --snapshot --table` brought a table back without its grants and policies, and printed nothing.

**Cause.** A snapshot is [saved without them on purpose](restored-snapshot-lacks-its-rights.md) if its table was dropped or rights changed, but the backup did not record that. `--table` also dropped the snapshot's other warnings.

**Fix.** `system.snapshots.withheld_rights` names those tables, and the backup stores each as a gap of its snapshot. `backup` prints them all, and `restore` those that it restores.
I first compared the snapshot with the backup's own version, in the client. That must warn of every dropped table, with or without rights, and an existing test objected.

**Cost.** Backups of earlier releases do not have these warnings.

**Test.** `TrueOutcomesTest.testRestoredSnapshotNamesTheRightsThatItLacks` failed without the fix.
