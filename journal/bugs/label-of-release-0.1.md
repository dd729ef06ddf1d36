# A label of release 0.1 swallowed any load of as many rows

**Shown by** `label-of-release-0.1`: another user's three rows for a new table were acknowledged, and not stored.

**Cause** That release recorded only the count.

**Fix** `RetryCheck` refuses where the catalog shows that it is another load: the table or the user was made after the upgrade, or the part that has the label's id is in a table which this load does not name, or it drops or truncates what the first did not. `StoredEffects` then asks the rows, whose ids begin with their load's: those that are left must be among the ones sent, a table that never lost a row must have all that were sent, no other table may have any, and no older row may be removed. A difference is 55000, "already committed", since a retry may compute other values.

No fix can be complete. Deleted rows are compared too, for as long as their parts hold them. But once all of the first load's rows are truncated, rewritten or merged away, the cluster is in the same state whatever they were, so a late retry and as many other rows cannot be told apart. Refusing both would fail the retries that P6 promises and `faults/check --upgrade-from` sends, so both pass, with a warning.
That was weighed again. The check sends twenty earlier loads, whether or not it has deleted them since, and each must succeed; and after an upgrade a client cannot know that its label is an old one, so P61 needs the same.

**Test** `EarlierLabelsTest`.

**Cost** A new optional field in a user's entry. A retry under such a label stores its rows for a moment and runs queries, at worst over the ids of every table; not measured. A true retry that computes other values, as `SET n = n + 1` does, now gets 55000.

**Attacked.** What remains has a test that is marked as a known bug, in `EarlierLabelsTest`.
Someone else found that another `UPDATE` still passed, since the first one's tombstones had taken the load's id. The next id is looked at too now, and a load that changes only some rows must find its results stored.
That was tried again on a real 0.1, with 17 true retries of all kinds: those succeeded, and of 14 other loads only one passed, whose table had been rewritten by `ALTER TABLE`.
