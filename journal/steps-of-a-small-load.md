# The steps of a small load

**Problem.** On 96 machines a typical load of the feed took 124 to 188 ms on busy hosts, and 80 ms on quiet ones. Two round trips and two syncs would take 10.
Peak's 64 writers fall behind for good once a load takes 320 ms, so every step that slows down with the network or the catalog brings that nearer.

## Where the time went

These are the `INSERT`s of 160 s of steady Peak on 96 workers, at f9f836b4, from the gateways' events. A round trip to the catalog took 2.5 ms.

| ms | typical | p99 | now |
|---|--:|--:|---|
| in all | 79 | 153 | |
| looking up its label | 2.5 | 13 | beside the pin |
| two pins | 7.7 | 40 | one pin |
| at the committer | 63 | 109 | |
| of which the wait for its epoch, for the oldest load | 52 | 58 | as before; the mean load waits half of it |
| reading the catalog to admit the loads | 2.7 | 7 | beside the workers' calls |
| until two replicas of every tile have synced | 16 | 44 | as before |
| the catalog, with a second read if epochs overlap | 11 | 30 | the write alone |

The feed took about 4.5% of a worker's core in Java, half of it to merge epochs in memory. The committer's two threads took 4.5 ms of CPU for an epoch, so neither was short of CPU.
In Peak's second minute the p99 at the client was 0.5 s. That was the client's own heap, and no step here.

**Pins stalled on all gateways at once,** for 100 to 260 ms, about once a minute. Reads of labels did not stall then, and commits hardly did, so ZooKeeper was not the cause. The read index was answered on a virtual thread.
The leader was also the controller, whose surveys decode every worker's answer on virtual threads, and it had two carriers. The profile has those decoders, though its slots of ten seconds cannot tie them to each stall. Windows wait for the same pins, and their target is 0.1 s.

## The changes

The rules of the commit are the same: each load is checked against the very head that its epoch follows, inside the compare-and-set.

**An epoch begins on a forecast** (`OwnCommits`, a497939e4). Under a feed the last commit is nearly always the committer's own, so it knows the head, the token and the counter of ids. It admits the loads by that, without their labels, and reads the labels while the workers sync.
A state that was read is brought past the committer's own later commits in memory (`CommitState.after`), unless one of them has recorded a label or producer that the state has looked up. The deciding thread so waits only for the write. An epoch that is due begins before the ready one commits.

- No verdict rests on a forecast. If any load seems unfit, the catalog is read as before.
- A load whose label has committed is found only at the commit, and the other loads of its epoch go into the next. Forecasts are then off for 5 s, so a client that keeps repeating a label spoils only the few epochs in flight, of 90.
- Our first plan was to forecast the counter of ids after every commit. But an epoch can take further ids while it replicates, and the next epoch's rows would then have sorted before its rows. Only a commit that has itself advanced the counter now leaves a forecast.

**The commit decides a small load's rights** (`RightsBasis`, 63b0b7f56). The second pin was only there to check roles and the loaders' limits a last time. The gateway now checks them by what it knows, and the load names that version and the stamp of the users.
Each root says which version last changed a definition. The commit compares both, and its transaction checks the stamp, since users change without a new head. If either has changed, the load goes back for its pin.
That would cost each load in flight an epoch at every definition. So rights are presumed only after 64 versions without a definition and 5 s without a change of users.

| option | why it lost |
|---|---|
| No second pin for a lone `INSERT` that had arrived whole before its first | It leaves out `COPY` and blocks, which are over half of the feed, and needs a rule about waits for locks |
| The sender checks while its load waits, and confirms later | A paused gateway would spoil the epochs of all the others |
| The committer remembers which versions changed definitions | It does not see every version, and a right that was granted and revoked in between would pass |

**The label is looked up beside the pin** (ff683398d). **A pin keeps reading behind a slow commit** (d476d4b95). It used to double its pauses, and to write after 60 ms. That write queued behind the same commit, and made the gateway's pins take turns.
**Old versions are deleted 24 at a time** (a1c1f18b7), where each had had a transaction. **The read index is answered on the event loop** (a0f6d050a).

## Figures

Three coordinators, two gateways, three workers and the client shared four cores of a busy machine, with the first compiler only. Every packet between nodes passed a tunnel that held it for 1.5 ms. The gateways' sessions were on followers.
`bench mix` sent 100 thin loads, 10 corrections and 5 queries a second, and 12 s were measured after 10. The builds ran by turns, on new seeds, and each row has the changes of the one above it. The third turn had the busiest machine. No write or answer was wrong.

| `INSERT`, ms | typical | p99 | label and pins, mean | at the committer, mean | coordinators' CPU, ms a second |
|---|--:|--:|--:|--:|--:|
| 128b8ce3 | 85, 95, 108 | 208, 162, 228 | 18, 22, 26 | 65, 71, 83 | 516, 613, 708 |
| f9f836b4 | 102, 96, 107 | 225, 195, 328 | 25, 24, 29 | 78, 73, 86 | 702, 629, 689 |
| forecasts | 90, 84, 105 | 169, 173, 186 | 25, 22, 28 | 65, 62, 74 | 688, 608, 752 |
| one pin, with the label beside it | 74, 70, 85 | 158, 139, 170 | 10, 9, 11 | 65, 59, 72 | 588, 513, 619 |
| **the last three changes** | 73, 70, 80 | 176, 134, 193 | 10, 8, 10 | 64, 61, 70 | 531, 468, 554 |
| the same with epochs of 28 ms | 65, 63, 67 | 211, 142, 158 | 13, 11, 11 | 58, 52, 57 | 552, 564, 575 |

