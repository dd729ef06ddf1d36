# The catalog

All figures are from a 32-core machine that was shared and heavily loaded, with three coordinators on it.

## One head, immutable chunks

**Problem.** Tables, the layout and a load's record must change atomically, and a layout of 57,000
tiles does not fit ZooKeeper's 1 MB.

A version is a small root that points to immutable chunks of 512 tiles or 32 parts, and shares the
unchanged ones with the version before. Splitting one of 65,536 tiles writes under 2% of the layout
(`LargeLayoutTest`), and a reader decodes only new chunks.

Chunks could be staged first and the root flipped afterwards, which keeps every request under 1 MB. But
then a lost race leaves garbage, and collecting it races with the next writer. I raised the request limit to
16 MiB instead and create the chunks in the commit's own transaction. A failed commit leaves nothing, and each
root lists what its predecessor was the last to use. Only this one was built.

When a commit's answer is lost, the same transaction is sent again, and the root under that version's
number says who wrote it. Only if no quorum returns does the client get 08007.

## A pin is a write

Gateways now use a [read index](gateway-cost.md#fresh-snapshots-without-a-write), and fall back on this.

ZooKeeper's `sync` then read is not linearizable, so every query pays for a quorum write. Queries that arrive
at a gateway during one write share the next. 40 threads pinning without pause, 8 s a run, load about 50:

| | pins a second | writes a second | p50 | p99 |
|---|---|---|---|---|
| one thread, for scale | 220 | 220 | 3.6 ms | 19 ms |
| a write for each pin (the two runs between and after those below) | 3,400, 3,600 | the same | 10.9, 10.5 ms | 27, 29 ms |
| **shared** (two runs) | 8,000, 10,100 | 220, 260 | 4.1, 3.8 ms | 14, 8 ms |

The rival was the same code with one `Catalog` per thread. The cost that remains is a disk sync on every
query's path, so coordinators should not share a disk with busy workers where that can be helped.

Pins fill ZooKeeper's log, so each coordinator purges it every 30 s, down to three snapshots. Through a further
268,000 pins its directory stayed between 24 and 44 MiB.

## Which server a gateway talks to

The longest wait of a small query on a surviving gateway, as a fault struck. One run each; no query or
insert failed in any.

| fault | own server first, then the next (commit de4e29b) | **holds out 3 s for its own** |
|---|---|---|
| ZooKeeper's leader killed | 2.7 s | 1.7 s |
| the leader paused | 9.2 s | 4.9 s |
| a follower paused | 7.1 s | 0.2 s |

I had thought that trying the own server first was enough. But during an election it refuses, the
client settles on another, and it is then stalled by that one's next pause. The second run was on a less loaded
machine (88 against 164), which may explain the first row but not the last.

## The gate

**Problem.** A ZooKeeper server that returns with an old directory votes. `GateTest` reproduces the loss with
real servers: a commit reaches servers 1 and 2; 1 stops; 2 returns with an old copy; 2 and 3 elect a leader, and
the commit is gone.

`GateRule` says when a server that has just started may vote. With it, 2 and 3 wait for 1, and the commit
survives. A model of crashes and lost disks, for 3 and 5 servers, loses nothing in 5,000 seeds, and does lose
commits with the rule switched off. The model takes each decision as one step, so it does not cover a second
fault between a server's questions and its start.

The design also used `zookeeper.db.autocreate=false` and a marker written at creation. The gate makes
both unnecessary: an empty disk is only the oldest disk, and a new cluster is one in which every disk is empty.
So there is no `--create` option to be left in a service file by mistake.

**The price** is availability. Stock ZooKeeper serves with any two of three. Here, once the quorum is lost,
all three must return, or an operator must force it. A restart cannot be told from a restored copy by
anything on that disk, so I see no way round this.

**A mistake.** At first every node stopped when it noticed a forced recovery, to be rid of what it had cached. With one
coordinator gone for good, that would stop one of the other two and end the quorum just recovered. Nodes now drop their
caches and go on.

**Not covered.** If most coordinators lose their disks together, commits may be lost, and nodes notice only if they had
seen them; they look every 10 s. Power loss was at first imitated by killing every process, which does not drop unsynced
writes. A real one then [destroyed the catalog](commit-and-simulation.md#what-it-could-not-find), which led to `LedgerDisk`.

## A full disk did not stop ZooKeeper

The black-box check lost three acknowledged loads. A coordinator's disk had been full for seconds; its
log-writing thread died, but the server rejoined its quorum and acknowledged later commits, which it
could not read back (we infer a torn record; the log was not dissected).

**Wrong guess.** That catching ZooKeeper's request to exit was enough. For a failed thread it makes none.

Stopping on *any* failed thread was ruled out by the logs: followers report one whenever they lose
their leader, so one crash would have taken all three down. The first fix (commit 15c2ead) posed as
ZooKeeper's metrics to halt on the log-writing thread's error alone. The replay failed at its one try before, and passed three of three after.

A review found that too narrow. A follower logs what it missed on *another* thread, and a failure there went
unnoticed (`LedgerServerTest.whenItCannotLogWhatItMissed` waited in vain). `FailStopPeer` now guards the changes
rather than the threads: after one failed write to the log, a snapshot, an epoch or the tree, it refuses all others, so
the server can acknowledge nothing, and the node stops. It overrides public methods, so an upgrade that renames them does not compile.

## A copy with a hole

**Problem.** The gate trusts a copy to hold everything up to its last transaction. With a log deleted, or cut short at the end of
an epoch, it does not, yet it ties with the others and can be elected. `GateTest` then saw the catalog go back.

Rules about file names and transaction numbers had been added one hole at a time, and cannot see this one: nothing says how long an
epoch was. But ZooKeeper logs with each transaction the leader's digest of the whole tree. `Replay` reads the copy and compares that one
number at the end. A copy that fails counts as empty, and is replaced. Followers are also no longer caught up from old logs, which nobody checks.

Comparing after *every* transaction, as ZooKeeper can, was ruled out: with a snapshot every 100 transactions, six writers and 49 restarts, some from an empty disk, it reported 9 mismatches,
and the comparison at the end none. They come from snapshots that a leader sends while it goes on writing.

**"First digest mismatch" at a return is therefore a false alarm.** Such a snapshot already has some of the transactions that follow it. The follower applies those again, and until the last of them its tree is ahead of their digests.
ZooKeeper suspends the comparison for that when it loads a snapshot from its disk, but not for one from a leader. The follower writes its own snapshot only afterwards.
To check that, coordinators were paused or killed nine times under inserts, definitions and queries. After each return all three copies were replayed to one transaction, and compared entry by entry: data, metadata and sessions.
They were equal every time, also after the two returns that logged the message, and every transaction after each copy's last snapshot had its digest.

## A worker's rows as witnesses

A worker whose record of the catalog was damaged used to accept any catalog, and a new or old one would have had its segments
deleted. Refusing to start would make a flipped bit need an operator. Instead the catalog must vouch for the rows: it must have handed out the id of
the newest part, and, if the record is gone, list the worker as a member.

That left two holes, which `GateTest` then showed. With its record damaged, a worker joined another cluster that listed its name. And even with the record
intact, it joined an old catalog that had since passed the remembered version again.

- The record is now the *name* of an empty file. A second copy with a checksum was the alternative, but whatever damages one file's bytes may damage two.
- A catalog can go back only when coordinators start, so each start is noted in it, with a random token and the version. A node remembers the last one,
  and refuses a catalog that lacks it, or that has a later start at a version below the one it saw.

Not covered, until [segments named their cluster](stored-formats.md#whose-segment-is-it): the file deleted *and* a wrong catalog; a catalog that went back by less than the 10 s between two records; more than 64 starts since.
