# A script that was sent again removed the rows of its own load

**Shown by** `SET label; INSERT INTO a VALUES (-1); DELETE FROM a WHERE n > 0; UPDATE a SET n = -n`, sent twice as separate transactions: the load was passed over, and the `DELETE` took its row. Found by the author of [the fix for later labels](resent-script-with-a-later-label-loses-rows.md), by reading.

**Cause** Steps after the load have no label. The guard let them remove rows if the load's tables had as many as it had stored, and always from a table that it only added to. Neither shows that its rows are there.

**Fix** A label records a fingerprint of its tables: their ids, and how often each has lost rows. After a retry, rows may be removed without a label only if that is unchanged, so that the load's rows are all there, as it stored them.
Labels of earlier releases, which were not guarded, have none; their tables must never have lost a row.
Even then a `DELETE` may not take the load's rows, which are known by their ids: a script that deletes what is older than its own start would take them in its second run.

To refuse every removal after every retry would be simpler. But a client that has lost an acknowledgement could then never finish its script, nor note in another table that it has.

**Test** In `ResentScriptsTest`: `norFromTheTableThatItOnlyAddsTo`, `nothingIsRemovedAfterALoadWhoseEffectsMayBeMissing`, `norFromTheSourceOfATemporaryTableThatItCopies` and `oneThatWasCutOffAfterItsLoadMayDeleteOnlyOlderRows`.
`aSessionGoesOnAfterALoadWhoseTablesHaveOnlyGainedRows` shows what stays allowed.

**Cost** A new optional field of nine bytes in a label's entry. After a late retry, whose table anybody has altered or removed rows from meanwhile, the session must `RESET geoquilt.load_label` before it removes any, or it gets 55000.
A `DELETE` from a retry's table counts its rows twice; not measured. What a client computes from answers, and then sends, is still its own affair.

**Attacked** by an independent test, at 0a74dcbe. Sent some 30 scripts twice, few of which remove rows after their load, and retried labelled loads of ogr2ogr, GeoPandas and `load`; none lost a row, and the clients fared as at 0e6dd529. Under labels of three earlier builds, a DELETE of the retried load's row got 55000.

**Attacked** by an independent test, at 9072ce14. Sent its script and six variants twice on a real cluster. None lost a row; its own script did at 0e6dd529.
