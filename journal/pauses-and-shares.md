# Going round a mirror that pauses, and sharing evenly among those that do not

**Problem.** In the steady minutes on 96 machines (f9f836b4), a typical wide query took 54 ms and the slowest 1% took 705. The busiest worker had 1.67 times the mean CPU time, though no group had over 1.18.

The gateways' records of 150 s show both causes.

- Half of the tasks took 8 ms, 95% took 45, 99% took 122, and one in a thousand 364. Of the wide queries over 150 ms, 61% had only one to three tasks over 80 ms. A hedge came at about 300 ms.
- Every gateway sends a task to the mirror with the least handicap, and seldom has a task of its own there. So all chose the same one. In one group, tasks cost 3.8, 4.1 and 4.2 ms of CPU, and the mirrors got 47, 25 and 26% of them.

## The changes

| change | rule |
|---|---|
| Early hedges | Once eight tasks, and three quarters of all, have ended, another is late after the usual time, 10 ms and twice its expected CPU time. It needs a measured kind, and half of the hedges' budget left. |
| Bounded shares | While tasks wait anywhere in a group, a mirror with more than its part of the last two seconds' work counts as slower, by the fourth power of that excess and at most 2.5 times. |
| Overdue answers | The time for which a worker has answered none of this node's tasks counts as its backlog. It used to count the 4 ms that was expected, and nothing once the task was cancelled. |

A task that is cancelled while it builds a rollup now finishes that build. Without this, an early hedge would have thrown the build away each time.

## Measured

Thirty-three workers shared six cores, and answered 60 scans of 1.5 million points a second. Every 0.4 s, a random one was stopped for 0.2 s. One gateway had a switch for each change, and they ran by turns for 12 s each, which is about 690 queries.

| | p99, ms | the busiest worker over the mean | hedges for a query |
|---|---|---|---|
| none | 205, 200, 208 | 1.35, 1.43, 1.76 | 0 |
| early hedges | **58, 51, 52** | 1.34, 1.41, 1.53 | 0.07, 0.05, 0.07 |
| bounded shares | 211, 191, 208 | **1.13, 1.28, 1.11** | 0 |
| overdue answers | 200, 206, 211 | 1.37, 1.42, 1.27 | 0 |
| all three | 60, 60, 57 | 1.16, 1.13, 1.27 | 0.05, 0.04, 0.04 |

The median was 14 to 19 ms in every run. **Overdue answers gain nothing by themselves here,** since the first task to meet a pause decides the p99. They stay because a cancelled task would otherwise make its paused worker look free; the fewer hedges of the last row are the only sign of that.

## What stands in the way

- A third of the slow queries on 96 machines had four or more slow tasks, and 13% had twelve or more. All mirrors are then busy at once, as after a late load, and no choice among them helps.
- A cluster with fewer than eleven groups gets no early hedges.
- A mirror that is over 2.5 times slower than the others still gets nearly nothing, which leaves those at 1.5 times their share until [read-only copies](read-copies.md) relieve them.
