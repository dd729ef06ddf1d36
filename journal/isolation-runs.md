# Runs of the isolation benchmark

    ./geoquilt bench isolation abuse        # on any cluster with Atlas, as an administrator
    ./geoquilt bench isolation fieldwork --scale S
    bench/isolation                         # both, on a new cluster with each node in a cgroup

Atlas at scale 0.0025. Four workers of one thread and a gateway each had a cgroup of 2 GiB and sized themselves by it; the coordinator had 1 GiB. All of them and the client shared
three cores of a machine that others kept at a load of 30 to 80 on 32 cores. Each figure is one run.

Seconds that one user's join of reserves and burns waited beside 10 s of another's [load](../bench/src/main/resources/org/geoquilt/bench/isolation/abuse.sql) on 12 to 400 connections,
and until the cluster was idle after that user had dropped them. The targets are 2 s and 1 s.

| beside | median | worst | idle after | the load's queries that failed with 53200 |
|---|--:|--:|--:|---|
| `nothing` | 0.03 | 0.07 | 0.05 |  |
| `nearest_in_metres` | 0.09 | 0.40 | 0.14 |  |
| `strpos` | 0.07 | 0.29 | 0.04 |  |
| `replace` | 0.06 | 0.41 | 0.04 |  |
| `snap` | 0.05 | 0.29 | 0.03 |  |
| `offset_curve` | 0.03 | 0.58 | 0.03 |  |
| `buffers` | 0.04 | 0.23 | 0.03 |  |
| `cross_joins` | 0.05 | 0.49 | 0.16 |  |
| `large_cross_joins` | 0.19 | 0.51 | 0.10 | some |
| `gateway_cross_joins` | 0.05 | 0.18 | 0.07 | some |
| `short_scans` | 0.06 | 0.32 | 0.11 |  |
| `large_groupings` | 0.26 | 0.83 | 0.12 |  |
| `large_sorts` | 0.11 | 0.39 | 0.11 |  |
| `tiny_queries` | 0.01 | 0.21 | 0.07 |  |
| `huge_values` | 0.22 | 0.59 | 0.30 |  |
| `gateway_huge_values` | 0.02 | 0.55 | 0.27 | some |
| `huge_arrays` | 0.08 | 0.59 | 0.11 | some |
| `tangles` | 0.06 | **2.52** | 0.09 | some |
| `gateway_tangles` | 0.02 | 0.59 | 0.03 | some |
| `cursors` | 0.06 | 0.83 | 0.07 |  |
| `held_cursors` | 0.01 | 0.54 | 0.03 | some |
| `unread_copies` | 0.06 | 0.47 | 0.06 |  |

Every join was right. No node died, and the largest resident size was 1,607 MiB. Of the 100 held cursors, 88 failed: each has a broadcast, and twelve fill the gateway's budget.
Admission does not prevent that: a burst is admitted before it holds memory, and an idle cursor gives none back.

