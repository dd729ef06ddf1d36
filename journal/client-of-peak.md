# Why Peak's client stalled, and how it is divided

**Problem.** On 400 machines the client used 3 cores from the second minute on, and loads waited 19 to 35 s for its next message. On 96, its bursts of 4 to 6 s decided the p99. Its collector reported no pause.

## The cause

`species_records` returns rows, and not totals. By the known answer at scale 0.0025, it has about 145,000 on average at scale 1, and 700,000 for the commonest species. That is 3 million rows, or 320 MB, a second.
The driver kept each answer as several objects a row, and the client then copied it into a text that it never read. After a backlog, hundreds of such answers arrive at once and fill any heap.
ZGC then stalls every thread that allocates, the feed's too, and counts that as no pause. On 96 machines, the threads spent their bursts on the first touch of a growing heap's pages.

A mock server answered at once, with answers of that size, but held wide queries back for the first 20 s. It had one core. The client shared three with it, and had 10 GiB with ZGC. Peak ran at scale 1 for 45 s, by turns.

| three seeds | 128b8ce3 | rows are dropped as they arrive |
|---|---|---|
| wide queries unanswered, of about 6,300 | 3,459, 2,655, 4,856 | 0, 0, 0 |
| loads unanswered, of about 9,000 | 3,375, 3,347, 1,015 | 0, 0, 0 |
| the longest wait of a load while the backlog drains, s | unanswered | 4.9, 4.7, 5.5 |
| the same from second 30 on | unanswered | under 0.02 |

The first old run was profiled. It had 4,333 allocation stalls of up to 8 s. The waits in the third row are probably the mock's, whose one core had 400 threads.
Without the backlog, one run with 4 GiB and G1 used 0.75 cores, and every p99 but the late loads' was under 0.13 s.
In ten minutes on 96 machines, the first of two clients then used 0.2 cores with a fixed heap of 4 GiB, and never stood still for 10 ms. It has not run on 400.

Every row is still received within the query's time, and sampled answers are kept whole. The driver drops rows when it is asked for an update, so no second client of the protocol was needed.
A late load's 360 MB are now held in pieces, and the first is made before the clock starts. Neither was measured alone.

**Wrong guesses.** We suspected lost packets, and a gateway that does not read. On 96 machines, 11,040 of 90 million segments were sent again. A gateway reads each socket ahead on a thread of its own, and reading its code showed nothing that stops that.
The closed loop of `bench mix` without a rate still keeps its answers, of which it has 40 at most.

## Several machines

| option | |
|---|---|
| each machine sends a share of the writes, and the records are judged together | Not built. "Acknowledged before this query began" would compare different clocks, and so need slack. A sampled query would have to look for writes that its machine has never heard of. |
| **the machines share the queries, and the first also sends all writes and takes all samples** | The feed is 2 MB a second, so the queries are what needs dividing. The checks are the same code on one clock. |

The machines start on a query that gives a row, so they need no channel of their own. In a trial, two began 57 ms apart, 0.1 s after the bulk load had returned.
`--fresh` leaves out the first census, which with the logins had delayed earlier runs by 20 to 79 s. That is no weaker, since the last census then fails the run for any write that it did not make.

## Through a power loss

A request that fails over now backs off to 0.64 s, since each attempt logs in again. Requests that come due during an outage are a backlog at the cluster's return, which an open loop must then work off.
With `--drop-in-outage`, those that are due while every gateway is silent fail unsent, and count as misses. `bench waits --from` counts minutes from a later second.
