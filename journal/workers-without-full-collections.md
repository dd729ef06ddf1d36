# Workers without full collections

**Problem.** Under Peak, 400 workers made about 37 full collections a minute, of 0.3 to 1.4 s. A wide query needs a third of all workers, so about one in eight met one.

## The causes

We had blamed `HeapGuard`. The workers' logs of that run show 330 full collections for a failed allocation, and about 130 by `System.gc()` after the rehearsals.

- **The old generation fills.** It has 1,330 MB, of which 710 to 850 were live, since the cache of derived data was full. A worker promotes 1 to 2.5 MB a second: rollups and shapes that replace others in that cache, and the small segments of a feed. The serial collector can free those only in a full collection.
- **The guard counted young garbage as used.** It forced a full collection when the young generation was nearly full, although a young one would have done.

## Options

One worker had one core, a heap of 1,991 MB and 30 million sightings. It got 60 queries of the mix, 7 corrections and 30 or 100 thin loads a second, and the late loads. That is about what one of 400 gets, with many more windows.
Each pair ran at the same time on two cores of a busy machine, once. The last two pairs had the same traffic, and changed clusters. Writes were checked, and answers were not.

| G1's settings | minutes | CPU, against the serial collector | full collections; marking cycles | verdict |
|---|--:|--:|---|---|
| its own, and a pause goal of 50 ms | 7 | +12% in the last four | 2, by the guard; one every few seconds | Its young generation grows to fill the heap. Arrays of 512 KB count as humongous, and each may start a cycle |
| **regions of 16 MB, 528 MB young, all the heap from the start** | 8 | −0.6% | 0; 1 | chosen |
| the same, beginning with a quarter of the heap | 4 | +18% | 0; 55 | It stays at 1,120 MB. The serial collector made one full collection to grow |

The chosen run also had a fixed threshold for marking, of 55%. Its pauses were 22 ms at the median and 63 at the p99, against 20 and 65, and the longest was 100 ms. Its one cycle marked for 0.7 s beside the queries, and took the old generation from 1,136 to 734 MB.

The product leaves that threshold to G1. So set, and with the guard's change, a worker ran for twelve minutes with three cycles and no full collection. Its longest pause was 99 ms.
One with 1.5 GiB survived the first 24 cases of `bench hard hostile`, and their bystanders got every answer. The rest were not run.

| not built | why |
|---|---|
| ZGC or Shenandoah | They were not timed, since G1 already cost nothing. Both would also remove the young pauses, which take 1.5% of the time, and add barriers to every load of a reference |
| The serial collector, with a worker that steps aside for a planned collection | It needs a signal to every gateway and turns among mirrors, and gains no CPU |
| Less promotion | It makes full collections rarer, and 400 workers would still have one every few seconds |

A worker with one or two processors and at least 1.5 GiB now has G1. Smaller heaps keep the serial collector, and more processors the parallel one; those were not timed.

## The guard

Before `HeapGuard` forces a full collection, it now asks whether the young generation holds enough. If so, it brings the young collection forward, by allocating garbage, since Java has no call for it.
It cannot simply count those bytes as free, because the values that it guards against are young too. Gateways gain as well. `HeapGuardTest` fails without it under both collectors.
