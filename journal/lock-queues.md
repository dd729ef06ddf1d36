# Real row locks, with queues and a keeper that has a term

The committer is now elected, and its timers and fallback are gone; see [one committer](one-committer.md).

**Problem.** [The first locks](row-locks.md) were advice. Their table never refused a request, so every difficulty cost the holder its locks: a wait of 10 s, a deadlock, a full table, a large statement, or a gateway's restart.
The holder then failed with 40001, although it had come first. QGIS lost all edits of a transaction group that way. A request also had to find all its rows free at one moment, so an `UPDATE` of many rows starved beside a feed.
The review of 7e613a31 traced seven bugs to this design.

## Decisions

**One queue, and a request is granted whole.** A request waits for the holders of its items and for earlier requests that want one. It passes an earlier one only if that waits, directly or not, for its own transaction.
So the order of the queue never makes a deadlock, and only cycles of holders are searched for. The request that closes one fails with 40P01.

**A queue follows its row.** An updated row gets a new id, so a queue on the id ends with each commit, and a table without a key has nothing else to lock.
The commit's release now lists old and new ids, and the waiters then want the new id instead. They [follow it together](bugs/large-updates-wait-in-quadratic-time.md). A small load learns its ids from the committer's verdict.

**The same chain gives PostgreSQL's recheck.** `RowRecheck` runs the statement's first plan again, with the target's scan narrowed to the found rows and their successors. All other scans read the old snapshot, under other table ids.

| way to find the rows again | verdict |
|---|---|
| by primary key | It misses a row whose key was changed, takes a row that was deleted and inserted again, and needs a key |
| a stored identity for each row | It changes the format of segments |
| **successors in the keeper's memory** | It needs no format. Where they are unknown, the statement restarts whole, as it always did |

**A restart gives its locks back, and keeps its place.** Formerly it kept the locks of its first attempt while it waited for those of the second. With real deadlocks, that would fail clients that all lock in one order. Its second request now replaces the first, at the head of the queue.

**The gateways own the locks, and the keeper has a leased copy.** The catalog names the keeper and its term. A gateway that gets no answer replaces the entry by compare-and-set, asks all live gateways for their locks, and only then grants any.
Gateways renew their transactions twice a second, and declare again what the keeper lacks. Leases count the keeper's ticks, so its own pause ends none.

| way to choose the keeper | verdict |
|---|---|
| the first gateway that is up, as before | Gateways disagree for up to a minute, and a returning gateway takes over with an empty table |
| an ephemeral entry | After a crash, all changes would stand still for the 20 s of a session |
| **a term that any gateway may end** | A needless change costs no lock. One that was deposed twice in a row holds back for 30 s, or two that are cut off from each other would take turns |

**What the keeper has forgotten is asked by a query.** A grant says unchanged, changed or uncertain. The review proposed to count uncertain as changed. But then every large statement beside a feed would run twice, and `REPEATABLE READ` would fail without a conflict. So the statement runs the commit's validation early.

**Rows escalate, and keys do not.** Beyond 131,072 rows, a transaction locks all rows of the table. Doing the same for keys would make parallel bulk loads of one table wait for each other, and stop its feed. Further keys are left to the commit, where one of two writers must get 23505 anyway.

**Deleted keys are not locked.** A `DELETE` does not read them. An `INSERT` that finds a duplicate waits for that row instead, as PostgreSQL's does. It does so before it locks its own keys, since `DELETE; INSERT` in the other transaction would otherwise deadlock with it.

**`DO NOTHING` locks for a moment.** My first fix held its rows until the commit, so two loaders that only made sure of the same rows waited for each other. A shared mode would deadlock on `INSERT ... DO NOTHING; UPDATE`.

## A trap

The early validation looks at a version that is later than the load's snapshot. If it recorded that progress, as the commit does, the keys of later statements under `REPEATABLE READ` would never be checked against the commits in between. `UniqueKeyCheck.checkAhead` discards it.

## What the checks found

`RandomSchedulesTest` plays seeded schedules on Geoquilt and on PostgreSQL. It is deterministic because only one statement at a time is left waiting. Its six seeds have 44 waits, 52 timeouts and 3 deadlocks.
Its first run found a difference that stays: under `REPEATABLE READ`, PostgreSQL inserts a key whose row the snapshot still shows, and Geoquilt answers 40001. The test does not draw that statement.

The dense feed passed with its committer and its senders killed, paused and cut off, although a long wait no longer excuses 40001.

**A wrong guess.** I expected that the black-box check needed only to learn 40P01. It reported a lost update instead. One transfer deleted an account's row and inserted it again, and another's waiting `UPDATE` then answered `UPDATE 0`, which its client ignored.
PostgreSQL 15 answers the same, so the client had relied on the old restart. Taking a new row with the same key for the successor would have passed the check, but that is the very difference from PostgreSQL that was to be mended.
The client now repeats such an update, and the verdict demands a stored deleter for each miss. Programs of that shape need the same change.

## Costs

- An idle transaction holds up the writers of its rows without a limit, as in PostgreSQL. If a large statement waits for it, so do all later changes of that table.
- A lone `INSERT` or `COPY` with keys of its own makes one call to the keeper, and one more that nobody awaits. With serial keys or none, it makes no call.
- If the keeper hangs, those statements and all changes wait about 5 s for the next.

## Left

- A new keeper does not know the order of the old queue.
- A load that is sent again under its label waits for its first attempt, if that is still open and has the same keys.
- What the calls to the keeper cost a feed has not been timed.
- An upsert restarts whole, so its source is read again.
