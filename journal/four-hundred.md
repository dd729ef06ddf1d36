# What broke at 400 machines

**Problem.** At 50 machines the mix ran nearly as fast as at 10. The first cluster of 400 loaded in 9
minutes and passed the audit, and then answered 1.6 queries a second, with most workers idle. There were then only
two such clusters, so the first three changes below were made together and are not measured apart. With them
the first mix ran at 10.1 a second, on other machines and after each query had been asked once.
Warm, it reached 18.5, against 50.3 at 10 workers. A worker that the controller could not reach then kept 596 tiles
at two replicas for 8 minutes. [Scale](scale-of-earlier-releases.md) has the hardware, and the figures of a third cluster.

**Ever new peers.** A worker asks others whether a river has a partner, in an order that was drawn from its
task's key ranges ([fan-out](fan-out.md)). Steering changes those with every query, so each worker went on
meeting new peers: in a profile, half of the time spent sending questions went on making connections. A new
link there can take seconds, and a peer that is silent for one is hedged, on more new links.
`burned_reserves` made 1,900 extra attempts a query. The order now depends on the two workers' names alone.
It made 400 in the first mix after that, and 113 when warm.

**An index rebuilt for every suspect.** `ReplicaChoice` kept the replicas of all 57,000 tiles for one set of
usable workers, and hedging alternates between two. The workers with broken links spent up to five times the
mean CPU, and one of them 27 s on a single query; that this was the cause is read from the code. The index
now depends on the layout alone, and the busiest worker went from 4.2 times the mean to 1.5.

**Stuck behind a healthy face.** A worker that cannot reach its peers answers the gateway at once, so it
was never hedged. An attempt now is, if it is among the last sixteenth and has said nothing for a second plus
twice the slowest other. Below 17 workers this cannot happen.

**The first layout.** A worker waited a second for a newer layout and then went by the last. With 400 or
1,000 on one machine the *first* took longer, and `burned_reserves` failed with 58000. It now waits for that
one. Ten million rows had also been cut into 163,000 tiles, which every worker decodes; beyond 4,096 tiles,
a tile must now weigh more.

## Evening out the work

Equal weight is not equal work: on 50 machines some workers idled 60% of the time and others not at all.
Commit a73cb8d gave each worker a *share*, corrected every second by how busy it had been. Warm mixes:

| workers | | queries a second | busiest / mean | workers' CPU for a query |
|--:|---|--:|--:|--:|
| 10 | without | 50.3 | 1.24 | 128 ms |
| | with shares | 39.5 | 1.16 | 162 ms |
| 50 | without | 53.3, 49.8 | 1.25, 1.26 | 534, 567 ms |
| | with shares | 50.4, 50.6 | 1.15, 1.15 | 627, 623 ms |
| | only those above 1.08 shed work (never merged) | 49.3 | 1.19 | 589 ms |
| 400 | without, before and after | 15.6, 18.5 | 1.51, 1.63 | 6,919, 5,647 ms |
| | with shares | 14.5 | 1.31 | 8,371 ms |

At 10 the run with shares came first, and was less warm. They reach the target for balance at 50 and gain
nothing: keys move to scattered replicas, where shapes are cut oftener and join indexes are cold. They were
removed (5cf5c62). [Other ways](balance.md) were tried later.

## Wrong guesses

I expected merging at the gateway to break first. Gateways used under half a core each. And
I expected the idle time to turn into throughput once the work was even.
