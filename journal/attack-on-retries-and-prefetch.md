# An attack on retried commits, rims that are copied ahead, and admission

**Result.** No trial found a lost or doubled row, a wrong answer, a leak or a hang. Two lesser faults are open: an upsert can still deadlock needlessly, and many users together are shed less well than before.

The reader wrote none of this code. The trials ran through SQL on bcdae11f, with seven workers as processes and heaps of 700 MiB. The machine had a load of 100 to 370, so only counts mean anything. The scripts were not kept.

## Trials

| trial | outcome |
|---|---|
| Two tables of 176,400 squares were loaded four times, and joined while the workers copied their rims ahead. Deletes and updates began at once. One round also drained a worker, one truncated and restored a table, and one killed a worker a second after the load. The joins ran in the present, in a snapshot from before the deletes, and under a policy. | All 92 answers equalled those computed from the grid. The role with the policy was refused the snapshot once rows had been deleted. |
| Nine clients sent unlabelled inserts through three gateways: beside those rounds, beside twelve pauses of a gateway, and while 346 connections to the gateways' internal ports were reset. | All 18,066 were acknowledged and stored once. The retries themselves were not counted. |
| Upserts changed keys while blocks deleted and reinserted them, in 2,298 transactions. | No key was doubled and no increment lost. Seven blocks got 40P01. |
| `system.forget_lost_commits()` was called after a forced recovery, beside an open load, deleted rows and a snapshot. | 50 s later the open load committed whole, and the snapshot and a join were right. A load from before the recovery got 58000, and left no row. |
| A loader and a user with only grants called it, also in a function, `PREPARE` and `EXPLAIN`. | Each was refused. Like `system.forget_labels`, it does run in an administrator's read-only session. |
| Twelve users sent 72 large `DISTINCT` queries at once. | All 150 counts were right, and no node ran out of memory. |

## What is open

**An upsert that changes a key can still deadlock needlessly.** It [waits for the row that has the key](bugs/update-of-a-key-deadlocks-with-its-reinsertion.md) before it locks, but another block can delete that row afterwards. With the rows 1 and 2:

1. One block updates row 1, and `INSERT INTO t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET id = 2` waits for it.
2. A second block deletes row 2, and the first rolls back. The upsert locks key 2, and waits for row 2.
3. The second block inserts key 2, and gets 40P01.

With a plain `UPDATE` in place of the upsert, the block commits. Nothing is lost, and the block can be run again. An upsert that has found a duplicate could lock only its rows, and start anew if the duplicate goes. That was not built.

**Many users together defeat the closing of places.** Each keeps at least eight, so [eight users hold all 64](bugs/admission-refuses-needlessly.md). Twelve users with 144 connections and a `statement_timeout` of 4 s overloaded one worker, for 22 s and by turns.

| build | answered | refused with 53000 | ran out of time |
|---|---|---|---|
| 42ea01fd, before the change | 6, 27, 26 | 1,429, 1,591, 1,497 | 116, 93, 94 |
| bcdae11f | 7, 12, 13 | 346, 393, 184 | 563, 569, 680 |

On seven workers, the same connections got 708 and 773 answers in 30 s as one user, and 395 and 710 as twelve. Another user's short query took at most 0.6 s, except in one cold run of 6 s, where it took 4.1 s.
A user's least number of places could shrink with the number of users whose places have closed. That was not tried.

## Read without a finding

- Each attempt of a load has its own ticket, and the previous one is fenced before the next is sent. So it does not matter which committer gets the second.
- `Table.Definition` has the four fields that `isDefinedAs` compared, and the committer still compares the id too.
- `forget_lost_commits` only empties the set of parts in doubt. Listed parts, open loads and the pins of a stopped coordinator are kept by other rules.
- A committer yields to a claim of priority only before its first attempt, and so never waits for the claim of that same commit.
- The weight in `FairQueue` cannot be zero, since only a query that has had CPU time is long.

## Not tried

No returning worker's longer replay (c5d4f4da) was watched, and no gateway was cut off (435a8c56). The killed worker may not have been in the middle of a copy. The forced recovery lost no commit.
