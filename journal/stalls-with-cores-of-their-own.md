# The stalls, apart from starvation

**Problem.** The [last run](faults-within-two-seconds.md#figures) of `outages/stalls` missed its targets in `controller-cut`, `lock-holder-frozen`, five returns of nodes and `overload`. Its cores were over 90% busy with other work, so nobody knew whether timers were to blame.

**Method.** The script ran unchanged on six cores, with a nice value of -10. The machine's load was 35 to 250. The CPU time of each node was sampled every second. The cluster used about two cores, and all six when nodes started.
The targets are 2 s, or 3 s where clients change gateways or a zone is silent.

## Figures

These are the longest waits in seconds, of any kind of request. Each is one run. A is 15d33b2b with seed 81002. B is the whole script, on the build of 23cef580 before it was rebased, with seed 81003.
C has the two fixes below, with seed 81004. No run broke a promise; they had 13,193, 42,129 and 20,159 requests.

| fault | A | B | C |
|---|--:|--:|--:|
| none | 0.2 | 0.2 | 0.2 |
| worker frozen; cut off; killed | killed: 0.2 | 0.3; 0.3; 0.2 | |
| worker slow; its disk slow; hung; rebuilt | | 0.2; 0.2; 0.2; 0.4 | |
| committer frozen; cut off; killed | killed: 0.3 | 1.4; 1.7; 0.2 | 1.4; 1.5 |
| committer slow; its disk hung | | 1.6; 0.2 | slow: 1.6 |
| committer cut off from the gateways; from the workers | | 0.4; 2.7 | 0.5; 2.1 |
| other gateway frozen; cut off; killed; stranded | killed: 0.2 | 1.4; 1.0; 0.2; 2.5 | 1.6; 1.6; stranded: 2.4 |
| a lock's holder frozen; killed | frozen: 1.6 | 1.5; 0.4 | frozen: 1.4 |
| controller frozen; cut off; killed | cut off: 0.9; killed: 0.2 | 0.2; 0.2; 0.2 | cut off: 0.2 |
| leader frozen; cut off; killed | killed: 0.7 | 1.4; 1.1; 0.7 | **2.3; 2.4** |
| leader slow | | **13.6** | 1.7, 1.2, 1.2, 1.3, **6.8, 5.0** |
| leader's disk slow; hung | | 0.2; 0.2 | |
| zone frozen; cut off; killed | cut off: 1.4; killed: 1.8 | 1.5; 1.8; 1.2 | 1.7; 1.5; 0.8 |
| the worst return of a node or zone | 1.3 | 0.9 | 0.5 |
| monster join; export; growth | | 0.5; 0.3; 0.2 | |
| restarts in turn: workers; coordinators; gateways | | 0.4; 0.6; 0.5 | |
| queries at three times capacity | **2.6** | **3.7** | |
| restart of everything; two coordinators killed | 18.2 | 24.9; 35.4 | |

The script as a whole still fails, because it allows no wait over 5 s even in the last row.

## What they show

- **The earlier misses of single faults and returns were starvation.** None came back, though nothing had been done about them.
- **`leader-slow` had a real bug,** which two runs had not shown: [the crawling leader won again](bugs/crawling-leader-wins-again.md).
- **Followers ran out of departures.** Run C stopped the leader thirteen times in under four minutes, since the script also pauses it before each such fault. A follower earned one departure in 20 s. From the ninth time on, only ZooKeeper's own timeout was left, which explains all of C's bold figures.
  That limit is meant for a cluster in which every leader is late. So a tick in which the leader is prompt now earns three times as much. The price is that leaders which each stop now and then can be left every 7 s.
  With that change, the same seed and the same first nine faults gave 1.0 to 1.4 s for the leader, and 1.5 s for the frozen zone.
- **Overload is a queue, and no timer.** The crowd keeps 399 queries open, and the cluster answered 241 and 196 a second. By Little's law the mean wait is then 1.7 to 2.0 s. The script's own analysts are the same user and ask the same questions, so only refusing queries could shorten their waits.
- The returning gateway that [deposed a committer](bugs/returning-gateway-deposes-the-committer.md) was found on 96 machines, and not here.
- A [restart of everything](quicker-starts.md) waits for the compilers.

**Wrong verdicts.** In the 27 minutes of run B, the committer's role moved once although no gateway was harmed, during an election of ZooKeeper's leader. The same happened once in run C.

## The other scripts

`odd-label-gets-every-tile`, `two-workers-refuse-all-loads`, `many-open-snapshots`, `worker-cut-from-peers-stalls-all`, `thousand-connections` and the two cases of `serving` held, each in one run without priority, before the fixes above.
`rolling-restart-at-peak` held after them. Its longest wait was 3.3 s against a usual 1.7, but that machine was starved, which makes its limit generous. `restart-of-all` does not hold, and `hot-group` was not run.

## Watchers and chains in the fault check

`faults/check` now has a [watcher](../faults/blackbox/watchers.py). It asks the analysts' own queries of a period's added and removed rows, and the reference works those rows out from the order of commits. With `--backups`, each backup builds on the last, in chains of up to eight.
Seed 8101 with backups, and both passes of `faults/short`, passed with 138 answered looks, under 21 faults in the first. The verdict noticed a doubled row, a lost one, a wrong join and a needless 55000 that were put into that record by hand.
The longest chain that was restored had only two links. No run had a short history, a forced recovery or an upgrade.
