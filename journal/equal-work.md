# Equal work: regions, stand-ins and measured cost

**Problem.** With equal weights the busiest of 400 workers had 1.8 times the mean, and [steering](balance.md) did not help, since a
moved key landed on a cold, scattered replica.

The rivals are switches in the commit "Place several regions on each worker by measured cost, and bind patches by backlog, with
switches for the rivals". Figures are from 50 one-core virtual machines with other tenants, Atlas at 0.125, 40 analysts and no
late loads, in windows of 20 s after at least a minute of the mix.

| | queries a second | CPU for a query | busiest / mean |
|---|--:|--:|--:|
| release 0.1 | 60, 64, 58, 63 | 442 to 462 ms | 1.24 to 1.32 |
| four regions, estimated weights, every key at its reader | 50 | 464 | 1.35 |
| the same, idle stand-ins take unstarted tasks | 53 | 462 | 1.28 |
| the same, patches bound by backlog | 62, 71 | 474, 454 | 1.15, 1.14 |
| measured weights, every key at its reader | 61 | 420 | 1.25 |
| the same, idle stand-ins take unstarted tasks | 61 | 438 | 1.17 |
| **the same, patches bound by backlog** | 77, 76 | 438, 439 | 1.08, 1.05 |
