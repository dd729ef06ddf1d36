# Group commit: small loads as epochs

The committer is now elected, and its timers and fallback are gone; see [one committer](one-committer.md).

**Problem.** Every load had a commit of its own: a lease, a file and two syncs on each worker, a probe, and a race for the catalog's head.
[Alone](peak.md#the-bottlenecks-of-7bf014e2), a load of 100 rows cost 11 ms on each worker, 52 at the gateways and 42 at the coordinators. Together they cost more, since all but one lose each race.
With a primary key, each loser also ran a query again. The Javadoc of `EpochCommitter` says what was built.

## Figures

Three workers, three gateways, three coordinators and the client all shared four cores of a machine with a load average of 30 to 100. Atlas was at scale 0.0005.
Each figure is from one run, so only the large ratios mean anything. `bench mix --rate 0 --feed 200` sent the feed.

| | loads a second | p99 | CPU for one load: each worker | gateways | coordinators |
|---|--:|--:|--:|--:|--:|
| d9f37060, first minute | 9 | unanswered | 28 ms | 217 | 132 |
| epochs alone, first minute | 178 | 10 s | 1.3 | 13 | 4.7 |
| epochs alone, second minute | 199 | 0.78 s | 0.68 | 8.6 | 3.7 |
| with the log, layers, producers and literal rows, second minute | 198 | 0.90 s | 0.25 | 7.2 | 4.5 |

These are whole processes, compilers included. In the last two rows the third gateway is taken to equal the second. The last row's worker has only the threads of calls, merges and checkpoints:
about 50 ms a second, or a twentieth of a core. Its tasks, which were the client's own checks, took another 180. The committer's thread took 78 and 105 ms a second.
**The target of 0.25 s was not met on these cores, and was not measured on idle ones.** Each load still wrote a pin in all four rows.

Lone inserts of random keys into a table with a primary key, by prepared statements, each second:

| | 64 writers | one writer |
|---|--:|--:|
| d9f37060 | 2 to 6 | 38 |
| epochs alone | 214 to 294 | 40 |
| with shared probes, at about twice the load average | 274 to 287; 440 after a minute, in another run | 34 |
| the same with a serial key | 96 to 128 | |
| with a serial key and combined draws, in that other run | 262 to 339 | |

**The target of 2,000 was not shown.** The cores were full, the rate was still rising as the compilers worked, and the profile was flat: a fifth each for planning and for the probes, and an eighth for the commit.
The gain of shared probes by themselves cannot be told from these runs.

## Decisions

**Who commits?**

| option | |
|---|---|
| the controller | it has a term already, but users' rows would enter the heap that ZooKeeper lives in |
| an elected gateway | a dead link makes two gateways depose each other in turn, and a death costs a session's timeout |
| each gateway for itself | three times the epochs, and each one's history is broken by the others |
| **the first gateway that is up, with no election** | built. Safety rests on the head's compare-and-set alone, so a second committer is only slower |

**What became of a load that got no answer?** My first plan was to send it again under the same ticket, and let committers drop duplicates. That stores it once, but it is not enough:
if the second attempt is refused, a paused committer may still commit the first, after the client was told that nothing changed. So the sender revokes a token and rewrites the head in one transaction (`CommitFence`),
and then reads the records of the versions since. There is one token for the cluster, so a doubt costs every load in flight one more round trip. A note says how far the records are trimmed; beyond that the answer is 08007.

**What if something else goes wrong?** The load takes the old way, by itself. An epoch so needs no errors of its own, and one load that touches a tile without a quorum cannot fail the others.
I first meant to do the same when the committer has not seen some commit. But a load that commits by itself is such a commit, so each would have sent all others in flight after it, for good.
Now the sender repeats its checks by a query, and comes back. A large load on a keyed table had the opposite trouble, since every epoch outdates its check; after two rounds it claims priority.

**When does an epoch begin?** A fixed interval would hold a script of inserts to 18 a second. No interval lets a feed make as many epochs as the disks allow, and every query pays for each.
`EpochPacing` waits 55 ms, unless as many loads are waiting as were recently there at once. For writers who await their answers that is their number, so they never wait. Under an open feed it grows until the timer rules.

**What else each load paid.**

| | now |
|---|---|
| a lease, and an id for each further part | one write for the epoch. A load's own lease is stored only when it is needed, or after a second or two |
| reads of its label: an entry and a bucket of up to 96 KiB, several times | one request at its statement, and one for the whole epoch. Buckets' hashes are cached |
| an entry for its label, kept for good | none with a [producer](producers.md) |
| sketches | the committer keeps them until they have seen 3% of the table |
| an announcement to the controller | none under 250 rows |
| Calcite, for `VALUES` of plain literals | none. Planning fell from 36% to 12% of the samples at the committer's gateway |
| a query for its keys, and a write for its serial numbers | shared with the others at its gateway |

## The log

A record is a whole segment file, so the store serves it with no new reader. Records need no order and name no predecessor: the catalog's change log already makes a lost one *missing*.
So recovery need not tell a torn tail from damage. It skips either, and a random salt in the checksums keeps a user's bytes from passing for the next record.
Recovery syncs a file before it serves from it, and a file whose sync has failed takes no more records.

## Checks

Every seed of the simulation now runs a second time with four writers and two committers, which lose loads, verdicts and their memory. Seven of eight planted bugs were caught within 100 seeds.
"An overtaken epoch is not checked again" survived 2,000, because the label's own entry and the old check of rows each stop it too. Half of the simulated loads now come from producers, which have no such second guard, and the first seed catches it.
The simulation has no keys; `GroupCommitTest` races those on a cluster.

## Left

- A transaction that reads a table after its first write commits by itself, even if it is another table.
- The committer cuts every worker's segment on one thread. That was not measured beyond three workers.
- While a gateway cannot reach the committer, there are two, and on one keyed table they keep outdating each other's loads.

## On 400 workers

An epoch took 110 to 140 ms there, of which 50 were CPU on the committer's thread. After each batch of answers, `QuorumWriter` went through all workers and all sets of replicas again.
It now goes on collecting answers until the awaited tile has one and no two replicas of any tile are still writing, or until a failure or the end of the round. The segments are cut on all cores.

Corrections that missed their epoch showed a worse fault. Each asked whether its row still existed, by a query that read all 4 billion row ids. That filled the workers, so more corrections missed their epochs, for three minutes.
The query now has the rows' bounding box (`RowSearch`). A table that is tiled by a geography still reads all its ids.

A large load claimed priority only after 30 lost races for the catalog's head, a number from the time when every small load raced. It is now 5.

In a second run on 400 machines, which had other changes too, the committer's thread had a quarter of its earlier samples. The feed alone went from a median of 0.79 s and a p99 of 3.5 s to 0.24 and 1.0 s.
**But an epoch still took 108 ms, and 240 ms under Peak, where 64 writers got 107 loads a second.** So most of it is waiting, and no profile of that was taken.
The first suspect is the grace for third replicas (30 ms, and half the quorum's time), which the slowest of 400 may use up in every epoch. Epochs also did not overlap; [now they do](overlapping-epochs.md). A late load of 4 million rows took 5.3 s.

Seven minutes of the full feed on three workers, beside one query a second, left 21 to 27 files on a worker. The live heaps of the gateway and the coordinator stayed at about 80 and 57 MiB.
The p99 of loads was 6.7 s in the first minute, with cold JVMs and a build on the same cores, 0.29 and 0.62 s in the next two, and 0.14 to 0.20 s in the last four.
