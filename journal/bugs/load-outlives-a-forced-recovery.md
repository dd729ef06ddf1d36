# A load could outlive a forced recovery

**Shown by** `OtherHistoriesTest`, after [reading had suggested it](catalog-outage-ends-every-session.md). It was not provoked on real processes. A forced recovery may lose commits, and a load that has read them must not commit. Three did:

- A small load waited at the committer, while other loads gave the lost versions' numbers out again. The committer only compared numbers.
- A small load that was sent again, or went on to commit alone, had left the list of leases that a recovery ends. This one was only read.
- A transaction under `REPEATABLE READ` read before the recovery, and began its load afterwards.

**Fix.** There is now one rule, which needs no lease: a load commits only in the *timeline* of the snapshot on which it began. A snapshot carries that count of recoveries, and so does a small load's ticket.

The servers take clients for about a second before a recovery is recorded. So a ticket also names the random author of the newest version that its sender has seen, and the committer compares it with the stored one.
Those roots are read in the round trip that reads the head. A cache of authors for each term of ZooKeeper's leader would save the reads, but not a round trip, and was not built.

Such a load gets 58000, and nothing is changed.
