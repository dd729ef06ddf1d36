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

## Figures

Three gateways, three coordinators and three workers shared six cores of a busy machine. Three writers fed a table with a primary key, and three another table.
The builds ran twice each, by turns, from cold, and the count of keys was checked. The table has the ranges of all repeats, in seconds. The new build has other changes too.

| beside the feeds | takes: before; now | longest wait on the keyed table | on the other table |
|---|--:|--:|--:|
| the first load of 200,000 keys into that table | 4.4 to 4.6; 4.9 to 5.4 | 0.55 to 0.69; 0.62 to 0.63 | 0.49 to 0.60; 0.29 |
| the next three | 1.9 to 2.4; 1.6 to 2.3 | 0.33 to 0.69; 0.26 to 0.37 | 0.27 to 0.58; 0.16 to 0.37 |
| 40 statements that create or drop a table | 3.8 to 5.4; 2.6 to 3.3 | 0.37 to 0.52; 0.19 to 0.24 | 0.38 to 0.55; 0.17 to 0.20 |
| nothing | | 0.25 to 0.28; 0.16 to 0.24 | 0.21 to 0.26; 0.13 to 0.19 |

## What stays, and why

- **Two validators.** Millions of row ids and keys do not fit the committer's memory, so a large load searches by queries, which its statements need anyway.
- **A feed that conflicts by kind waits for one search, and not only for one commit.** The committer could hand the holder the rows and keys that epochs have written since its search. But rows that workers wrote are not at the gateway, so that would be a third validator beside the query.
- **The controller's claim of priority** (`CommitPriority`). The controller has no verdict on gateways, and must move tiles when none is up. [Whatever else races the epochs](bugs/stray-load-starves-beside-a-feed.md) now makes the same claim.
- While two gateways both act as the committer, their turns do not exclude each other's epochs. A commit that takes longer than an epoch's interval then [claims priority](bugs/slow-commit-loses-to-a-second-committer.md).

## Checks

The simulation now runs the real `CommitSchedule`, where it had a loop of its own, and every load of every run goes through it. Requests, grants and ends of turns are lost or late. Holders are paused for up to 2.5 s or wrongly taken for silent, and committers are deposed, doubled and restarted under them.
A sixth of a feed's loads are now large, and every tenth seed runs a large deletion with slow searches against 24 small ones. `TurnsTest` checks the order itself, in simulated time.

Nine bugs were planted for this, and each was caught.

| planted bug | caught by |
|---|---|
| a load checks its label only before its turn | seed 0: a label loaded twice |
| it trusts its turn, and does not check that its search still holds | seed 11: two loads deleted one row |
| it counts its replicas by the layout from before its turn | seed 0: a tile was entrusted to fewer than two replicas |
| a turn whose end is lost never ends | seed 3: a load waited for ever |
| epochs ignore a turn; turns pass the epochs that are ready; a search holds back nobody, or everybody; a turn does not grow | `TurnsTest`, through `faults/planted/tests.sh turns` |

An independent check found that an epoch waited up to 15 s for room in a full catalog, on the thread that grants turns. A `DROP TABLE`, which makes room, took 12.9 s behind it.
Nothing now waits for room inside an epoch or a turn: the sender does, after the verdict `NoRoom`.

## Why a starved feed ended only 79 writes

[An earlier run](check-of-the-one-committer.md) of `faults/feed --editors --episodes committer_is_paused` passed with 79 writes. **The pauses were not the cause.** These runs had its seed, and each was made once. The control is the same episode without its signals.

| build | cores for the 10 nodes | writes, and the slowest: with pauses | control |
|---|---|--:|--:|
| with turns | 18, at a load average of 85 | 580, 11 s | |
| before turns | 1 | 47, 163 s | 46, 170 s |
| with turns | 1 | 50, 183 s: **failed**, since two clients heard nothing for 180 s | 41, 163 s; 41, 154 s |
| with turns, and loads that stay in epochs | 1 | 44, 128 s; 39, 136 s | 41, 132 s |

On one core the role moves every 4 to 15 s without any fault, because a call for a lock fails or takes over 3 s. Each move puts the loads in flight in doubt, and each doubt fences all the others.
A load that had had eight such verdicts committed by itself. So after three or four moves all 35 writers did, one version every 3 s, each with a part and probes of its own.

Only outdated checks now count towards those eight, since a turn cures nothing else. A load stays in epochs for 64 attempts, and the feed then came back in epochs of several loads. **That did not cure the collapse.** The moves remain, and the first minute commits almost nothing.

- **A wrong guess.** I took the moves for verdicts of "unfit", and let the least length of a term double. A trace then showed that none was. The commit 89c3f256, which is not in the product, has that, and also repeats a call that has only timed out. The runs of the last row had it too, and the role moved as often.
- **Left.** The moves have since been [stopped](bugs/starved-committer-is-deposed.md). A token for each sender would keep one doubt from fencing the loads of other gateways.
