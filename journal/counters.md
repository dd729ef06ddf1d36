# Counters that a steady feed overflows

**Problem.** A review aged a stopped catalog to just before ZooKeeper's 2^31st create in one directory. After twenty loads and a crash, all three copies were judged damaged,
and a forced recovery cut acknowledged loads off. So every counter was checked against 1,000 commits a second: 3.2e10 (2^34.9) in a year, and 3.2e11 (2^38.2) in ten.
The times below are computed from that rate, not measured. A commit is taken to make three creates, five writes to ZooKeeper and up to three ids.

## Those that ran out

| counter | ran out after | what happened | now |
|---|---|---|---|
| a directory's count of creates (`cversion`) | 8 days | every copy was damaged at the next start | it wraps (`WrappingTree`) |
| an entry's revision, in compare-and-set | 50 days for the head, sooner for the id counter | at -1 ZooKeeper compares nothing, so two writers could take one id, or put back an old head | -1 is stepped over (`ZooKeeperStore`) |
| row ids: a catalog id and 28 bits | 2^35 ids: 4 to 13 months | every write failed, for good | 1.66e12 ids: 17 to 52 years (`RowIdSpace`) |
| oids: 20,000 and a table's id | 12 days | those of indexes and sequences collided, and later none fitted 32 bits | they have a counter of their own, which commits do not advance |

### The count of creates

The leader computes the next count in an int, and logs the digest that the tree will have with it. The tree takes a count only if it is *greater*, so it stays at 2^31-1 while
the digests go on. ZooKeeper only logs the mismatch; our verified replay takes it for lost transactions. The count -1 means "add one" as well, which a replay over a fuzzy snapshot gets wrong.

- *Stop comparing digests.* They alone show a log that lacks the end of an epoch.
- *Rotate the directories.* Every directory would need it, with a migration, and readers would have to know the generation.
- *Reset the count now and then.* No transaction can, and copies must change at the same position.
- **Let the tree take the logged count,** ordered by transaction and not by value. Chosen: one small subclass, and no change to what is stored.

It leans on ZooKeeper's cache of each entry's digest; `WrappingTreeTest` compares the result with a digest computed afresh, over every fuzzy snapshot of a short history.
A replay that passes the wrap compares only the transactions' numbers, so that a copy which release 0.2 took past it opens too. That is one snapshot's interval in 2^32 creates.

### Revisions

A conditional replacement at -2 is sent twice in one transaction, and leaves 0. That holds only if no compared entry is also replaced unconditionally; none is, and `StoreOperation.ANY` says so.
`[set(any), check(0)]` would be a true comparison with -1, but there is no such form for a check alone. Passing 2^31 is harmless, since revisions are only tested for equality, or subtracted (`WriteMark`).

### Row ids

- *Fewer bits for all.* It needs a migration, so that new rows still sort after old ones, and cuts every bulk load into small parts.
- *A counter of row ids beside that of ids.* It is the most frugal, but changes leases and every writer.
- **Blocks of 2^28 for the first 2^33 ids, and of 2^22 after them.** Chosen. Nothing changes for a cluster younger than 8.6 billion ids, and none of release 0.2 can be older.
  After that, a gateway's part has at most 4.2 million rows, and a write on the workers takes its ids in two steps.

**Writes on the workers** reserved 2^30 row ids for each worker, whatever they wrote, so 400 workers could make only 21 million of them. Now each worker gets four times its expected share, and at least 2^22.
A worker that runs out fails the attempt, and the next one gets 2^30. So 400 workers can make 5 billion writes of up to 400 million rows, or half as many sorted ones. The end is a clear 54000, and a restore starts afresh.

## Those that last

| counter | width | why it lasts |
|---|---|---|
| the zxid's low half | 32 bits | it ends every 10 days, and ZooKeeper then holds an election. `AgedCatalogTest` passes it under writes. Replay allows a gap before an epoch's first transaction; `LogPosition` and `hasSynced` compare longs |
| the epoch | 28 bits in our pattern for file names | 370 such elections in ten years, of 268 million |
| sequential entries' suffixes | | none is used. Versions, loads and leases are named by longs, and sorted as numbers |
| a client's xid | 31 bits | ZooKeeper starts it again at 1 |
| catalog versions; pins; ids of leases, parts and tables | 63 bits | 2^40 in ten years. A pin's entry is named by a UUID |
| chunk ids, authors, tokens, incarnations | 63 or 64 random bits | only live ones must differ, and a chunk that collides is refused and drawn again |
| a table's counts of deletions and key writes | 63 bits | only their change within one transaction is an int |
| query ids, exchange ids, disk ticks | 63 bits | they count in memory, in longs |
| backend ids | 31 random bits | only open connections must differ |
| a disk's probes; a buffer ring's hand | int | the first is tested for a remainder of 0, which survives a wrap; the second is kept below its length |
| forced recoveries; coordinators' starts | 31 and 63 bits | an operator makes them |

A forced recovery skips 100 million ids, which is 9 to 28 hours of this feed. If the copy is older than that, workers that hold later parts refuse to start until the recovery is forced again.

## Copies that are given up

`zookeeper/damaged` held only the last damaged copy, so a second forced start deleted the logs that the first had cut. Each now gets a directory of its own, which is synced before anything is cut, and never deleted.
The torn last record of a log is still cut off in place: it was never acknowledged.

**Tests.** `AgedCatalogTest`, `WrappingTreeTest`, `AgedIdsTest`, `RowIdSpaceTest` and `PowerLossTest`.
