# Cutting only the slow regions

**Problem.** A region was [cut among its mirrors](choosing-mirrors.md) unless they were contended. On 400 machines that rule did the opposite of what was wanted.
Two or three city regions were saturated: `recolonisation` took 124 ms on their workers and 5 on the median one. They were contended, so each went whole to one mirror, and every query waited for that.
All the other regions had room, and were cut. So a query used 280 to 400 workers in place of 133, and cost its gateway 70 ms in Java and 48 in its tunnel.

## The options

| option | |
|---|---|
| send whole regions while the gateway has many queries running | Not built. It saves the tasks, but the slow regions stay whole. |
| cut by the layout's weights | Not built. Placement makes those equal, and the cost of one kind of query is not. |
| **learn what each kind of plan costs on each worker** (`PlanCosts`) | Every answer reports its CPU time already. |

A region is cut if all of these hold:

- It takes more than a third of the slowest region's time. Otherwise it would end first even if whole.
- It takes more than 0.15 ms for each region of the query, or 20 ms on 400 workers. A task cost the gateway about 50 µs there. Cutting all n regions adds 2n tasks, and saves two thirds of one region's time.
- Its mirrors have room, or it takes over twice as long as the mean region.

Constants change a plan's cost a hundredfold. So a kind is forgotten after 10 s without a query, and an analyst at a keyboard still gets every core.
With fewer than 16 regions the old rule stays, since cutting them all adds few tasks.

## What was seen

Sixty-four workers with heaps of 256 MiB held scale 0.005, on six cores of a machine whose load was 140 to 200. Their JVMs never became warm, so only these counts say anything.
Each query ran alone, six times, after some minutes of the mix. By the old rule each would have used 64 workers.

| | workers | tasks |
|---|--:|--:|
| a trivial count: its first two runs, and its tenth | 64, 27 | |
| `species_records` | 27 | 27 |
| `recolonisation` | 28 | 28 |
| `land_use` | 33 | 33 |
| `waterside` | 45 | 45 |
| `unprotected` | 54 | 54 |
| `near_fires` | 38 | 46 |
| `burned_reserves` | 56 | 97 |
| `exposed_parcels` | 58 | 80 |
| `reburns` | 44 | 176 |

A region there has a thirtieth of a production share, so far more of its shapes cross a border.

**This does not make the work equal.** It evens a query out among one region's three mirrors. A region that needs more than three cores is for [placement](placement.md) to mend.

## Waking the reader less often

In the gateways' profiles from 400 machines, parking and unparking threads took 7% of the samples, and each reply woke the query's thread.
It is now woken when an eighth of the running tasks have ended, and at once for a broken call. That makes about 27 wake-ups for 133 tasks. Its gain was not measured.

## Prepared plans on the workers were not built

Plans and tables already [cross a connection once](frames.md). On 15 workers with a quarter of a production share each, 4.7% of a worker's samples under the mix lay outside running a plan.
That includes all calls, decoding, scheduling and garbage collection. Keeping decoded plans could save only a part of it, and the constants would have to be bound anew for each task.
At the gateways of 400 machines, dividing the keys took under 2% of the samples, and all parsing and planning 8%.
