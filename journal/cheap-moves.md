# What a drain cost, and to whom

**Problem.** On 96 machines at f9f836b4, one drain took 68 s and made wide queries wait for up to 11 s, in one burst as it began and another at its cutover.

**Wrong guesses.** That takers and givers merged large segments. No merge in that time was over 20 MiB, because [an earlier change](after-a-move.md) had put those off. And that a copy is dear to make: an export is about a second of CPU for a shard.
So copies are still written anew for each taker. Passing one file on from mirror to mirror would have saved two thirds of a small cost, and was not built.

## What the workers did

These are parts of one core in ten seconds, on the workers that had no idle time.

| when | who | beside its tasks | cause | changed |
|---|---|---|---|---|
| copying | givers | exports 20 to 25%; the tunnel and the host 25 to 35% more than usual. Tasks had 6 to 8% | Each export had a guaranteed third of its own, and none gave way once tasks queued. Sending was not counted | One `BackgroundBudget` for all jobs, in CPU time. An export rests eight times as long as it works, and four times in an overload |
| warming up | all three mirrors of a taker | indexes 10 to 47%, rims 20%, replayed tasks | A replayed task gave way only when it had ended, and folding a rim never did | Both give way every 4 ms |
| the cutover | takers | tasks built rollups and indexes | The replay ran on the copied keys alone, which no query asks for. On a saturated taker the warm-up's minute was over before the replay began | It runs on the future keys, after copying their rims. Its limit is 20 s of its own CPU time |
| the cutover | givers | tasks built the rollups of cut chunks | Givers did not warm up | They replay their own tasks on the keys that they keep |
| after it | givers | rims 19%, in a dozen steps; tasks built their indexes | All mirrors gave up the shapes beyond their new border in the same second | They keep the rows until they have those rims (`TrimDelay`) |

A worker that only caught up with a feed during a move also warmed up, and takers did so a second time for what open transactions handed over. Now only a worker whose keys change does.

## Options that lost, on paper

| option | |
|---|---|
| hide the keys in transit from tasks that do not ask for them | It would have kept a rollup's key from changing at each step of a move. Rollups got names that survive that, so it was not needed |
| cut over one mirror at a time | Each step makes further sets of replicas, whose tasks have other keys again |
| copy a giver's rims before the cutover | A rim is never fetched from the worker's own mirrors. After the cutover the keys have another owner, and the usual way works |
| one job at a time | A job that waits for its peer would hold up all the others |

## Measurements

**The budget by itself, in a model.** One core ran made-up tasks of 4 ms, 100 a second at random moments, beside jobs that never ran out of work. The throttles were the real classes. These are three seeds of 8 s each, by turns.

| the tasks' p99, ms | a share for each job | one budget |
|---|--:|--:|
| beside one job | 15 to 16 | 15 to 17 |
| beside twelve | 2,595 to 2,747 | 26 to 31 |
| the twelve jobs' part of the core | 70 to 72% | 45 to 49% |

Rests of eight in place of two changed nothing there, since the core had idle time and the model has no network.

**A drain on four cores shows no gain that can be told from noise.** Four workers held Atlas at 0.006, shared their cores with the gateway and the client, and got 130 queries a second. Builds ran beside the second pair, and the machine was crowded.
The new build had the first three commits of this work alone. Three answers of each run were checked, and were right.

| by turns | f9f836b4 | with the changes |
|---|--:|--:|
| the drain, s | 37, 40, 42 | 35, 58, 63 |
| the longest query at the gateway from the drain on, s | 2.3, 4.5, 2.8 | 1.5, 2.2, 2.3 |
| the same before the drain | 1.5, 1.5, 1.5 | 0.7, 2.2, 1.3 |
| the longest wait at the client, which fell behind in the later runs, s | 3.7, 11.6, 24.8 | 3.2, 35.4, 24.6 |

That cluster has no border and no giver that stays, and its network is free. An attempt with nine workers on three cores was saturated by their compilers, with or without a drain. It did show a taker's old warm-up running out of time.
**So the future keys, the givers' replay and their rims were not timed one by one.** Their reasons are the profiles above.

**`bench/peak` with six workers,** 128b8ce3 against 5312a3dc by turns: the p99 of wide queries in the phase `kill` was 5.2, 4.0 and 3.3 s, and is 4.0, 3.0 and 1.8 s, where 2 s are allowed. The repair rose from 62 to 74 s.
That build has the budget and the future keys, among other changes, but not yet the longer rests of exports or the lower priority of the compiler.

## What it costs

- A move waits for its warm-ups to end. On workers that are never idle, those get a quarter of the time, and exports a ninth to a fifth. So a move or the repair of an emptied disk can take minutes longer there. A tile on its last replica is still copied at full speed.
- A giver frees its room up to two minutes later, unless its disk is short.
- A large write beside queries now shares its third with the merges and copies.

## On 96 machines again

At a3ee9373, which also has a plan that moves only the drained replicas, one drain took 99 s. The wide queries' p99 was 1.25, 0.43 and 2.5 s in its three minutes, where it had been 7.6 and 5.3 s, and windows met their target throughout.
The burst at the start is gone. **The one at the cutover is not: waits reached 7.6 s, for ten seconds, so the target is missed.** This is one run.

The takers were ready. But the drained worker's two mirrors kept their keys, and so did not warm up. Their region had become twelve sets of replicas, and their tasks now asked for ever other unions of those.
A rollup belongs to the very rows of its chunk, so on each of them a quarter to a third of the tasks' samples went into building rollups for the next 30 s. A warm-up for each set would not be enough: chunks would have to end at the borders of sets. Neither was built.

In that run's first minute, read-only copies made a saturated group worse. Its exports took 7 to 11% of the core, and sending them about 30% more, and wide queries waited up to 4 s.
Longer rests would spread that cost, and would delay the relief by as much. That was not tried.

## What is left

Rows that are loaded during a warm-up come at the cutover without their indexes. A giver's rollups of scanned shapes are built again when it gives up its rows.