**`tangles` misses.** Each of its calls fills a worker's heap, and the full collection that finds this out stopped a worker for 1 to 2 s in earlier runs. A larger heap will stop for longer.
[Earlier builds](fairness.md#memory) did worse, and the one before this also missed with `offset_curve` (2.9 s) and `gateway_tangles` (2.2 s).

An [attack](gateway-under-attack.md) then added these loads. They ran for 8 s at scale 0.001, with 3 GiB for the gateway, after the changes that it led to. The table above is from before them.

| beside | median | worst | idle after | failed with 53200 |
|---|--:|--:|--:|---|
| `gateway_strpos` | 0.03 | 0.12 | 0.10 |  |
| `gateway_json` | 0.03 | 0.28 | 0.05 |  |
| `gateway_numerics` | 0.03 | 0.13 | 0.13 |  |
| `unread_values` | 0.02 | 0.14 | 0.03 | 95 of 100 |
| `doubling_texts` | 0.26 | 1.05 | **1.55** |  |

**Huge values on workers miss too.** Beside 120 connections that make texts of hundreds of megabytes there (`doubling_texts` and two like it), the worst wait was 2.4 to 3.9 s in every run.
The workers spent about a third of the time in full collections, and in some runs a few of those queries ran into the JVM's own limit.

The p99 of 36 analysts' mix with late loads, in seconds, over 35 s each. The target is twice the better run alone.

| logins | alone | beside 4 who ask Fieldwork's questions | alone again | ratio | questions answered |
|---|--:|--:|--:|--:|--:|
| one for all | 0.65 | 1.09 | 0.68 | 1.69 | 8 |
| one each | 0.61 | 0.79 | 0.45 | 1.77 | 13 |

## The rules in full, at that time

### Time

| where | rule |
|---|---|
| a worker | A query is *short* until it has used eight times the CPU of a usual one (25 ms to 1 s). Short ones go oldest first, and a user who has had a full turn, or whose task has stopped the worker for a collection, goes to the back. The first 10 ms of a query that reads little of the map pass the others, with at most half of their time. Long ones together get a quarter of the time, in equal parts for each user. Among one user's, those that have had less get more, but the one that has had most gets at least a third. |
| a gateway | One user's long statements take turns on as many threads as there are cores, and the short ones on eight times as many, or on as few just after one of them proved costly. A thread that cannot be interrupted keeps its turn, so those do not pile up. |
| admission | Each gateway has 32 places for queries that read much of the map, and 32 for those that read little or look rows up by id. A query holds its place for at most 2 s, and then runs on without one. A free place goes to the user with the fewest running queries, and a user with none never waits. One user runs at most 128 of each kind. While memory is tight, one who has eight large queries starts no more. The rest wait in order, shown as `queued`, and their timeouts count. |
| overload | A query that has been queued for 80 s fails with 53000. A new one fails at once if its user's queue has moved so slowly, for at least 10 s, that it would wait longer than that. |
| a full worker | Beyond 4,096 tasks it takes only those of users who have under 256, and 256 at each depth of those that other tasks wait for. The rest are offered again; after five minutes of that the query fails with 53000. |

### Stopping

A cancel, a timeout or a lost client stops a computation in the middle of any function, also inside JTS: the build
[weaves checkpoints](checkpoints.md) into the loops. There it also gives way to others. It does neither while it holds a lock, or within one call
of the JDK or Calcite. If a task keeps its core for half a second to a second, others run beside it; after five seconds the worker is not `/ready`.
A client that has left behind more data than the gateway has read is found by a probe: a setting that it knows is reported to it again. That took about 3 s for 200 of them.
A timeout frees the query of a client that does not read, but its session stays `active` until it reads, leaves or is terminated.

Keys on which two workers were lost in turn may be what kills them, so they are kept out of the process of a tile's last replica. The query waits 30 s for another to return. Then that worker runs them in a *sandbox*:
a child process with an eighth of its heap (at least 128 MiB), one task at a time, which the kernel takes first if memory runs out. So leave that much to spare, and do not have the worker killed with it (`OOMPolicy=continue` in systemd). If it dies too, the query fails with 53000, as it does after five losses.

### Memory

A node sizes itself by its machine or container:

| of 4 GiB | worker | gateway |
|---|--:|--:|
| heap | 2,048 MiB | 2,048 |
| [buffer pool](../docs/storage.md#memory) | 928 | |
| network buffers | 464 | 928 |
| allowed for code, classes and stacks | 192 | 192 |
| left to the kernel's cache | 464 | 928 |

All but the last two are hard limits. `--memory` sets the heap, and the others follow. On a machine that `up` crowds with workers, the limits add up to more than there is.

- [Operators reserve](../docs/administration.md#memory) what they keep. When a user who holds less than a quarter of the budget cannot go on, the largest queries of the user who holds most
  fail with 53200 instead, idle cursors included.
- What one call of a function holds is known only by what it has allocated. One user's greedy calls run about one to a core, to their end. While six of that user's tasks for each core
  wait with much that they have just allocated, and over a quarter of the heap has survived collections, no more start. At a gateway it takes twelve statements that wait half done, or more that have allocated little.
- At a gateway, one user's messages, prepared statements, cursors, savepoints and the rows that a client has half sent or not yet read may take a quarter of the heap together. Beyond that they fail with 53200.
  Once all users together keep five eighths, each may have only a sixty-fourth.
- Answers that have arrived and are not yet read may take a quarter of the heap. Beyond that, the call that has gone unread for longest fails with 53200.

### Cursors and idle transactions

Scans and joins hand on their rows as they are made, and a task that is half a megabyte ahead of its reader waits without a core. A sort or a grouping must first read all its input.
If a client stays away for as long as its query has run (2 s to 5 min), the tasks end. They start again at the next fetch, and the rows that were delivered are [left out](streaming.md).
For that the gateway keeps those rows in a scratch file, which counts against `temp_file_limit`.

An open snapshot holds back no merge, but rows that are deleted or updated after it began stay on disk until it ends. Tables that were written and dropped or truncated since are deleted. So are the catalog's later versions, but for two of each layout of the tiles.
If its transaction has written, the files of others' failed loads wait for it too.

