# The ahead-of-time cache, and the collector's triggers

**Problem.** After a restart of everything the first answer came after 14 s, and the target is 10. An [earlier trial](warm-starts.md#the-jdks-ahead-of-time-cache) of JDK 25's cache reached 9.4 s, but had been trained on the measured traffic, which no build can do.
The [miniature cluster](dress-rehearsal.md) is a training run that needs no data. With a real coordinator beside it (`AotTraining`), one cache of about 120 MB serves every kind of node and every collector.

## What it gains

One coordinator, gateway and worker were killed and started by `up` on two cores of a shared machine, three times each by turns.

| | first answer, s | CPU, s: coordinator | gateway | worker | proportional memory of all three, MB |
|---|--:|--:|--:|--:|--:|
| f2506047 | 10.7 to 12.8 | 5.3 to 5.8 | 6.4 to 7.0 | 4.2 to 6.2 | 560 to 569 |
| no cache | 10.7 to 11.6 | 5.3 to 6.0 | 6.4 to 7.3 | 4.7 to 4.8 | 590 to 605 |
| the cache | 7.8 to 9.2 | 4.2 to 4.5 | 3.9 to 4.8 | 3.1 to 4.0 | 571 to 574 |

In the outage `restart-of-all`, eleven nodes share six quiet cores. Its first answer came after 16.1 and 16.2 s at c0a533c3, after 15.3 s with the new code and no cache, and after **9.4 and 11.0 s** with the cache.
So the target of 10 s was met once in two. The clients had run for 5 s before the kill, and the rate afterwards was not recorded. In the slower run, three sampled nodes served about 3.5 s after their first line of log, so much of the wait is the first cold queries.

Even with a cache of only two rounds, the rehearsal's first round ended after 17 s of CPU in place of 27, and its fifteenth after 47 in place of 64. Its effect on [the first minute](dress-rehearsal.md#what-it-gains) is unsettled: better on one worker, and worse in two runs on three.
Of a start's remaining 3 to 4.5 s, the compilers take about half, the main thread 0.9 s, and TLS to ZooKeeper up to 0.9. Turning the profiles off (`-XX:-AOTReplayTraining`) did not shorten the start.
The launcher's JVM that prints the options takes 0.4 s, and 0.6 s with the cache, so it does without.

## Lukewarm methods

With the cache's profiles, Atlas's mix on one core got 348 queries a second, against 392 without the cache. **Wrong guess:** that the rehearsal's profiles made worse code.
JDK 25 treats a method that did not reach C2 in the training as lukewarm, and makes it wait 100 or 250 times as long before it is profiled. A training of 30 rounds leaves many such methods that real traffic calls all the time. Nodes now set both factors to 1.

One worker on one core was started cold with scale 0.0025, and had eight clients for 80 s. Each row is one run at ea273109, on a machine with a load of 25 to 85, so only the counts are firm.

| | queries a second, 10 to 20 s | 20 to 30 s | 60 to 70 s | 70 to 80 s | methods in C2's code |
|---|--:|--:|--:|--:|--:|
| no cache | 22 | 59 | 345 | 296 | 3,498 |
| the cache without its profiles | 26 | 89 | 293 | 312 | 3,380 |
| the cache | 28 | 102 | 347 | 389 | 3,405 |
| **the cache, with both factors at 1** | 46 | 147 | 412 | 412 | 3,916 |
| that, with huge pages | 31 | 109 | 359 | 332 | 3,964 |
| no profiles, with huge pages | 36 | 124 | 333 | 380 | 3,376 |

Huge pages showed nothing above the noise, and are not used. The training gets the same two options, so a JDK that lacks them has no cache, and its nodes still start.

## Who makes it

Making it took 87 s and 131 s of CPU on two shared cores, and 42 s on a large quiet machine.

| option | |
|---|---|
| the build | The README's first command would take half as long again on two cores, and so would every edit. Not built |
| the release archive | A cache is good for one build of the JDK alone. Not built |
| the first start, which waits for it | An upgrade would keep each node down for as long as the wait before a repair. Not built |
| **`geoquilt prepare`, or else a process that the first node starts** | built. That node must have four cores, 8 GiB, idle time and the right to write there. It tries once for each build, unless it is killed |

The launcher names the file by the jars and the JDK, and a new cache deletes the others in its directory. Workers with heaps of 256 MiB or less do not use it, since it loads the classes of every kind of node.

## It must never stop a node

- The JVM refuses a cache of other jars or options by itself, and goes on. It checks the contents only with `-XX:+VerifySharedSpaces`. `AotCacheTest` starts JVMs from caches that are cut short, overwritten and deleted. A real worker also started from the real cache with a page of noise in each of four places.
- JDK 25.0.3 also stores machine code for call adapters, and warned that one did not match its name. That code suits only the processor that made it, so it is left out.
- The JVM will not start with both this cache and an archive of classes. So `DenseWorkers` drops it, and whoever adds `-Xshare` or `-XX:SharedArchiveFile` by hand must empty `GEOQUILT_CACHE`.

## The collector's triggers

Under Peak the growth of each worker's code cache forced a full collection of 0.2 to 0.5 s, on mirrors seconds apart. In one short run none came with `-XX:SweeperThreshold=60 -XX:MetaspaceSize=128m`.
Nodes now have the first, and 192 MiB for the second, since a rehearsal loads more classes. A rehearsal also ends with a full collection, while the node is idle. These were not timed by themselves.
