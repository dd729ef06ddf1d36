# A named snapshot lacked tables without a word

**Found by** reading the fix of history's limits.

**How it showed.** An owner had lost the oldest history of a busy table. An administrator then named such a version. The snapshot and its backups lacked the table, and `restore --snapshot` reported success.

**Cause.** The dump passes over tables whose rows are gone, so that they stop no backup. A definition that was given up left no trace at all.

**Fix.** The rows are gone before the snapshot is named, so nothing can bring them back. `PastSnapshot.gaps` lists such tables, and history records the version before which it may lack definitions.
`system.create_snapshot`, the column `gaps` of `system.snapshots`, `backup` and `restore --snapshot` all give that list.
Refusing the snapshot lost: one view that is refreshed each minute would keep an administrator from saving yesterday's version of all other tables.

**Test.** `PartialSnapshotTest`. Without the fix the call gave no warning.

**Cost.** None that is known.
