# A dead gateway's shuffle files stayed for five minutes

**Found by** the check of the promises, in [run H](../check-of-the-one-commit.md#recorded-runs). Three minutes after all tables were dropped, two workers each had a scratch file open.

**Cause.** Only a query's gateway told the workers to drop its shuffle files. If it died, they stayed until they had been idle for five minutes.
`faults/cases/dead-gateway-leaves-shuffle-files` shows the same symptom at 15d33b2b: one open file for each worker, a minute after the gateway has started again.
Run H's record was not kept, so it is not proven that its files were these. By reading, a worker's other scratch files end with their task, their segment or their write.
The same wait followed a notice that came before a late task, and one that a gateway still had to send again when it was restarted.

**Fix.** A task names its gateway. While a worker has shuffle files of a query, it asks that gateway every 10 s whether the query still runs (`OrphanedShuffles`).
It drops them when the answer is no, or after nine questions without an answer. That outlasts any pause that a gateway's transactions survive.
This one rule covers a [lost notice](cut-off-worker-keeps-shuffle-files.md) too, so notices are no longer sent again.

| option | why not |
|---|---|
| A shorter idle life | An idle cursor, or a long later stage, would have its files made again |
| Workers read the members, and drop the files of gateways that are down | A thousand workers would each read a thousand entries, and a lost notice would still need its own rule |
| The gateway renews a lease on the files | It does not know all the workers that have some, and would call every worker |

**Test.** The case now holds: the files went 6 s after the gateway had started. `OrphanedShufflesTest` tests the rule.

**Cost.** Each task carries a name. A query that keeps files for over 10 s costs its gateway one call from each such worker in that time.
