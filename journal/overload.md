# More load must not give fewer answers

**Problem.** On 96 machines, 150 queries offered gave 117 answers a second, and 200 gave 76. Three things let an overload feed itself. They were found by reading, since one machine shows only a plateau.

| | before | now |
|---|---|---|
| hedges | Every task of the one slow region was late, and went to mirrors as full. | A task on a worker that answers is hedged only to a mirror whose backlog is under a quarter of the time waited. A silent or isolated worker's tasks are hedged as before. |
| places at a gateway | One was freed after 2 s, so a slow cluster admitted 128 queries of a user in place of 32. | One is freed when a task says that it is long by its CPU time, or streams rows. The 2 s remain only for a query that waits for no usable worker. |
| half-done tasks | A user could have 64 for each core. | All users together have 8, though each may have one. Windows and the questions of other tasks always start. |

A window's express lane lasts for 40 ms of CPU in place of 10.

**Refusal.** A new query is refused with 53000 if the queue's pace says that it cannot start within its `statement_timeout`, its role's time limit, or 80 s.
Refusing everybody after a second would free the connections of Peak's client for its windows. It would also fail 400 analysts who would rather wait, so the client has to say how long it can wait.

## How much of a short query's time is waiting

One worker on one core held scale 0.0025 at f2506047, and `variety mix --rate 8` kept it 45% busy. The machine was busy too. Of 613 queries, the tasks took 36 s of CPU, and the queries waited for 91 s.

| CPU of the query, ms | queries | median wait, ms | p99 of the wait, ms |
|---|--:|--:|--:|
| under 10 | 329 | 9 | 265 |
| 10 to 50 | 161 | 32 | 1,570 |
| 50 to 250 | 96 | 115 | 1,656 |
| 250 to 1,000 | 23 | 447 | 2,021 |
| more | 4 | 4,427 | 6,134 |

The p99 of the CPU time alone was 0.64 s, that of the server's elapsed time 1.8 s, and the client's 3.1 s. The last step is the client's own: each analyst's next query waits for that analyst's slow one.

A query is short until it has had eight times the mean, which is about 300 ms here, and short ones ran oldest first. Now each millisecond beyond 25 makes a query count as 4 ms younger.
`FairQueue` was simulated with the 613 measured costs, and with ten costs like Atlas's. The cells are the p99 in ms of all queries, and of those under the mean cost.

| half done; setback | variety at half load | at 0.8 | 40 analysts | Atlas at half load | 40 analysts |
|---|---|---|---|---|---|
| 64; none | 1,540; 333 | 3,496; 960 | 16,734; 7,138 | 60; 49 | 495; 471 |
| 4; none | 1,540; 345 | 3,496; 1,430 | 13,435; 4,973 | 60; 49 | 433; 415 |
| 4; 4 from the first ms | 1,579; 97 | 3,795; 1,182 | 15,209; 4,886 | 83; 28 | 450; 397 |
| 4; 8 beyond 25 ms | 1,606; 95 | 3,953; 1,163 | 15,030; 5,247 | 60; 49 | 433; 415 |
| **8; 4 beyond 25 ms** | 1,579; 96 | 3,758; 768 | 12,551; 4,582 | 60; 49 | 450; 428 |
| 8; 16 beyond 25 ms | 1,615; 88 | 4,308; 359 | 24,884; 4,121 | 60; 49 | 450; 428 |

All rows have the longer express lane. With only four half done, four dear queries shut cheap ones out, so the limit is eight. It costs the median under overload, since cheap wide queries pass less: 296 ms against 207 for Atlas's 40 analysts, and 932 against 204 for variety's.
No order mends the p99 of all queries, which is the dear ones' own work.

The table is of a simulation, and variety was not timed again on a worker. [Atlas under 600 analysts](routing-by-milliseconds.md#measured) was.
Whether 200 queries offered to 96 machines now give at least what 150 do is a question that only such a cluster can answer.
