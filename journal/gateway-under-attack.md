# A gateway under attack

**Problem.** Somebody who had not written the code tried for an hour to make one user's small join wait over 2 s, with each node in a cgroup. The [first mechanisms](fairness.md) mostly held on the workers.
At the gateway they did not: a user's 400 connections caused real `OutOfMemoryError`s, which failed the other user's join and killed the console's thread.

The figures are the join's worst waits in single runs of 10 to 60 s. Four workers (2 GiB), a gateway (3 GiB) and a coordinator shared three cores of a machine at a load of 50 to 150 on 32.

| load | cause | change | before | after |
|---|---|---|--:|--:|
| 480 parse a number of 126,000 digits | a place in `CpuShares` was a lease of 100 ms, so threads in a longer call of the JDK piled up. The parser had no checkpoint | only a thread that blocks loses its place; after a costly step a user gets fewer | 15.6 s | 0.3 s |
| 400 search constants of 4 MB | a statement counted as hungry only if its *last* step had allocated, and a new one always got its first step | all that a waiting statement has allocated counts, and new ones wait before they start | 6.2 s | 1.2 s |
| 50 never read 60 MB from the console | rows were in no budget once their query had handed them over, and their JSON was built whole | they count in `SessionMemory`; JSON is streamed | 6.2 s, or an error | 0.5 s |
| 150 send endless lines to `COPY` | the same, on the way in | the same | 9.1 s, and an error | 1.7 s |
| 200 send those numbers to `COPY` | a thread that had waited for its client computed on without a place | it takes its turn after each read | 2.4 s | 1.1 s |

**Not mended:** huge texts on workers, at 2.4 to 3.9 s. Woven code now asks the heap's guard before it grows a text, which left the wait at 2.4 s: the heap stays nearly full, and a third of the time goes to collections.

**The mix**, with the gateway's changes and without, by turns for 20 s each at scale 0.001: 5.3 and 4.7 ms of the gateway's CPU a query, against 5.4 and 4.0. That is too noisy to show a small cost.

**Wait or fail?** Statements that compute end by themselves, so others wait for them. Rows that a client does not read may stay for ever, and that client may be the very one that waits. So those fail with 53200.

**A client that has left** behind megabytes of data cannot be seen by reading, and its `COPY` went on for minutes. TCP's urgent data would be a silent probe, but a second urgent byte can turn the first into ordinary data.
So the probe is a `ParameterStatus`, which the protocol allows at any time. The 200 sessions then ended in about 3 s.

**A thread that dies of a full heap** could end the process, which is simple and safe where something restarts it. Under `up` nothing does. So the node's repeated jobs and the console's dispatcher start over.
The JDK's timer of slow requests cannot, and stays lost.
