# What the first fixes of release 0.6 cost the main job

The barrier of policies, the order under limits, the dating of commits and the cache of descriptors all lie on the path of ordinary queries. So 128b8ce3 and 9ad6f43b ran by turns, three times each, on a quiet machine of 32 cores.
Each run started three workers of four threads, loaded Atlas at scale 0.001, warmed up for 25 s, and ran `bench mix` for 20 s. Then it timed 150 of variety's joins, on the new seed 60110.

| | 128b8ce3 | 9ad6f43b |
|---|--:|--:|
| the workers' CPU for a query of the mix, ms | 1.2, 1.2, 1.1 | 1.1, 1.1, 1.1 |
| variety's geometric mean, ms | 9.62, 11.11, 10.37 | 10.59, 10.15, 9.76 |

Neither differs beyond the noise. All queries were an administrator's, on small tables and without a feed, so this says nothing of [joins under a policy](one-barrier.md), of commits or of many machines.
[Open bugs](open-bugs.md#slower-than-release-05) lists the queries that did get slower.
