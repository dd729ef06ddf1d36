# A retry failed on its first attempt's effects

**Shown by** `retry-fails-on-its-own-effect`: 23514, 42P07, 42P01 and 42883 for loads that were stored. `label-retry-of-create-table-as`: 42P07, which `faults/` hid with `IF NOT EXISTS`.

**Found by** the review of 2ac506ec.

**Cause** The label was looked at only at the commit, and the retry ran against the first attempt's result.

**Fix** When a write fails, the label is looked up. If it is committed, the transaction gives up its changes, the write is answered as if it had changed no rows, and the commit decides by the signature: a retry, 42710, or the first error if it was no load at all. A `COPY` hashes the rest of its lines. Running no statement under a committed label would be simpler, but would break the retries that read what they have written. A query that fails in such a transaction gets 55000, "already committed", and so does a failed retry under a label of release 0.1, which cannot be compared. A conflict under an earlier release's label stays 40001: `faults/check --upgrade-from`, seed 4401, found it turned into 55000. `faults/` sends no `IF NOT EXISTS` now.

**Test** `LabelRetriesTest.aRetrySucceedsThoughItMeetsItsOwnEffects` and the tests after it.

**Cost** One read of the catalog when a labelled write fails. Under a used label, another load's own errors come as 42710 at its commit.

**Attacked.** Other loads with failing statements, a failing `COPY` or other parameters were sent under a committed label, in both protocols. Each ended with 42710.
