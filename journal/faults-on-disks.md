# Checking sick workers, scratch files, foreign disks, labels and upgrades

**Problem.** Release 0.1 passed an hour of faults, and still had wrong answers and a worker that could stop every query. The check
had only tables that fit in memory, and only disks that were empty, old, damaged or full. The new episodes were written from
the issue and the documents, without reading the implementation, and were first run on release 0.1.

## How each fault is made

| fault | chosen | also tried or weighed |
|---|---|---|
| a hung disk | `fsfreeze` on ext4 in a loop device. A shell thaws it when its input ends, so also if the check is killed | a frozen file system still reads; hanging reads would need FUSE or a cgroup, and was not built |
| a read-only disk | `mount -o remount,abort`, as after a device's error; the worker is restarted afterwards | `remount,ro` is refused while a file is open for writing |
| a full disk | a nameless file that takes all space, every 20 ms | shrinking a tmpfs: the worker gets room again whenever a spill ends |
| no descriptors | a soft limit of 3 | the number now open: then it is sick only now and then |
| damaged scratch files | a process looks through `/proc/PID/fd` every 10 ms, and flips a bit about every 1.5 s in each directory | flipping in half of all files: a gateway's loads then failed in the first file, and only 5 of 109 flips reached their sorted runs |
| a foreign disk | a cluster with the same names runs first, and loads half of the rows into the first table, so that its part has the same number | |
| tables larger than the pools | pools of 16 MiB. With five workers, which have 80 MiB together, a repeated scan read 128 MiB again, and the idle cluster nothing | a pool as large as the heap would need gigabytes in each run |

## Wrong guesses, and mistakes of the check

- **The first hung disk stopped no query on release 0.1.** The grouping read a table that is loaded every few seconds, so the worker soon lacked
  rows and was not asked. A larger grouping of a table that never changes made all queries wait for 55 s. A worker's log was later put on its
  own disk too, as `up` does.
- **The first kills of an upgrade nearly all fell into the wait for the old sessions.** One of twelve met the segments. They are now aimed at
  the growth of the catalog's logs and at changes of the segments.
- **Five retries under a label were refused, and the check was wrong.** It filled the staging table of a `system.append` again, and gave `load --writers` a
  file of another name. The documents call both another load. A retry now sends only the call, or the same file, and must still be acknowledged. Other rows under
  the same label, from the same user for the same table, became one more case that must be stored or refused.

## Runs

All were on 5 January 2027, on six cores of a busy machine, often two at a time.

| episodes | commit | workers | seed | seconds | answers | verdict |
|---|---|---|---|---|---|---|
| **Release 0.1** | | | | | | |
| labels, foreign disks | b587c5f | 5 | 1 | 169 | 1,132 | **failed**: all 20 second loads were acknowledged and dropped; `count(*)` gave 9,149 of 10,001 on a foreign disk, and 9,970 with a foreign segment |
| scratch files | b587c5f | 4 | 1 | 190 | 772 | **failed**: 21 wrong answers once merges were damaged; one row vanished and another doubled |
| hung, no descriptors | b587c5f | 5 | 1 | 539 | 1,485 | **failed**: neither worker said that it was sick; 3 queries got 53100 |
| full, read-only, gateways' scratch | b587c5f | 3 | 1 | 535 | 2,311 | **failed**: the same, and 8 queries. Damage on gateways gave 58030, and nothing wrong was seen |
| hung, with the larger grouping | b587c5f | 5 | 1 | 298 | 640 | **failed**: it did not say so, and no query ended for 55 s |
| a foreign disk, sickness that comes and goes, scratch files | b587c5f | 3 | 1 | 205 | 652 | **failed**: 12 wrong answers on the foreign disk, 19 on the large table, and 14 queries got 53100 |
| **After it** | | | | | | |
| upgrade | 44fd67f | 4 | 1 | 180 | 543 | passed |
| every sickness, scratch files | 05df111 | 5 | 1 | 355 | 2,448 | passed |
| labels | 05df111 | 4 | 1 | 99 | 473 | **failed**, by the check's mistake above |
| labels, corrected | 05df111 | 3 | 2 | 96 | 585 | passed |
| every sickness, `--timed`, alone on its cores | aa3a0af | 3 | 3 | 263 | 2,527 | passed |
| upgrade, foreign disks, labels | 31674e8 | 5 | 5 | 395 | 1,432 | passed |
| every sickness, and spreading, with TLS | 31674e8 | 4 | 4 | 547 | 2,748 | **failed**: with all four workers sick, 66 queries got 53200, "out of memory" |
| the second pass of `faults/short` | 31ff2a6 | 3 | 1 | 107 | 806 | passed, in 112 s in all |
| upgrade with aimed kills (2 met the catalog, 6 the segments), then 12 older episodes and foreign segments, all `--large` | 31ff2a6 | 5 | 7 | 685 | 3,064 | passed |
| sickness that comes and goes | 05eff95 | 3 | 8 | 268 | 486 | passed |
| on loopback: descriptors, scratch files, a foreign disk | fe15909 | 3 | 1 | 179 | 841 | passed; the hung disk was skipped |
| the run that failed with 53200, after its fix in 36870e5 | 823fb9e | 4 | 4 | 620 | 2,538 | passed |
| 9 older episodes, labels, foreign disks, with backups | 823fb9e | 5 | 10 | 577 | 2,508 | passed |
| every sickness, `--timed`, alone on its cores | 4699c26 | 5 | 11 | 244 | 2,209 | passed |
| sickness and scratch files, `--large` | 79efefc | 4 | 12 | 611 | 1,884 | passed |
| upgrade, storms, labels and foreign disks, with TLS | 79efefc | 5 | 13 | 661 | 2,150 | passed |
| **After the restructuring**, with one cache of derived data | | | | | | |
| 13 older episodes, with Atlas, TLS and backups | dc4fa95 | 6 | 35801 | 737 | 31,819 | passed |
| upgrade, labels, foreign disks, scratch files, hung, no descriptors and spreading, `--large` | dc4fa95 | 4 | 35802 | 403 | 3,176 | passed |
| the other sicknesses and the other 7 older episodes, `--large` | dc4fa95 | 5 | 35803 | 396 | 3,051 | passed |

The last three played each of the 35 episodes between them, and skipped none: 92 faults, 2,265 committed loads and 10 restored backups.
Of their answers, 28,949 are Atlas's. None was `--timed`, and all were on one machine, so they did not test `fsync`.

## Delays

The slowest request that met each fault, in seconds, in the two timed runs: with three workers, and with five. The six cores were saturated by
the workload, and each figure is one fault, or the worse of two. A killed worker is "told" when `system.workers` shows it as down.

| the worker | told | a small query | the large grouping | any other query | a load |
|---|---|---|---|---|---|
| is killed | 9.9, 10.1 | 3.2, 1.5 | 12.0, 7.8 | 4.8, 5.0 | 5.0, 6.9 |
| hangs | 4.0, 4.4 | 1.2, 1.4 | 11.0, 10.2 | 5.6, 5.3 | 5.4, 6.5 |
| is full | 3.6, 3.0 | 0.3, 0.4 | 8.8, 7.7 | 3.4, 3.9 | 3.0, 2.6 |
| is read-only | 3.4, 3.8 | 0.3, 0.6 | 9.6, 7.6 | 5.2, 3.2 | 4.8, 6.2 |
| has no descriptors | 4.4, 4.5 | 0.3, 0.4 | 9.5, 8.0 | 4.8, 5.5 | 3.2, 2.8 |
