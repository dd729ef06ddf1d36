# A local label could be undone without a word

**Found by** the review of release 0.3, and a lead that `ROLLBACK TO` can leave a producer's number unused.

**How it showed.** `SAVEPOINT s; SET LOCAL geoquilt.load_label = ...; ROLLBACK TO s; INSERT ...; COMMIT` stored its rows without the label, so a retry stored them again. So did a `SET LOCAL` that failed under a savepoint.

**Cause.** Only a plain `SET` was tracked, because nothing may stay behind on a pooled connection.

**Fix.** `SET LOCAL` has a `LabelFailure` of its own, which ends with the transaction.

**What stays, on purpose.** After that transaction, a pooler may give the connection to another client, whose writes must pass. A load whose label is still set may go on after `ROLLBACK TO`, as psql's `ON_ERROR_ROLLBACK` and JDBC's `autosave` need.
A block whose writes were all undone commits no label, since 23G01 would then call absent rows stored.

**Tests.** `LoadLabelsTest.testLocalLabelThatIsUndoneRefusesTheRestOfItsBlock` and `testLocalLabelThatCannotBeSetRefusesTheRestOfItsBlock` failed without the fix.

**Cost.** None.
