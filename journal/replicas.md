# The second and third replicas: a halo, and scattered patches

*Scattered third replicas were later [replaced](equal-work.md).*

**Problem.** Three wishes pull apart. A join probes a neighbouring tile locally if the worker holds *any*
replica of it, and otherwise pays a round trip; that asks for replicas on the neighbours. A dead worker's
tiles should fall on many others, and a hot region should have many servers; that asks for scattering.

All were built (commit 72f8fb1, property `near`) and measured with the placement benchmark: 100 workers,
Atlas at 0.25, one run each. The *halo* of a worker is the tiles that share shapes or a border with those
that it reads.

| replicas 2 and 3 | reserves that their reader does not hold whole | burns | parcels | workers that take over from a dead one | greatest part of a hot region on one worker |
|---|--:|--:|--:|--:|--:|
| Hilbert ranges, on the next two workers | 1.728% | 1.225% | 0.467% | 2.0 | 35.7% |
| both scattered in patches | 2.067% | 0.588% | 0.645% | 15.8 | 6.3% |
| a halo one tile deep, the rest scattered | 0.139% | 0.010% | 0.004% | 15.5 | 6.0% |
| **halos grow until every tile is in one, the rest scattered** | 0.075% | 0.004% | 0.002% | 9.1 | 7.8% |
| halos grow until both are used | 0.056% | 0.004% | 0.000% | 7.0 | 16.2% |

The first ring does nearly all the good: it cuts the shapes that need the network 15 to 160 times, and
costs no spread. I had expected to need deep halos. The chosen row halves what is left and keeps the
second replica more compact (5.4% of reserves cut, against 8.7%), which matters when it is read. The row
above it is about as good, and would be the choice if takeovers proved too narrow. Patches of 1/4, 1/8 and
1/16 of a share gave 8.3, 9.1 and 10.5 takers.

The price: a query that reads scattered replicas cuts several times more shapes than one that reads the
first. So `ReplicaChoice` leaves the first replica only when a worker would have 8% more than the mean,
and gives a query of under 100,000 points to as few workers as it can. That figure is a guess at what one
task costs, not a measurement. It chooses the same worker every time rather than in rotation, so that one
copy of the data is warm instead of three (reasoned, not measured). Narrow queries and delegations were
later [given to the fewest workers](scheduling.md#fewer-tasks) as well.

With unequal hosts the rule of three hosts wins over equal storage: the only worker of a third host holds
a replica of every tile.

**A new worker** at first got backups only from workers that were 5% above the mean, and in a larger cluster nobody is. With
`PlacementTest`'s sample, the 33rd worker stored 0.37 of its share, and the 9th 0.63. Now a worker under three quarters of the mean
takes third replicas from everybody above the mean: 0.99 and 0.98. The move grew from 0.54 and 0.76 of a share to 1.22 and 1.11.
