# The compiler after a restart of everything

**Problem.** After a power loss on 96 machines at f9f836b4, the workers served after 7 s, but wide queries had not recovered after 130 s. The compilers took 35% of every core for 40 s, and 20% for another minute.
Tasks had only about 30% of the busiest cores. Their own time went into join indexes whose files were cut short, rims, rollups and indexes of keys, which other changes keep in files now.

**Wrong guesses.** That replaying the log, merges or a cold page cache mattered. The log took 0.1 s, merges about 3% of the samples beside the indexes that they carried, and no core waited for its disk.

## Method

One worker on one core held a production mirror's rows (scale 0.0075), with the ahead-of-time cache and stored rollups. It got 60 queries and 10 small loads a second, which is 35% of its core when warm.
It was killed, its files were dropped from the page cache, and it was started again under the same traffic. It has *recovered* when the backlog is gone, which was read from samples of five seconds. Answers were not checked.

| one run each, on a quiet machine | recovered after, s | |
|---|--:|---|
| without stored rollups (f9f836b4) | 42 | |
| with them | about 40 | |
| without the cache's profiles | 34 | |
| three threads for C2, so that it is done sooner | over 35 | Tasks got a quarter of the core, and the backlog grew |
| no profiles, and C2's thresholds four to ten times as high | about 37 | The queue of the compiler is full either way |
| much less inlining, and fewer loop passes | 33 | It [costs two fifths](warm-up.md) when warm |
| C1 alone | 26 | A query then costs 5.5 ms for good, in place of 3 |
| C2 at nice 5 | 31 | |
| **C2 at nice 10** | 24 | |

**Wrong guess:** that the compiler should be hurried. It takes the hottest methods first, so its first 2 s bring a query to within a half of its final cost. Its other 15 s or more gain little, and can wait for idle time.

Later the machine had a load of about 60, and all runs were slower. Nice 19 had not recovered after 30 s then, and nor had nice 10. These are by turns:

| recovered after, s | | | |
|---|--:|--:|--:|
| equal priority | over 45 | over 45 | 36 |
| nice 10 | 36 | 41 | 33 |

The runs lowered the priority from outside, a second after the worker had started. A node of one or two processors now does it by itself, as soon as it serves, if it starts with rows.

**What it costs.** The priority cannot be raised again without privileges. On a core that is never idle, a query stays about a third dearer for minutes. A node that has rehearsed was already in that state. Small gateways get the same rule, and were not measured.

## No rehearsal at once

On the 96 machines the workers were idle for a few seconds before the gateways served, and so began their dress rehearsal. It stopped at the first queries, but kept its eight nodes for 30 s, and had filled the compiler's queue with their code.
A node that starts with rows now waits 30 s first. This is reasoned from the logs, and was not timed.

## What stands in the way

The target is twice Peak's targets from 30 s after the start, and this one worker reaches it only on a quiet machine. The 96 machines were about half as fast.
A cold worker needs about 5 s to start and read its indexes, and 10 to 17 s of tasks before a query costs what it should. That profile is flat: reading stored rollups has 16%, other kept values 17%, and join indexes 9%.
The queries that arrive meanwhile must then be worked off beside the new ones. JDK 25 cannot store compiled code.

## On 96 machines again

At a3ee9373 the workers served 8 s after their start, and had read their stored indexes 5 s later. **The target is still missed by far:** no query was refused, but they waited 60 to 70 s, and the backlog was not gone after 120 s. This is one run.

The lower priority did what it should. From the 10th to the 30th second the compilers had 16% of the mean core in place of 35%, and tasks over 40%. But the cores stayed full or nearly so for 110 s, and the compilers took 28 s in all, as before.
These are the samples of all workers in the 40 s from the 17th second on:

| | samples | |
|---|--:|---|
| tasks that scan and join | 16,100 | in code that C2 has not compiled yet |
| tasks that build other kept values | 4,100 | Half is the index of ids, which is not stored. A quarter is decoding stored rollups |
| tasks that build rollups | 4,100 | |
| tasks that build join indexes | 3,100 | |
| guessed join indexes, in the background | 3,300 | nearly all between shapes |
| merges | 2,800 | 70% of it carries or builds indexes |

So storing derived data has not removed its cost: half of these samples still derive something. Why stored rollups and indexes did not cover those builds was not found out.
The last two rows are work that nobody waits for. Putting it off for the first minute would give the tasks about a fifth more time, which was not tried, and would not be enough.
