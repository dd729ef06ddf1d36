# Refusing a query in time

**Problem.** Under an overload, all 400 connections of Peak's client hung on queued wide queries. A window took 17 ms at the gateway, and minutes at the client.

A gateway cannot tell such a pool from 400 analysts who would rather wait, since both have every connection busy. So **nothing changes for a client that states no limit**, and its windows still wait in its own queue.

## What was wrong for clients that did state one

| | before | now |
|---|---|---|
| the limit | Only `statement_timeout`, which also cancels a slow query that is running. | `geoquilt.queue_timeout` limits only the wait for a turn. |
| at the door | A query was let in if it could *start* in time, and was then cancelled half way. | It must also have the time that queries lately ran for, though it may always wait for half of its limit. |
| in the queue | It stayed until it was cancelled. | It leaves with 53000 once its turn would be of no use. |
| on the workers | Tasks could wait there for 2 s, whatever the limit. A cancelled query counted as one that had not waited, and opened a place. | Places close when tasks wait for a half of the queue's limit or a quarter of the statement's, but not for under 0.25 s. The unanswered tasks of a cancelled query count. |
| a query with a first round, as `burned_reserves` | That round was let in as a narrow query. It took a window's place, and the query could never be refused afterwards. | A wide stage is admitted before its first round. |

`bench mix --queue-timeout 1000` gives Peak's analysts such a limit. It is off by default, because a refusal is a miss just as a late answer is.

## Measured

Six workers held scale 0.0006. One group's three shared a core with four busy loops, and 400 connections offered 400 queries a second for 20 s. Each row is one run of the new build, on a machine with a load of 150.
The rate of such a cluster swung between 38 and 204 from run to run, so **this shows what happens to windows, and not whether 90% of the best rate is kept.** Answers were not checked.

| the clients' limit | answers a second | windows: unanswered or refused; median; p99 | other queries: refused; cancelled |
|---|--:|---|---|
| none | 135 | 1,342 of 2,353; unanswered; unanswered | none, and 3,469 of 5,633 unanswered |
| `geoquilt.queue_timeout = 1s` | 159 | 0; 20 ms; 0.93 s | 4,678; 0 |
| `statement_timeout = 2s` | 204 | 3; 24 ms; 0.32 s | 3,481; 229 |

On so small a map some windows count as wide, and half of all windows read the slow group.

For the rate, one worker with a core to itself held scale 0.0075, and was offered 600 queries a second for 15 s. The three kinds of client ran by turns, three times, at a machine load of 60. The worker was still warming in the first round.
Ten answers of one more run with the limit were checked, and were right.

| | answers a second | windows' median, s | their p99, s |
|---|---|---|---|
| 12 connections, which queue nothing at the gateway | 288, 394, 372 | 7.9, 3.3, 4.4 | unanswered |
| 400 connections | 313, 366, 464 | 5.4, 3.8, 1.9 | unanswered, unanswered, 3.4 |
| 400 with `geoquilt.queue_timeout = 1s` | 339, 435, 412 | 0.92, 0.06, 0.02 | 2.3, 0.38, 0.22 |

So the crowd got at least 93% of what twelve connections got in the same round. With the limit, more of the answers are windows. They still miss their 0.1 s, on a worker that is never idle and that reads every window.

## A backlog made itself dearer

A task that waits 50 ms for another worker asks it for signs of life. A question to an overloaded worker waited behind its whole backlog, since the asker was not behind and so asked for a younger query.
In the first run above, the slow worker's threads for such calls woke 49 times a second, against 23 without a backlog, and it had only three neighbours. In production it has 15 to 60.
A small question now passes its own user's backlog. That was tested in `FairQueueTest`, and not timed.

**Wrong guess.** On 400 machines the slowest tasks were stalled for 7 s, and it seemed that queries of 50 to 70 ms counted as long and starved. `FairQueue` was simulated with such costs and with higher thresholds.
At 100, 250 and 500 ms, the p99 at 85% load was the same for a hot worker (1.42 s), and rose from 0.42 to 0.81 and 1.35 s for a usual one. The threshold stays.

## Not built

Queued tasks of one shape do not share work. They differ in their filters, and [a common scan](task-overhead.md#sharing-a-scan) saved 5% at best.
