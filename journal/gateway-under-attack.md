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

## Details as of release 0.3

### Hostile users and strangers

SQL reaches no file and no Java class, even an administrator's. `COPY` takes only `STDIN` and `STDOUT`.

| at each gateway | limit | then |
|---|---|---|
| logging in, or sending an HTTP request | 20 s in all, however the bytes are spread; a gateway's pause or wait for the catalog is not counted | 57014, or 58000 after such a wait; HTTP hangs up |
| connections that have not logged in | 2,000; HTTP requests, 500 | the oldest is dropped, for SQL from the address that has most |
| passwords that wait to be checked by the console | 200 from an address, 500 in all | 53300 |
| connections that have logged in | 500 a user and 1,900 in all; administrators go on to 2,000 | 53300 |
| console requests | 50 a user, 200 in all; 1 MiB each; an hour to answer | 53300; 54000; hangs up |
| an idle connection | `idle_session_timeout`, 12 h | 57P05 |
| waiting for a client in a transaction, a `COPY` or a result | `idle_in_transaction_session_timeout`, 1 h | 25P03, or hangs up; the load is aborted |
| one message | an eighth of the heap; 10,000 bytes before the login | 08P01 |
| one user's messages, prepared statements, portals, cursors, savepoints and uncommitted definitions and changes of users, with their plans and values | a quarter of the heap | 53200 |
| the definitions of all tables and views, in the whole cluster | 16 million characters, or 32 million after a restore; 16 MiB for one table or view | 54000 |
| changes to definitions that exceed 16,384 characters; loads do not count | 32 million characters at once, then 32,768 a second | 53400 |
| [the whole catalog](../docs/operations.md#the-catalogs-size), with its old versions | a sixth of a coordinator's heap | a wait, then 53400 |
| warnings of `pg_cancel_backend` and `pg_terminate_backend` | 1,024 for each batch of a result; in the console, 1,024 notices for a request | further ones are dropped |
| a session's parameters | about 500 of its own and 16,384 characters; 500 in one name | 54000; 42704 |
| an error's message | 16,384 characters | it is cut |
| outputs, and keys of a sort or grouping, with those in brackets and sets | 1,664 each | 54000 |
| nesting | 16 views; SQL 250 levels, 1,000 in all the views beneath it, and 2,000 in an expression once those of its subqueries are put into it; geometry collections 64 as input, and 256 if built and stored | 54001; an error of class 22; 54000 |

A user may `SET` the two timeouts, to 0 for none. Planning can be cancelled like the rest of a statement. What a query
may take once it runs is in [isolation](../docs/administration.md). Give a gateway at least 16,384 file descriptors.
A node that loses one of its service threads, or a class, exits with status 1, so that it is worked around and restarted.

What is not defended:

- A flood of connections from a user's own address can push that user's login out. More than 10,000 silent sockets at the console
  keep new ones out until they time out; the SQL port is not affected.
- A guesser with many addresses, or who tries many names, is throttled for each apart, so use long passwords. One who keeps over 100 guesses waiting
  shuts that name out from that address meanwhile. Refused SQL logins are logged, at most one a second.
- There is no quota of stored rows: a loader can fill the workers' disks. Queries have [ceilings](../docs/administration.md) only once an administrator sets them.
- The ports between nodes refuse strangers, but have no defence against their floods. Keep them behind a firewall, even with TLS.
