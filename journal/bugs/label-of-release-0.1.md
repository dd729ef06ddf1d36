# A label of release 0.1 swallowed any load of as many rows

**Shown by** `label-of-release-0.1`: another user's three rows for a new table were acknowledged, and not stored.

**Cause** That release recorded only the count.

**Fix** `RetryCheck` refuses where the catalog shows that it is another load: the table or the user was made after the upgrade, or the part that has the label's id is in a table which this load does not name, or it drops or truncates what the first did not. No fix can be complete: as many other rows for the same table, or for another old one once that part is merged, are still taken for a retry, with a warning.

**Test** `EarlierLabelsTest`.

**Cost** A new optional field in a user's entry.

**Attacked.** What remains has a test that is marked as a known bug, in `EarlierLabelsTest`.
