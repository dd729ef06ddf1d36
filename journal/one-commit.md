# One commit: the committer orders all loads

**Problem.** Small loads went to [the committer](one-committer.md). A large load, and any that changed a definition, raced its epochs for the catalog's head.
After five lost races or two outdated searches it wrote a note in the catalog, for which every load in the cluster paused in steps of 20 ms, for up to 2 s.
So a slow commit wasted its first attempts, a search stopped feeds on unrelated tables, and a search of over 2 s could starve. The catalog had two transactions for loads, with two checks of labels.

## The choice

| option | what it takes | what it deletes | verdict |
|---|---|---|---|
| Send the write set to the committer | Edits, sketches, receipts and leases as messages. The checks of rights and sequences as values. A fence for parts that are already on the workers | the sender's compare-and-set | Not built. The queries for conflicts must stay with the sender, and would still need the feed held back. Every slow definition would run on the feed's one thread, and a dead committer would put large loads in doubt |
| **A turn** | A fair lock with leases at the committer, and two calls | the loads' claims of priority, the races, and one of the catalog's two transactions | Built. The compare-and-set still decides, so no bug in a turn can cost a row |
| A turn only after a lost race | the same | nothing | Not built. It saves one call between gateways, and keeps two orders |

## How it works

A load replicates its parts, and then asks the committer for a `Turn`. `CommitSchedule` has the one order:

- One turn at a time *commits*, and no epoch does meanwhile. Epochs go on replicating, and all that are ready commit before the next turn. So a feed waits for one commit, however many large loads are queued.
- A load whose search for conflicts was outdated twice *searches* in a turn. That holds back only the loads that would outdate it again: those that delete where it deletes or compares rows, those that add rows where it adds keys, and other turns on its tables. Loads and turns keep the order of their arrival there.
- A turn to commit lasts 250 ms, and twice as long each time that was too short, up to 16 s. A turn to search lasts twice as long as the last search, plus 250 ms. Either ends early if its gateway is silent.
- A load leaves a failing committer as a small one does. Without any in reach, it takes its turn at its own gateway.

`CatalogCommitter.commitAll` is now the only transaction that records a load. `ReplicatedParts` is what an epoch and a large load share, so an epoch no longer makes a `LoadCommitter`.
A small load that an epoch declines takes a turn too, and so never races.

## What stays, and why

- **Two validators.** Millions of row ids and keys do not fit the committer's memory, so a large load searches by queries, which its statements need anyway.
- **A feed that conflicts by kind waits for one search, and not only for one commit.** The committer could hand the holder the rows and keys that epochs have written since its search. But rows that workers wrote are not at the gateway, so that would be a third validator beside the query.
- **The controller's claim of priority** (`CutoverPriority`). The controller has no verdict on gateways, and must move tiles when none is up. Changes of users race too, and are as quick as an epoch.
- While two gateways both act as the committer, their turns do not exclude each other's epochs. A commit that takes longer than an epoch's interval then waits until one of them gives up.

## Checks

The simulation now runs the real `CommitSchedule`, where it had a loop of its own, and every load of every run goes through it. Requests, grants and ends of turns are lost or late. Holders are paused for up to 2.5 s or wrongly taken for silent, and committers are deposed, doubled and restarted under them.
A sixth of a feed's loads are now large, and every tenth seed runs a large deletion with slow searches against 24 small ones. `TurnsTest` checks the order itself, in simulated time.
