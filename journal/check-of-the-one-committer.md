# A check of the one committer

Someone who wrote none of it checked [the one committer](one-committer.md), and what landed beside it up to 2938f63d: moves by measured work, routing by milliseconds, and sessions that outlive an outage.
No run lost a load or gave a wrong answer. Reading found two bugs and one weakened fault test, and all three are mended. The machine's load average was 60 to 200 on 32 cores throughout.

## Promises that changed

The numbers are those of [the last full check](verdicts-of-every-promise.md). `docs/guarantees.md` is as in release 0.4, but it points to pages that changed.

| promise | change |
|---|---|
| P92, and "40001 only where a lock can be lost" | It is **weaker**. Locks outlasted 10 s of silence, and now outlast 1.2 s if somebody waits. The second of the two transactions to commit gets the 40001, and that may be the one at the sound gateway. |
| P34, "a query that is not admitted waits, and is answered" | It is **reworded**. A query that would likely wait beyond its `statement_timeout` now gets 53000 at once. Half of that timeout without progress is evidence enough, so a passing stall can refuse a query that would have been answered. |
| P47 | It is stronger about `/ready`. A gateway that is cut off now also hangs up on idle connections that begin a transaction. |
| P43 and P86 | Their words are the same. The first was broken for a time, as below. |
| Outages of the catalog | Idle transactions now outlive one. A load can still commit in the second before a forced recovery is recorded, as [the bug's file](bugs/catalog-outage-ends-every-session.md) says. |

## What reading found

- **A committer without the catalog failed everybody's loads** (P43; it came with 0f048a1c, and 067ae621 mends it). After 20 s without a server, each read fails in 1 s. An epoch counted as stuck after 1 s without a step, and a failure counted as a step.
  So a committer that was cut off while nobody wrote kept its role, and gave its own 58000 to the loads of sound gateways: 4 of 4 inserts failed. With the fix 4 of 4 succeeded, the first in 1.7 s. No recorded run can find this, since their writers never rest.
- **[Write skew within an epoch](bugs/write-skew-within-an-epoch.md).** Release 0.4 has it too.
- **The fault episode that pauses the committer** mostly paused a sender; see [changed tests](changed-tests.md).

These suspicions did not hold:

| suspicion | why not |
|---|---|
| A cancel ends a held load's wait, and the load commits later. | No checkpoint interrupts the wait. The price is that `statement_timeout` does not end it either. |
| An epoch commits on a cached head or token that is stale. | A revocation rewrites the head, so the compare-and-set fails. |
| A footprint that avoids a stall leaves out a row. | `mayLieAt` tests the same cells that the footprint adds, in all slices. |
| A connection that is remade misses a log. | Both tables of attachments belong to the connection, and begin empty. |
| A traced scan counts a block's totals twice. | A block that is cut is never whole. |
| A lock is lost without cause. | On real processes, a holder kept its row from a waiter in each of 14 trials: just after a cut of 3.5, 7 and 14 s had healed; while its gateway stopped, as keeper or not; with ZooKeeper's leader or all coordinators paused for 5 and 15 s; with the keeper killed, paused for 3 s, or cut from the catalog for 15 and 35 s; and when paused itself for 0.7 s as the keeper. |

Two suspicions stay unproved. Each could cost a 40001, and no row.
A keeper believes its verdict "lost" although that gateway has just called it. And a probe's silence includes the look-up of the address, which can wait for the observer's own catalog.

## Recorded runs

| run | commit | check | history | seed | seconds | faults | verdict |
|---|---|---|---|---|---|---|---|
| A | 2addb52e | `feed-check` | a day | 50801 | 450 | 26 | passed |
| B | 2addb52e | `feed-check`, aimed | 20 s | 50802 | 450 | 78 | passed |
| C | 3e7310fa | `promise-check` | a day | 50803 | 600 | 23 | **failed** P33, P53 and P55, by the judge's two known blind spots |
| D | 2b92f034, with the fix of the write skew | `feed-check` | a day | 50805 | 400 | 19 | passed |
| E | the same | `promise-check` | 20 s | 50804 | 420 | 22 | **failed** P33 and P53, for one true deadlock |
| F | the same | `faults/feed --editors`, only `committer_is_paused` | a day | 50806 | 65 | 7 | passed, but slowly |

- `feed-check` takes the first gateway for the committer, which it no longer is. Run B used its clients and its judge, but looked the committer up in the logs. It paused or isolated that gateway for 0.25 to 2 s at a time, paused two workers at once, and did both together and during drains. The role was taken 51 times in B, and 16 times in A.
- C's two 40P01s hit loads of an insert, an `ALTER TABLE` and an `UPDATE` that were sent twice at once. Those are true deadlocks of table locks, as in [earlier checks](verdicts-after-the-last-fixes.md), and each load was stored once. Its P55 found segments after all tables were dropped, which a day of history keeps. Every other promise held.
- E's 40P01 hit a load of the same three statements, which was also sent twice at once. P55 and every other promise held.
- **F's slowness is unexplained.** Only 79 writes ended, and the slowest took 60 s. Its nodes were cold, the machine was saturated, and a pause came every few seconds. The run cannot tell that from a fault of the new commit, so repeat it on a quiet machine beside release 0.4.

## Not checked

- No run has tables large enough to cut a worker's share among its cores. No run was made to provoke a move by measured work.
- A trial of open transactions across a forced recovery showed nothing. Every gateway had seen the lost commits and stopped, as it does in release 0.4.
- 2938f63d, which lets a cut-off gateway accept logins again, was only read.
