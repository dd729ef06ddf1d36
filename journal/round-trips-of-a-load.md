# The round trips of a small load

**Problem.** On 96 machines a load of the feed took 0.16 to 0.27 s at the median, against 0.056 s on one machine. Peak allows a p99 of 0.25 s.

## How it was found

Each epoch is now an event of JDK Flight Recorder, `org.geoquilt.Epoch`. On 96 machines, with round trips of about 2 ms, it showed a catalog that took 25 ms at the median and 343 ms at the p99.
One machine gave the same median once every call to ZooKeeper or to another node slept for 2 ms, and a write for 6. That build also counted the calls by their stacks, which found all of the causes below. Three of them appear only when a round trip is slow.

| cause | before | now |
|---|---|---|
| **A new producer** cost the committing thread six reads in series. `bench mix` opens producers whenever its writes pile up, so any stall fed itself | 6 for each producer | at most 2 for an epoch |
| **Overlapping epochs raced each other for ids.** One without a spare lease opened its own, which refused the commit in progress. That commit's second attempt opened no spare, so the state lasted | 2 reads and up to 3 writes for an epoch | 1 read and 1 write. The deciding thread takes all ids, and keeps up to three spare leases |
| A spare lease had as many ids as the first epoch had parts | a write for each further part | It has as many as any epoch has needed |
| A lost race made the gateway read all members again, while its queries waited for the list | at every refusal | from the second on |
| **The trimming of logs** looked at every tile inside its compare-and-set. By reading, it so lost three races to the feed and then stopped it by priority, every 4 s | | It looks first, and `TrimFindings` remembers the answers |
| A pin asked two coordinators in series, read the head and the users' stamp apart, and read each changed chunk by itself | 4 round trips, and 9 after a commit | 2, and 4 after a commit |
| The controller's jobs each decoded every retained version, on a machine that also serves ZooKeeper | 570 reads a second | Each version is decoded once |

**A failed step.** Keeping several spare leases, and trying the admission's state first, at first made the race for ids *permanent*: every epoch opened a lease and lost an attempt. `OverlappingEpochsTest` fails on that code.

## Figures

The epochs of two runs of Peak on 96 machines, in ms. The second build has other changes too, and its workers were less busy, so the row of the replication is not this work's gain. The changes were not timed apart.

| p50; p90; p99 | before | after |
|---|--:|--:|
| the oldest load's wait | 52; 101; 372 | 52; 55; 93 |
| admission | 4; 10; 23 | 2.6; 5.6; 20 |
| lease | 0.2; 23; 57 | 0; 0; 12 |
| sorting, with ids for further parts | 1.8; 23; 68 | 1.3; 1.9; 4.5 |
| until a quorum has synced | 55; 87; 341 | 21; 34; 79 |
| catalog | 25; 65; 343 | 11; 20; 50 |
| epochs a second | 13 | 17 |

The feed's median was 0.11 s, and its p99 0.21 to 0.25 s in calm minutes.
In two minutes of a move its worst waits were 3.4 and 8.8 s. No load then waited over 0.7 s at the committer, which went on with 17 epochs a second. The client's machine spent 200% in the kernel for those 40 s, as it had when it first touched its heap, so the client is the likely cause. No run has confirmed that.

**A lone writer** sent labelled loads of 20 points to one coordinator, gateway and worker, which shared two cores with it. The builds ran by turns, 300 loads each after 2,000. The median was 23.1, 23.2 and 23.7 ms before, and 21.4, 20.3 and 19.6 ms after.
So it gains a tenth, and the floor of 5 ms is still far off. Its round trips are short, and its time was not profiled again.

## What stands in the way

- **The pacing** is half of what remains: a load waits 27 ms on average and 55 at most. A shorter interval costs every worker more syncs, and every query more segments.
- **Two pins and a lock.** Pins have since become [much quicker](pins-in-one-round-trip.md). The second pin checks rights before the commit, and a `COPY` asks the keeper for its table's lock. Moving the check into the epoch would save about 10 ms, but the committer would have to know every change of rights.
- **A cutover** stops the feed once, for up to 0.7 s on 96 machines. It still decides inside its compare-and-set.
- **The committer's CPU at 400 workers.** With 399 stand-ins for workers over real sockets, an epoch of 1,300 rows took about 58 ms of CPU, which is one core at Peak. A third was calls and their threads, a sixth the cutting of segments, and a sixth the counting of quorums. The commit itself counts the quorum again, for 3 ms; that is its safety, and stays.
  A worker that has synced exactly its shares now counts without any arithmetic on ranges. With 399 workers and 16,384 tiles dealt at random, one count fell from 5.8 to 8.5 ms of CPU to 1.1 to 1.8, in three runs each. An epoch makes two or three.

These were asked for and not built.

| idea | why not |
|---|---|
| Do not wait for the slowest workers | An epoch already leaves a tenth behind. On 96 machines nine tenths had answered after 17 ms and the quorum after 21, so it waits for the second replica of the slowest group, which it must |
| Send each worker only what has changed | A connection already carries only the logs that have changed. A worker answers in 3 ms with its sync, and only its answer can prove that it has lost no segment |
| Let a worker fetch a gap itself | Gaps come from faults, and the other two replicas are a quorum meanwhile. It would save the second or two for which `Repairer` rests. That was reasoned, and not measured |
