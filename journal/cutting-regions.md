# Cutting only the slow regions

The rules for cutting a region have since been replaced by [routing in milliseconds](routing-by-milliseconds.md).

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

On 400 machines the first `recolonisation` used 400 workers and sent 4.8 MB. The next four used 151 to 159, and sent 2.0 MB.
The busiest worker took 140 ms in the first, and 100 to 135 ms in the others. Queries that are slow everywhere, such as `unprotected`, still used all workers when they ran alone.

Sixty-four workers with heaps of 256 MiB held scale 0.005, on six cores of a machine whose load was about 200 on 32. Twelve clients sent the mix for five minutes, without loads, and the last minute was counted.
Each build ran once, and the answers were not checked. The JVMs were still cold, and each worker had a thirtieth of a production share, so the CPU times are rough. The new build has many other changes too.

| for each query | cab2c210 | 31598925 | the aim |
|---|--:|--:|---|
| the gateway's CPU, ms | 13.2 | 8.2 | a fifth; missed |
| the workers' CPU outside tasks, ms | 92 | 38 | a third; missed |
| in tasks, ms | 137 | 82 | |
| the busiest worker over the mean | 2.09 | 1.57 | 1.15; missed |
| alone, tasks / workers: `species_records` | 64 / 64 | 27 / 27 | 1.1 tasks a worker |
| `land_use` | 64 / 64 | 33 / 33 | |
| `burned_reserves` | 99 / 64 | 40 / 36 | just missed |
| `exposed_parcels` | 131 / 64 | 66 / 64 | |
| `reburns` | 271 / 64 | 40 / 40 | |
| `near_fires` | 64 / 64 | 48 / 38 | missed |

**This does not make the work equal.** It evens a query out among one region's three mirrors. A region that needs more than three cores is for [placement](placement.md) to mend.

## Waking the reader less often

In the gateways' profiles from 400 machines, parking and unparking threads took 7% of the samples, and each reply woke the query's thread.
It is now woken when an eighth of the running tasks have ended, and at once for a broken call. That makes about 27 wake-ups for 133 tasks. Its gain was not measured.

## Prepared plans on the workers were not built

Plans and tables already [cross a connection once](frames.md). On 15 workers with a quarter of a production share each, 4.7% of a worker's samples under the mix lay outside running a plan.
That includes all calls, decoding, scheduling and garbage collection. Keeping decoded plans could save only a part of it, and the constants would have to be bound anew for each task.
At the gateways of 400 machines, dividing the keys took under 2% of the samples, and all parsing and planning 8%.