Forecasts gain 12 ms at the committer. The second pin had cost about 9 ms, and the label 6, by the events of those steps. The last three changes together save a tenth of the coordinators' CPU, and no time that shows here.
They were not timed apart. **This rig has neither slow commits nor long surveys, so the gains of the pauses and of the event loop are only reasoned.** A typical correction went from 128, 117 and 133 ms to 97, 91 and 112.

**What the wait for a proposed version costs.** [It](versions-and-times.md) had not been timed. Two pins took 12.8, 15.3 and 18.1 ms on average at 128b8ce3, and 18.0, 17.2 and 21.3 at f9f836b4. That is 1 to 3 ms for a pin, with other changes and the machine's noise in it.
It stays, since a query must not lack a version whose time has passed. Dating commits ahead would spare queries the wait, but each load would have to wait for its own time.

**A starved feed.** With round trips of 12 ms, 64 writers sent as fast as they could.

| | loads a second | typical, ms | p99 |
|---|--:|--:|--:|
| f9f836b4 | 235, 241, 256 | 255, 248, 229 | 509, 558, 542 |
| **now** | 319, 355, 318 | 165, 159, 161 | 445, 453, 456 |
| with half the interval for a backlog (1c4ba3cc7, taken out) | 322, 327, 312 | 161, 156, 163 | 448, 441, 465 |

We had expected the shorter interval to gain a tenth. But a commit took 46 ms there, one at a time, and that bounds the epochs.
When the four cores were full instead, under the whole feed and 10 queries a second, one run of each build took 285 and 280 ms. **So these changes help a slow network or catalog, and not full processors.**

## On 96 machines

These are the `INSERT`s at the gateways, in one run of each build. The hosts and seeds differed, and the second build has many other changes.

| ms, typical; p99 | f9f836b4, 160 s | a3ee9373, minutes 3 to 6 | its minutes 7 to 9 |
|---|--:|--:|--:|
| in all | 79; 153 | 71; 120 | 79; 236 |
| label | 2.5; 13 | under 0.4 on average | 0; 6 |
| pins | 7.7; 40 | 3.2; 14 | 4.5; 90 |
| at the committer | 63; 109 | 62; 104 | 68; 127 |
| an epoch's admission | 2.7; 7 | under 0.4 on average | under 0.4 on average |
| its calls to the workers | 16; 44 | 17; 34 | 19; 40 |
| its catalog | 11; 30 | 11; 27 | 12; 30 |

**The time at the committer did not fall.** Epochs seldom overlap on quiet hosts, so only the admission's read was saved, and starting the calls took 1.5 ms longer for a cause that we did not find. No write's pin took over 80 ms in minutes 3 to 6.

At the client the feed's p99 was 0.11 to 0.18 s in six of ten minutes, and 0.26 s in the first, whose target is 0.5. **Minutes 7 to 9 missed, with 0.32 to 0.41 s.** The host then took 39% of one gateway's cores, and the steps that grew are those at the senders.
Corrections met their target in every minute. After a power loss the feed had worked off its backlog about 27 s after the start, where it had needed about 40.

**Late loads have become slower,** from 0.8 to 1.5 s for sightings and from 0.15 to 0.7 s for burns, because the workers now [index them before they answer](a-worker-that-does-not-age.md). Beside the slowed gateway they took up to 4.2 s, and so missed their 3 s in two minutes.

## What stands in the way

- **A gateway that its host slows down** stays in use, and a quarter of the writers pay for it. Nothing moves sessions away from it.
- **The interval of 55 ms** is the largest part. Half of it gains 7 to 13 ms, but cost each worker 1 to 5% of a core more, and each pin 1 to 3 ms. The feed meets its target and the queries do not, so it stays.
- **The slowest group.** On 96 machines half of the workers had answered after 8 ms, and the quorum after 16. A call took 2 ms inside the median worker, and 11 in the slowest.
- **A write through a follower takes three round trips,** and two through the leader. Moving the committer's session would put its writes in doubt at every move, for 2.5 ms.
- **A pin that finds a new version reads its chunks** in a second round trip. The committer could send them ahead. Deriving their ids from the parent's would be simpler, but two histories would then share ids after a forced recovery.
- **400 workers were not run.** The counting of quorums and the check of each holder in the transaction grow with the workers. By the profile of 96, the committer would need about 12 ms of CPU for an epoch.
- **After a power loss, corrections miss their target for about a minute.** At f9f836b4 a lookup took up to 21 s. Each worker built its `KeyIndex` again, for 1.2 s of CPU, in tasks that waited behind cold queries. At a3ee9373 the slowest 1% of lookups still took over 1.5 s between 30 and 90 s after the start.

## Checks

`ForecastEpochsTest` runs dense simulated feeds with repeated labels, deletions and large loads under the referee. `RandomCommitStatesTest` compares states that were brought forward with fresh reads, and changes definitions and users on either side of the committer's read. `PresumedRightsTest` does that on a cluster.
The planted bug `forecast-is-believed` is caught within 40 seeds. `epoch-ignores-fence` and `epoch-not-checked-again` were planted anew, and are caught by seeds 0 and 1.
The new schedules also found [an old bug in moves](bugs/abandoned-split-joins-tiles.md).

**A wrong test.** `PresumedRightsTest` first expected `REVOKE INSERT` to fail an open transaction's commit. It never has: a grant governs later statements, and the commit checks only roles and the loaders' limits.
