# Long names of producers stopped backups

**Found by.** An independent test of backups and history, at 7e613a31.

**How it showed.** With nearly 10,000 producers whose names had 189 Chinese characters, `backup` and `system.producers` failed with 58000.

**Cause.** One reply lists all producers, and ZooKeeper's client hung up on a reply of over 16 MiB.

**Fix.** The client takes replies of 32 MiB, which holds the most producers with the longest names. Unlike a limit on names, that also frees a cluster that is stuck already.

**Test.** `LongProducerNamesTest`. Without the fix it failed with 58000.

**Cost.** None that is known.
