# Gateways that are half alive

## The problem

The script `stalls` showed two faults of release 0.4. A gateway that was cut from all but its clients said 200 on `/ready` until ZooKeeper's client gave up, after 6.7 s. A gateway without workers said so for ever, and its clients waited 30 s for 58000.

## The design

`GatewayReadiness` reads one entry of the catalog and asks one worker for its status, four times a second. It keeps to the worker that answered, and asks eight at random after a miss. `IsolationDetector` counts ticks, so a pause of the gateway itself is no silence.

| after | if | then |
|---|---|---|
| 0.5 s of silence | | It pings all other gateways, and asks two whether they are fit. A fit one reaches a worker and commits a probe at that moment. |
| 1 s | another is fit, or most are silent | `/ready` fails. |
| 2 s | | `/ready` fails. |
| 6 s | another has been fit for the last 5 s | A message that would begin a transaction gets 58000, and the next such message closes the connection. |

Nothing that has begun is ended, so a wrong verdict costs no load. An idle connection is closed only if it was refused meanwhile, and then loses its temporary tables. If the catalog lists no worker as up, the gateway is ready, since the administrator needs it to find that out.

## Figures

These are the longest waits in seconds, as query / load / correction. The sixteen cores were 85 to 98% busy with other work, with a load average of 45 to 165, and a quiet cluster had waits of up to 1.7 s. Each line is one run, and no run broke a promise. The new builds also have the new committer, so only the queries' gain belongs to this change alone.

| build, seed | `gateway-stranded` | `committer-cut-from-workers` | `leader-frozen` | `leader-slow` |
|---|---|---|---|---|
| 0.4, 6411 | 8.6 / 8.7 / 8.8 | 31.2 / 26.2 / 32.7 | 2.3 / 2.9 / 2.2 | |
| one limit of 1 s, 6411 | 2.5 / 2.4 / 2.0 | 2.9 / 1.0 / 1.2 | 3.4 / 3.8 / 3.7 | |
| as above, 6412 | 2.5 / 2.3 / 2.8 | 2.7 / 1.2 / 2.6 | 2.7 / 2.3 / 2.6 | 2.9 / 11.5 / 12.8 |
| with daf26103, 6414 | 2.0 / 2.2 / 2.2 | 2.5 / 0.8 / 2.2 | | 2.1 / 7.8 / 10.9 |

The floor is about 2.4 s, since the script's balancer waits 1.5 s after the last 200. In the run with seed 6412, `/ready` failed only during faults that the script had made.

`leader-slow` is worse than the 1.0 / 2.9 / 4.9 s that were measured for 0.4 on a quiet machine. With seed 6412 the committer changed three times during the fault. Commit daf26103, which keeps a committer while the catalog is slow for all, did not cure it. Neither 0.4 nor a build without the probes was run with this fault on the starved machine, so the cause is open.

## What failed

- **One limit for all faults.** During an election all gateways failed `/ready` after 1 s. The first to recover made the balancer abandon 70 requests at the others, and the fault cost 1.1 to 1.5 s more. Hence the later limit for a fault that most gateways share.
- **Refusing logins.** With 57P03, libpq would try the next host of its list, but the guarantees allow no such code for a fault. With 58000, psycopg shows no code at all, and the case `many-writers-stick-to-a-cut-off-gateway` could not tell that the gateway was cut off. Now the first statement fails. The JDBC driver sends one while it connects.
- **A fatal 58000.** psycopg 3.1.7 also drops the code of an error after which the connection closes at once, so that case still could not tell. The first refusal must be an ordinary error, and only the next transaction may close the connection. The case holds with that.
- **Asking a peer whether it is ready** was dropped on paper. An idle gateway still reads a catalog whose disks commit nothing, so it would make the busy ones send their clients away.

## What is left

- A statement that is already running waits for its 58000 as before. Without a balancer, a client of a gateway that hears from nobody is not sent away, because that looks like a fault of the whole cluster.
- One worker's answer is enough, so a gateway that is cut from most workers stays ready.
- The console's users are not sent away.
- The wrong verdicts in ten minutes of Peak have not been counted. Search the logs for "is cut off from".

## A silent or crawling leader of ZooKeeper

A [rule by time lost](faults-within-two-seconds.md) has since been built. Commit 406aa66a, which came before it, halves ZooKeeper's tick, so that followers wait 750 ms for their leader and not 1.5 s. A leader still waits 4 s for a follower's sync. `ServerWatchdog` knocks for 400 ms and not 1 s, or clients would find the new leader no sooner.

| fault, seed 6413 | longest waits |
|---|---|
| none | 0.5 / 0.9 / 1.7 |
| `leader-cut` | 1.3 / 1.6 / 1.2 |
| `leader-slow` | 2.1 / 2.1 / 2.3, and normal after 3.5 s |
| `leader-frozen` | 4.6 / 6.3 / 9.2, at a load average of 165; the cause was not found |

One run on a starved machine proves neither the gain nor the safety, and no test was run on that commit. The risks are these:

- Every pause of the leader over 750 ms, such as a full collection, costs an election. All clients then reconnect, which on 1,000 machines is untried, and commits in flight are left in doubt.
- It deposes the script's crawling leader only because that one's pauses last 0.9 s. Pauses of 0.5 s would pass.

A rule for crawling should go by time lost. Each follower would time the leader's pings, and leave it when gaps of over 300 ms have filled half of the last 3 s while its own ticks were on time. One follower that leaves only rejoins, so the leader falls just when a majority agrees, and no new vote is needed. The rule needs a rest of a minute between uses, for a cluster that is starved as a whole. The crawling server may also win the next election, since ZooKeeper prefers the longest log and then the highest number, so it should stay out of the first round.
