# A label of release 0.1 swallowed any load of as many rows

**Shown by** `label-of-release-0.1`: another user's three rows for a new table were acknowledged, and not stored.

**Found by** the review of 2ac506ec.

**Cause** That release recorded only the count.

**Fix** `RetryCheck` refuses where the catalog shows that it is another load: the table or the user was made after the upgrade, or the part that has the label's id is in a table which this load does not name, or it drops or truncates what the first did not. `StoredEffects` then asks the rows, whose ids begin with their load's: those that are left must be among the ones sent, a table that never lost a row must have all that were sent, no other table may have any, and no older row may be removed. A difference is 55000, "already committed", since a retry may compute other values.

No fix can be complete. Deleted rows are compared too, for as long as their parts hold them. But once all of the first load's rows are truncated, rewritten or merged away, the cluster is in the same state whatever they were, so a late retry and as many other rows cannot be told apart. Either the one is refused, against P6, or the other is acknowledged, against P8.

- **If the table is empty, both get 55000**, "already committed". That is the likely mistake: to truncate a table, and load a corrected file under the old label.
- **If it has other rows, both pass**, with a warning. That is the ordinary state of a table whose loads replace each other, and `faults/check --upgrade-from` requires that twenty earlier loads can be sent again, whether or not their rows were replaced since.
  Refusing there too is one condition in `StoredEffects.requireRows`, but no check that allows it would be as strict as that one.

A digest of each such load's rows, taken at the upgrade, was not built. It would scan every table before its first change, and could not help where the rows had gone before the upgrade.

**Test** `EarlierLabelsTest`.

**Cost** A new optional field in a user's entry. A retry under such a label stores its rows for a moment and runs queries, at worst over the ids of every table; not measured. A true retry that computes other values, as `SET n = n + 1` does, now gets 55000, and so does one whose table has been emptied since.

**Attacked.** An independent test of the refusal found that it also hit a staging table which the load itself empties. That one is exempt now.
Another independent test then sent other rows through such a table, which had taken the load's id. So a load that leaves a table empty must now find all its rows in its other tables. The same test sent the first table its old row, and replaced the second by other rows.
That is refused now if the second table has lost rows only once, and the load truncates it: for a retry, that was its own first attempt, so all its rows must be there.
Otherwise it stays open. A part does not say which load made it, and the next ids may be those of a concurrent load that replaced the rows, so to compare them would refuse true retries.
What remains has a test that is marked as a known bug, in `EarlierLabelsTest`.
Someone else found that another `UPDATE` still passed, since the first one's tombstones had taken the load's id. The next id is looked at too now, and a load that changes only some rows must find its results stored.
That was tried again on a real 0.1, with 17 true retries of all kinds: those succeeded, and of 14 other loads only one passed, whose table had been rewritten by `ALTER TABLE`.

**Attacked** by an independent test, at f42ae11e. Across a real upgrade from 0.1, other rows for an emptied table were refused in all seven ways tried, but a true retry now gets 55000 if only a staging table of its load is empty (`retry-of-0.1-fails-on-an-empty-staging-table`, since mended).

**Attacked** by an independent test, at 49aeada9. Of 42 retries and other loads through a staging table after a real upgrade, other rows were acknowledged and not stored wherever the load replaces its second table, though the first load's rows were intact (`staged-load-of-0.1-swallows-other-rows`).

**Attacked** by an independent test, at 5926286a. After 13 histories of truncating loads on a real 0.1, every true retry succeeded; other rows are now refused in three, and still acknowledged in the ten whose table had lost rows since, as the README says.

**Attacked** by an independent test, at e78dc49d, before the last mends. Of 13 staged loads on a real 0.1, the nine with a lasting, emptied staging table refused other rows (and two of them their true retries), but other rows still passed through a staging table that is temporary or that the load drops.

**Narrowed again.** A load of several tables must now find all its rows in each that it replaces, whatever that has lost before (`soIsOneThatHadLostRowsBefore`). That costs its true retry a 55000, once such a table has been replaced again.

**Why the rest has no fix.** Take two clusters of release 0.1. One loads rows A under a label, the other as many rows B. Both then replace the table's rows by C, and are upgraded once A and B are cleared away.
Both have the same label, version and count, and the same rows. Now send A under that label. The first cluster must acknowledge it and store nothing (P6, P61); the second must refuse it (P8). No program can do both, and nothing that is done at the upgrade adds to what it knows.
One can only choose which promise to break. To refuse loses no rows, but `faults/check --upgrade-from` sends just such retries, and requires that they succeed.

**Refusing was tried.** `StoredEffects` then acknowledges a load only if it finds all its rows, and is shorter for it. In the upgrade of `faults/check --seed 4401`, on five workers, all 16 other loads were refused that were sent under earlier labels, but so were 15 of 18 true retries.
The check had to be changed to allow that, and so was no longer as strict about retries.

**Attacked** by an independent test, at 0a74dcbe. Sent eight loads of two tables again after an upgrade from a real 0.1, with the same and with other rows. Two that 0e6dd529 had acknowledged with other rows are now refused, and their true retries too; other rows still passed only where they are appended to a second table that has lost rows, as the README says.
