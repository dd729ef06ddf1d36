# Users, TLS and hostile input

What is promised is in [docs/security.md](../docs/security.md). Unless they say otherwise, the times here come from a shared
32-core machine at a load of 30 to 70, so only their large differences mean anything.

## Where a revocation is noticed

Gateways have no state, and a revocation must hold for connections that are open at any of them. These were weighed, and only the last built:

| way | why not |
|---|---|
| users in the snapshot | an old snapshot, as under REPEATABLE READ, would keep a right alive; and a login would need a version's tables |
| a watch, or a poll, alone | "soon" cannot be checked from outside: a query begun after the acknowledgement might be answered |
| the writer waits for every gateway | it needs leases, and a paused gateway delays the very command that is urgent |
| a write to ZooKeeper for each statement | it doubles the writes, and `SELECT 1` would need the catalog |
| **read a stamp after the pin** | |

The pin is already a write, so one small read after it is linearizable. A poll every 500 ms covers what takes no pin. A refusal from
the copy is checked against the catalog first, or a fresh `GRANT` would be missed. `UsersTest` alternates the two at one gateway and
queries at another.

A first version of the login took a whole pin. On a catalog in an older format it showed the decoding error to a client that had not
logged in, so now it only catches up. Logins that arrive together share that write. The fault check then found that a gateway which had just lost
the catalog waited for it as long as a login may take, and blamed the client (57014). Since a9a1639 it waits 8 s, and goes by its copy.

Fifty runs of `psql -c 'select 1'` took 70 ms each, against 45 ms for PostgreSQL with `trust`. Of the difference, 8 ms were the client's own
processor time, which includes SCRAM's 4,096 iterations.

PostgreSQL lets connections go on after a new password. Here they end: the console's tokens then need no store, a user who is dropped and made again
is not mistaken for the old one, and `reset-password` throws out whoever stole the last.

## The console has no cookie

Cookies ignore ports, so on `localhost` every other program's server would get them, and they are what makes cross-site requests dangerous.
A token in a header has neither fault. In Chromium, another origin's simple POST, its POST with a right password, and its frame were all refused.

## What attacking it found

Five copies of each of 41 hostile statements ran against a gateway on 4 cores, with `statement_timeout` at 2 s, while a bystander counted a small table.

- **`ST_Transform(g, '... +nadgrids=/path')` opened any file**, for any reader. The answer told whether it existed, and a FIFO blocked the thread.
  The guess had been `+init`, and that Calcite would be the weak spot; no statement got anywhere through Calcite. Parameters now come from a list.
- **A few long statements froze the gateway.** Connections ran on virtual threads, which are not preempted, and planning did not look for a cancel.
  Yielding at every checkpoint would leave each loop without one, in Calcite or JTS, as a way to do it again. So a user's work now has a thread of the operating system
  (964fa69; 9365631 is the last commit without), and planning and patterns have checkpoints, for the sake of cancelling.

  | statement | bystander's worst wait before | after |
  |---|---|---|
  | subqueries correlated 30 deep | over 10 s, and not stoppable | 0.09 s |
  | `LIKE` with 2,000 `%` on 200 kB | over 10 s, and not stoppable | 0.08 s |
  | a chain of 100 joins | 4.2 s | 0.12 s |
  | 200,000 `VALUES` | 3.6 s | 0.21 s |
  | an endless `generate_series` | 2.4 s | 0.09 s |
  | 30,000 `OR`s | 1.7 s | 0.38 s |

- GeoJSON's limit on nesting counted the word `GeometryCollection`, and `\u0043` got past it. It now counts brackets.
- `SET application_name` took 20 MB. Settings, and all that a user keeps at a gateway, are now bounded in bytes and not only in number.
- By reading: `SET session_authorization = 'x'` changed `current_user`, and `SET ROLE` was silently ignored. Both are refused.

## Floods

The old server closed new sockets once it had 4,000, and gave each read 60 s, so silence or a drip could lock everybody out. Now the newcomer always gets in,
and the oldest stranger from the most crowded address leaves. Each flood below lasted 7 s, from two processes, against a gateway with TLS on 4 cores.
The times are a bystander's, median and worst, in ms, from the same address as the flood unless it says otherwise.

| flood | tries | query on an open connection | new login | console request |
|---|---|---|---|---|
| none | | 35, 66 | 30, 46 | 38, 331 |
| SQL, silent sockets | 25,067 | 32, 70 | 26, 111 | 35, 85 |
| SQL, half a handshake | 28,007 | 25, 127 | 23, 1,145; **1 of 70 failed** | 29, 103 |
| the same from another address, twice | 56,868 | 27, 122 | 25, 298 | 27, 144 |
| SQL, wrong passwords | 1,844 | 57, 138 | 117, 198 | 68, 159 |
| HTTP, half a handshake | 8,886 | 32, 136 | 26, 46 | 31, 230 |
| HTTP, wrong passwords | 1,736 | 78, 104 | 122, 165 | 257, 356 |
| HTTP, 12,000 silent sockets held | 20,431 | 30, 92 | 28, 85 | 33, 186; **1 of 74 failed** |

The last is a miss. The JDK's HTTP server shows a socket to its user only once bytes have come, so a silent one can be timed out but not evicted.
Mending it takes another server.

## TLS

Members prove that they belong, and not which host they are: all are trusted alike, a call already names its addressee, and addresses change. Every certificate
therefore has one common name for the calls between nodes, beside those that clients check. Keys are PEM, which ZooKeeper, gRPC and OpenSSL all read.
`openssl s_client` with another authority's certificate got an alert from the ports for calls, ZooKeeper's clients, followers and elections.

An idle worker with `--memory 64m --threads 1` has 20 threads and 81 MiB (proportional set; 105 MiB resident), and maps no TLS library. With certificates it has 21
threads and 129 MiB.

## What it costs the main job

`bench/alternate 3 BEFORE/geoquilt ./geoquilt './geoquilt --tls'` on an otherwise idle machine: Atlas at 0.0025, 8 workers and 3 coordinators on 8 cores,
40 analysts, no late loads. Each cluster was warmed for 35 s, and then they took turns of 25 s with the same fresh traffic. No query failed, and three sampled answers of
each turn were asked for again and agreed. CPU is that of all the nodes' processes.

| | queries a second | p99, s | CPU a query, ms |
|---|---|---|---|
| 9365631, virtual threads | 188, 200, 219 | 0.35, 0.37, 0.32 | 41.0, 38.1, 34.9 |
| 964fa69 | 176, 197, 211 | 0.46, 0.40, 0.33 | 43.4, 39.2, 36.7 |
| 964fa69 with TLS | 168, 193, 213 | 0.46, 0.40, 0.31 | 45.9, 39.9, 36.4 |

**TLS cost 2% of the throughput** and of the CPU, from -1% to 6% by turn, and nothing that shows in p99. With smaller queries it is more: at 0.00025, with 4 workers on 4
shared cores, it added 22%, 3%, 11% and 5% to the CPU of a query. All clusters were still getting faster, and there was one of each kind, so a few percent may be the cluster's luck.

By the same measure **the threads of the operating system cost 4%**, and were behind in every turn, also in the 35 s of warming (p99 4.9 s against 3.2 s; with TLS, 3.4 s).
They stay, since otherwise any reader can stop a gateway. Virtual threads that yield at checkpoints, with a real thread only for long texts, might win that back; it was not tried.
The stamp's read is in all three rows, and was not measured apart.
