# A query's cost at its gateway and at the coordinators

**Problem.** [Peak](peak.md) put a warm query at 37 ms of the gateways' CPU and 17 ms of the coordinators', on only three workers. The aims were 3 ms before fan-out, and next to nothing at the coordinators.

**Those figures were mostly idle work and compilation.** With one gateway kept busy for a minute first, and without the compilers' threads, d9f37060 took 5.0 and 2.4 ms.

## The figures

Three workers held scale 0.0025, and four clients sent the mix to one gateway, all on four cores of a busy machine. Each cell is one run, and the runs were not made by turns.
The machine's load was about 15 for the old build and 100 for the new one, which also has other changes. So the shares of the profile say more than the gateway's total.

| for each query | d9f37060 | with the read index and the cache |
|---|--:|--:|
| coordinators' CPU, idle work included, ms | 2.44 | 0.90 |
| the same for a statement that only pins | 2.04 | 0.76 |
| packets to ZooKeeper | 2.9 | 0.6 |
| gateway's CPU, fan-out included, ms | 4.97 | 4.16 |
| share of the gateway's samples: tokens to algebra, without looking up names | 23% | 2% |
| looking up names | 4% | 7% |
| checking syntax | 7% | 8% |
| translation to a typed plan | 11% | 13% |
| the optimiser | 17% | 19% |
| dispatch and merging | 20% | 30% |

All that comes before fan-out is 54% of the samples, which would be about 2.3 ms. The coordinators' gain is the read index's alone, and the gateway's is the cache's: a statement that only pins costs the gateway 1.3 ms in both builds.
Looking up a name built the list of all system views. That was removed after this run, and not measured.

## Fresh snapshots without a write

A pin was a quorum write, which both announced the snapshot to garbage collection and made the next read linearizable. The two jobs are now apart.
A busy gateway leaves a low-water version in its entry and advances it each second. For freshness, these were weighed, and only the last was built:

| option | |
|---|---|
| share a write among more statements, by waiting | at 140 statements a second on a gateway, a wait of 10 ms saves only about half the writes |
| ZooKeeper's `sync` | a deposed leader answers it, so it fails in the very partition that matters |
| read leases, with commits that wait until every gateway knows | no call at all for a query. But a right answer would rest on clocks, and a dead gateway would stall every commit |
| a majority's last synced transactions | a follower's acknowledgement may outlive a restart that cuts its log |
| **Raft's read index** | the leader gives its last numbered transaction, and a majority confirms its epoch. Two small calls, no disk and no clock |

If the gateway's session has already seen that transaction, it reads nothing from ZooKeeper. Otherwise it polls its server for at most 60 ms. Whenever anything is in doubt, it writes as before, and so does a gateway of an outside ZooKeeper.
The two calls still cost the coordinators about 0.4 ms. Under a feed, each new version costs a gateway a poll and the reads of the head and the users' stamp; that was not measured.

## Keeping the algebra, and not the plan

| option | |
|---|---|
| keep the optimised plan, and put new constants in | would also save the 30% of translation and optimiser. But constants are folded as they are typed, and then decide pruning, join order and implied conditions. Each would need a guard, and rights, policies, settings and statistics a stamp. Not built |
| turn literals into parameters before parsing | changes the meaning of `ORDER BY 1`, `GROUP BY a + 1` and others, so it needs a list of exceptions. Not built |
| **keep Calcite's untyped algebra** | the largest single step. It depends only on tokens and tables' columns, which are compared at each use, so nothing can go stale |

A literal records whether the parser or the analyser asked for its value. Such a literal must be the same in the next text, and the others only equal or unequal in the same pattern.
Two views of one shape must not share an entry within a statement, since translation remembers collations by an operator's identity. That was found by reading, and has no test of its own.

## Overload

Each user could run 128 wide queries at each gateway, and each departure woke all who waited. Now a gateway has 32 places for each kind, which go to the user with the fewest running.
A place is a lease of 2 s, so long queries and stalls cannot block the queue. Neither number was tuned. A lookup by id asks every worker, so it was queued as a wide query; it is now a narrow one.

With 1,000 more connections of 20 users for two minutes, one run answered 106 queries a second, against 114 before they came. The median was 8.1 s, the p99 27 s and the longest 39 s, and none failed. The machine's load passed 200 during it.
With one user, bursts of 8 to 12 s gave 172 a second for 40 clients, 106 for 400 and 67 for 1,000. Those include the logins and two cold gateways, and tests shared their cores, so they settle nothing. They do not show the 90% that is wanted.

## Distinct ids

`unprotected` shipped 48 MB on 400 workers, at four bytes an id. Sets are now sorted and sent as gaps. For 6,000 ids among 150,000 that is about one byte each; it was not measured at scale, where a region's ids are less close.
Counting an id where it lies would ship almost nothing, but needs a proof that the column is unique in the snapshot. That was not built.
