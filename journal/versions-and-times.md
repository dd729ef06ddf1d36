# A version or a time never changes its meaning

**The problem.** Independent tests of 128b8ce3 found five ways in which history's coordinates moved. Periods that ended at `now()` skipped rows. A stalled disk backdated a load. Four seconds of one wrong clock spoilt every later time, and another wrong clock expired all history. A restored cluster gave old numbers to new rows.
Times had been mended once before, in [as-of-a-time-shows-a-later-load](bugs/as-of-a-time-shows-a-later-load.md), and a change to the read index had undone that.

## Who dates a commit

ZooKeeper's leader does, when it puts the commit in order. `DatingServer` replaces the time in each transaction's header with one from `TransactionClock`: microseconds, always rising, also across leaders. The source is `AgreedClock`, the median of up to five nodes' clocks, carried forward by the monotonic clock.

| option | why it lost |
|---|---|
| The writer stamps, as before, by the agreed clock | A writer can be held up between its stamp and its request, for any time |
| The writer dates the commit after its answer | It needs a second write, and a writer that is paused after sending errs the other way |
| Set the time in `Leader.propose`, which can be overridden | This was the first plan. The tree's digest is computed earlier and includes the time, and `LogReplay` finds damage by that digest |
| A leader with a wrong clock resigns | A single coordinator could then not serve |

A coordinator compares its clock with the other coordinators' before its server starts. A single one must first read the catalog to find its peers, so its server turns commits away until it has, for three seconds at most. The first fix lacked both. An independent reading saw that a restart with a slow clock could then backdate a waiting load, though its one trial did not show that.

The price is one reflective read of a private field of ZooKeeper, to reach the processor after the one that is replaced. Every test with a coordinator fails if that field goes.

## Closing a time

To resolve a time, a gateway first writes to the catalog and reads that write's time. Once it is later, no commit can get the time any more. A time up to five seconds ahead is waited for; it used to count as now.

| option | why it lost |
|---|---|
| An empty commit, or a mark in the head | Both race with the committer's compare-and-set, so a few busy watchers would starve a feed |
| The resolver declares that its own snapshot was the latest | Two resolvers with different snapshots can contradict each other, and the declarations need storing |

A time can mean a version that the statement's snapshot lacks, as under `REPEATABLE READ` or when the gateway's clock is ahead. It is then read from a later snapshot. Only `restore_table` refuses, with 40001.

Reads wait again for a version that is proposed, though no longer for other writes. Otherwise a query that begins after a commit's time could lack it.

**Cost.** Each new time takes one write to the catalog. A statement that begins while a commit is being synced waits for that sync, and while the disks of most coordinators stall during a commit, so do new statements. Neither was timed.

## When all clocks are wrong

On one machine they jump together. The times then follow, and go back when the clocks do. Taking the greater of two stamps mends a jump back and is ruined by a jump ahead, and taking the lesser does the opposite. At the moment of the setback nothing tells the two apart.

So the times are stored as they came, and the setbacks are listed. A time is looked up between each two setbacks. A pause between two commits that spans half of a setback may be just the jump, and does not count. If exactly one answer is left it is given, and otherwise 72000. Choosing the shortest pause was the first idea, and is silently wrong when the cluster idles after a small jump.
A setback of under an hour refuses all the times that it repeats, since a cluster may well idle for half of it.
An independent test of the first fix set the clocks back by less than the last commit's age. No commit showed that setback, and a closed time got a new version. The leader's times now wait until a commit has been dated after the last closing, and only then go back.
The controller adds an empty version when the head's time lies ahead, so that times are known again from there. A catalog of 0.5 with a stamp in the future recovers in the same way.

## Expiry

No wall clock has a part in it. `VersionAges` adds up the controllers' monotonic time in a note, with marks of the head's version. Limiting how fast the wall clock may move the horizon lost: a cluster that was down for a year would need months to catch up, and a commit with an old stamp would still expire at once.

**Cost.** History does not age while the cluster is down. What an upgraded catalog has lasts for a full retention from the upgrade.

## Numbers

After a forced recovery, in a clone, and before another cluster's backup is restored, one empty commit leaps ahead by 2³² and a random amount below 2⁴³. Numbers in the gap get 72000. Going just past the backup's version lost, since the original goes on counting and clients keep its later numbers. A clone first drew its distance from its addresses, so two clones in one place got the same numbers; it is now drawn when the leap is made. A random first version for every cluster would have given everybody long numbers.
A restore leaves the cluster's own earlier numbers valid, so a period from before it is refused for the tables that are younger than it.

**Cost.** Such a cluster's versions have about 13 digits. No code may loop over a range of versions: `CommitFence` and `CopyPins` did, and now ask `VersionLeaps`.

**What is left.** Copies that nobody declares, such as all disks set back together or a `pg_dump`, cannot be noticed. With a ZooKeeper that runs elsewhere, its leader's clock dates the commits, but [a resolved time keeps its meaning](bugs/external-clock-changes-a-time.md).
