# `backup --since` wrote a chain that could not be restored

**Shown by** reading `RowFiles`, which leaves out every line whose id any link removes. Back up `birds`, rename it to `old`, create a larger `birds`, call `system.append('old', 'birds')`, and back up again with `--since`.
That backup reported success, and `restore` then called it damaged. Renaming a table away and back between three backups does the same.

**Cause.** When another table takes a name, all the earlier rows count as removed. They keep their ids, so they can come back under that name, and the chain then both removes and adds them. The counts still add up.

**Fix.** A table is written whole if none of its earlier rows is left. Such a link had nothing to inherit anyway. Rows leave a name without being deleted only all at once, so no other removed id can return.

**Test.** `BackupChainTest.testRowsThatComeBackUnderANameAreRestored` failed without the fix. The control is the same change with a smaller new table, which the limit on deleted rows already had written whole.
