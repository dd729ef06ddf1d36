# Queries that wait for one region stand aside

**Problem.** On 96 machines, the queries that waited for one hot or cold group held all places at each gateway, and their long waits closed the places down to eight.
Beside a drain, the slowest wide queries spent 3.3 s at the door, while half of their tasks were back 30 ms after they were sent. After a power loss a typical one spent 2.3 s at the door and 0.4 s running.
Windows on a cold region likewise took the 64 places of all windows.

## The options

| option | |
|---|---|
| more places | Not built. The closing would still bring them down to eight, and an overload of the whole cluster needs the limit. |
| places for each group | Not built. Every wide query needs the slow group, so it would wait at the door as before. |
| a queue of tasks for each group, at the gateway | Not built. It would also choose mirrors later, but it is a second scheduler beside the workers' fair one. |
| **a query whose unanswered tasks read at most a third of the tiles holds no place** | It must have a task that is 100 ms old, so the first round of a wide stage does not count. It takes its place again with its next wide stage. |

Such a query closes a place only for what its tasks had waited until then, which is the queue of most of the cluster.
At most 256 stand aside at a gateway, for each kind. Wide ones still count among their user's 128, and the rule for tight memory counts all.
A wide query with a `queue_timeout` under 4 s or a `statement_timeout` under 8 s keeps its place, since its client wants the queue where queries [can be refused](refusing-in-time.md).

## Measured

This is a model, and no cluster: the real admission and dispatch, with five scripted workers that each hold a region alone. A wide task takes 10 ms in a queue, and 45 wide queries and 55 windows arrive in a second.
Old and new ran side by side, on three seeds. The cells are seconds.

| | before | with the rule |
|---|---|---|
| each region in turn stalls for 2.5 s: wide queries, mean | 2.66, 1.95, 2.04 | 1.31, 1.21, 1.22 |
| their p99 | 5.39, 3.92, 4.20 | 2.50, 2.47, 2.49 |
| one region stalls for 8 s: windows elsewhere, p99 | 3.94, 3.77, 3.29 | 0.01, 0.01, 0.01 |
| wide queries, p99 | 7.93, 7.92, 8.00 | 7.93, 7.93, 8.00 |

So the delays of regions no longer add up. **The rule gives nothing to wide queries behind one group that stays slow.** They all need it, and they still fill a client's pool of connections, behind which its windows wait. Only that group's relief mends this.

Windows that stand aside also do not count among their user's 128. That made no difference in these runs, where about 110 waited, and only `PlacesTest` shows it. One of that variant's six runs died without output, and eight repeats of it did not.

**Cost.** Up to 128 wide queries of a user, in place of 8 to 64, may now queue at a slow group from each gateway. They chose their mirror early, and hold the rows of the other regions meanwhile. That was not measured.

**Wrong guess.** In a first series, windows waited up to 3.7 s with the rule too, and the user's limit seemed the cause. That series had warmed its JVMs for 2 s, and the waits were gone with 7 s and only the quick compiler.
