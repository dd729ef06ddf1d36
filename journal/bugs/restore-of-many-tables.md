# A restore of many tables is very slow (open)

**Shown by** a backup of 1,201 one-row tables with keys, which took 55 s to make and 5.5 minutes to restore. A second such restore had not ended after 7.5 minutes. Both ran on a busy machine. It has no case.

**Found by** two testers of the operator's tools.

**Cause.** By samples of the stack: each statement of the restore, and `LoadCommitter.searchKeys` for each table, applies all edits so far, and `TableEdit.applyAll` sorts all tables for each edit.

**Tried.** Mending `searchKeys` alone did not end it within 7 minutes. With an `applyAll` that keeps one map, it had not ended after 3, and that change was not tested further or kept.

**Test.** None: it would depend on timing. No answer is wrong.
