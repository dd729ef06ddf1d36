# A restore of many tables was very slow

**Shown by** a backup of 1,201 one-row tables with keys, which took 55 s to make and 5.5 minutes to restore. A second such restore had not ended after 7.5 minutes. Both ran on a busy machine. It has no case.

**Found by** two independent tests of the operator's tools.

**Cause.** By samples of the stack: each statement of the restore, and `LoadCommitter.searchKeys` for each table, applies all edits so far, and `TableEdit.applyAll` sorts all tables for each edit.

**Tried.** Mending `searchKeys` alone did not end it within 7 minutes. With an `applyAll` that keeps one map, it had not ended after 3, and that change was not tested further or kept.

**Fix.** The [namespace](../namespace.md) is a persistent map, and `WriteSet` keeps the snapshot that the load sees, applying only the edits that have changed.

| one-row tables with a key | restore before | restore after |
|--:|--:|--:|
| 300 | 11 s | 10 s |
| 600 | 55 s | 39 s |
| 1,200 | over 330 s (above) | 38 s |

These are single runs on four cores of a machine whose load average swung between 20 and 80, so they show no more than that the time is no longer cubic. All six samples of the stack
in the last run were waiting for ZooKeeper: each table takes a few ids and pins, in the trial and again in earnest.

**Test.** `StoredNamespaceTest` bounds the bytes that one commit writes among 5,000 tables. The time has none.
