# Exactly once for a stream

**Problem.** Labels are kept for good, and about 400,000 fit. A feed of 200 loads a second uses that up in 35 minutes. [The manual](../docs/transactions.md#exactly-once-for-a-stream) has the rules.

**How is a producer named?**

| option | |
|---|---|
| a setting for the name, and the label for the number | a connection that has lost the name sends the plain label `17`, and may be told wrongly that it is stored |
| two new settings | both need all the rules of [labels](load-labels.md) about errors, rollbacks and poolers |
| **a form of the label, `producer:NAME:NUMBER`** | built. Every tool that takes a label works, and an earlier release still stores each load once |

The price is that a label of that form changes its meaning. One that release 0.2 committed is still refused until its producer has a number.

**May numbers have gaps?** Delta Lake allows them, which suits a queue's offsets, and Kafka does not. With gaps, two writers who share a name lose rows silently: if 18 commits first, 17 is told that it is stored.
So a gap is an error, and an offset belongs in a column of the rows. For the same reason `forget_labels` leaves producers alone.

**Which number does a backup get?** It must be that of the backup's snapshot. A later one would lose loads after a restore, and an earlier one would double them.
Keeping the numbers inside each version would rewrite a chunk of them in every epoch. Instead each producer has one entry, and `system.producers` takes off the loads that came after its reader's snapshot.
That needs their records, of which 20,000 are kept: 100 s at 200 loads a second. After that it fails with 40001, so a backup reads it before any rows.
