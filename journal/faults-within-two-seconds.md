# Faults within two seconds

**Problem.** After [one committer](one-committer.md) and [half-alive gateways](half-alive-gateways.md), three kinds of fault still missed the target of 2 s, or 3 s where clients change gateways or a zone is silent.
ZooKeeper's leader was given up only after 1.5 s of silence, and never if it crawled. Two gateways without a link deposed each other. And a gateway that crawled kept its clients.

## A leader that is silent or crawls

`LeaderWatch` counts the time that a follower loses to its leader. ZooKeeper's tick is now 100 ms, so a leader sends something every 50 ms. Each 50 ms of a gap beyond 250 ms adds to a debt, and eight quiet ticks pay one back.
One silence of 600 ms is enough, and so are a few of 300 ms in a row. A follower has three such departures to spare, and earns one in 20 s, so a starved cluster cannot elect without end. A gateway leaves a silent server after about 0.45 s instead of 1.3.

| option | result |
|---|---|
| A shorter timeout, 750 ms (406aa66a) | It deposes the script's crawling leader only because its pauses last 0.9 s, and nothing bounds the elections. Not taken |
| Knocking at the leader's port, or a call to its node | Both are slow when a thousand clients connect or the controller computes, while ZooKeeper is well. Not built |
| The debt, with pings every 125 ms and 200 ms free | A leader that paused 200 ms in every 700 was left, since a gap is a pause plus a ping's interval. Hence the quicker pings |
| **The debt, with pings every 50 ms and 250 ms free** | built |

`Follower` cannot be extended, so the watch hears of packets through `QuorumPeer.isRunning`, which the follower's loop calls. `EmbeddedZooKeeperTest` fails if that stops.
I expected the crawling server to win the next election, and planned to keep it out. In two runs it never did, since the others finish within its pause. [It did in a later run](bugs/crawling-leader-wins-again.md).

A committer that looks stuck keeps its role for 3 s more if the challenger's own read and write of the catalog took over 250 ms (from daf26103). `SlowCatalogTest` shows that; its gain was not timed by itself.

## Gateways without a link

A probe that has no answer after 75 ms is also sent through three workers, and calls follow the route that answers (`GatewayRoutes`). A call on a route that another has outrun for 200 ms is given up.
A call about locks is then sent again, since the keeper knows repeated and late messages by their numbers. A load is fenced, as after any lost answer.
All gateways use the same three workers. With random ones, each short pause of the committer would bring it dozens of new connections. If those three have no link either, the gateways take turns as before.

## A gateway that crawls

It answered `/ready` between its pauses. It now fails that for a third as long as each pause of 0.5 s or more (`PauseDetector`). Waiting for a second pause would spare a lone long collection 0.3 s, but keep the clients for a second longer.

## Locks of a silent gateway

A transaction whose lock was taken away after 1.2 s already survives if the waiter leaves the row unchanged, because only the commit's validation decides. `testTransactionOfALostGatewayCommitsIfTheWaiterLeftItsRow` now shows that.
If the waiter has changed the row, one of the two must fail, and only a longer wait would spare it.

A [pause that ends the session](bugs/paused-gateway-fails-transactions.md) no longer ends loads either. The simulation passed 600 new seeds with its clients' leases changed to outlive their sessions; that change is not in the suite.

## Figures

These are the longest waits of `outages/stalls` in seconds, of any kind of request. **Each is one run on 18 shared cores**, which were 60 to 98% busy, so the runs were not by turns and do not compare closely.
In the last, the load average was 60 to 185, and the cluster without any fault had a wait of 1.3 s. No run gave a 40001 after the change.

| fault | ea273109, seed 70211 | without `PauseDetector`, 70212 | 5bf8532c, 70213 |
|---|--:|--:|--:|
| leader frozen | 3.1 | 1.3 | 1.4 |
| leader cut off; killed | | cut off: 1.6 | 1.5; 0.6 |
| leader stopped 90% of the time | 4.5 | 1.4 | 2.0 |
| zone frozen | 2.2 | 2.3 | 1.6 |
| zone cut off; killed | | | 1.9; 1.7 |
| committer cut off from the gateways | 1.0, and nine 40001 | 0.5 | 0.5 |
| committer stopped 90% of the time | | 3.1 | 1.3 |
| committer frozen; cut off; killed | | frozen: 1.6 | 1.4; 1.6; 0.2 |
| committer cut off from the workers | | | 2.3 |
| other gateway frozen; cut off; killed; stranded | | | 1.9; 1.7; 0.8; 2.7 |
| a lock's holder frozen; killed | | killed: 0.4 | **3.3**; 1.3 |
| controller frozen; cut off; killed | | | 0.7; **3.9**; 1.6 |
| worker frozen; cut off; killed; slow | | | 0.8; 0.7; 0.5; 1.0 |
| a slow or hung disk of a worker, the leader or the committer | | | 0.5 at most |
| monster join; export | | | 0.8; 1.2 |
| queries at three times capacity | | | **6.8** |
| restarts in turn: workers; coordinators; gateways | | | 1.2; 0.7; 3.0 |
| worker rebuilt; growth | | | **2.1**; 0.8 |
| restart of everything | 8.2 | 12.8 | 15.9 |
| two coordinators killed, one for 30 s | | | 36.4 |

No run broke a promise; the last had 56,917 requests. The script still fails, since three of its waits are over 5 s.

Five returns of a node or zone also had waits of **3.2 to 4.5 s**, and stayed slow for about a minute. All the bold figures were taken on cores that were over 90% busy, and their cause is not proven. They need a run on quiet cores.
One was tried on a quiet machine, where a command that the script runs inside a node's network failed for both builds.

**Wrong verdicts.** In 33 minutes of the last run, followers left a leader only in the stages in which the script stops or cuts off a coordinator. The committer changed twice without a fault, both times in the cold first minutes.
Ten minutes of Peak were not counted. An election among a thousand clients, or with a large catalog to read again, is untried.

## What stands in the way of a quicker restart of everything

On six quiet cores, by turns, the first answer of `outages/restart-of-all` came after 9.8, 9.4 and 10.4 s at ea273109, and after 11.2, 9.0 and 10.2 s at 5bf8532c. The clients had run for 120 s. Half the usual rate was back in time in one run of the first, and none of the second.
Nothing here was meant to change that. The cores are 1 to 3% idle until the first answer, so no timer is in the way: eleven nodes need about 60 s of CPU, two fifths of it in the six workers.

A worker uses 1.7 s of CPU before its first line of log: 0.6 s in the JVM that prints its options, 0.8 s to map and link the ahead-of-time cache, and 0.3 s to parse its arguments.
An archive of classes for the first JVM saved 0.1 s. Neither the cache's checksums nor its profiles made a difference. Computing the options without a JVM would gain about a second of the ten, and put their rules in two places.
