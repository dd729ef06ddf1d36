# Row locks and statement restart

This is the design of release 0.3. [Real locks with queues](lock-queues.md) have since replaced its takeovers and its lock table.

**Problem.** [Replaying a transaction](upserts.md#two-changes-of-one-row) stood in for row locks, and had two faults that it could not lose.
A block that had read after its write, or had returned the contested value, failed with 40001 where PostgreSQL applies both changes.
And a replayed change by key hit a row that another client had deleted and inserted again, after the first client had been told that its statement had ended.
Each earlier fix had added a rule for what may be replayed, and there were five.

## Options

They were weighed on paper, and the last was built.

| option | verdict |
|---|---|
| replay, and give each row an identity that outlives updates | It mends the second fault only, and changes the stored format |
| locks in the catalog | They outlive a gateway, but each change would cost two more synced writes on every coordinator |
| locks at the workers that hold the row | A row has three replicas and moves with its geometry, and a new key has no worker |
| **advisory locks in the memory of the committer's gateway** | One call for a statement, and one after the commit that nobody awaits. The commit validates as before, so safety does not rest on them |

## Decisions

**Lock after running.** A statement does not know its rows until it has run. So it runs, locks what it wrote, and restarts on a newer snapshot if any of that has changed.
PostgreSQL tests only the contested row again. A restart can also find rows that were added meanwhile, which is what the statement would have found had it arrived a moment later.

**No query checks the rows.** The lock table remembers the version in which each of the last 131,072 rows and keys was changed.
Without that, every change under a steady stream of corrections would have asked all workers whether its rows still exist.

**A restart keeps its locks.** An updated row gets a new id, so all waiters for the old id would wake, run again and race for the new one. Since the first waiter keeps the old id, the others stay queued behind it.

**A lock only ever delays.** In a deadlock, the request that closes the cycle goes on, and the second to commit gets 40001. Programs for earlier releases retry on that code and do not know 40P01.
For the same programs, a wait ends after 10 s: one thread that drives two connections would otherwise hang for good. That also keeps an editor who has gone to lunch from stopping a feed's corrections.

**A plain insert never waits.** In a block it takes the locks of its keys if they are free, so that an upsert waits for it. A lone insert makes no call.

## Under faults

Eighteen clients at three gateways ran `BEGIN; UPDATE ... RETURNING; SELECT; COMMIT` on three rows, which replay could never commit under contention. None of 85 transactions failed.
Then the committer was killed under twelve clients. No update was lost, but 18 transactions got 40001: a call that failed counted as a grant, so every waiter went on with rows that had changed. Such a statement now restarts.

The locks first shared the committer's backoff. An epoch that failed because a worker had restarted then moved one gateway to another lock table. They now have their own.

## Left

- A statement of more than 32,768 rows takes no locks. A lock on its whole table would make the deletion of an old month hold up every correction.
- Two gateways that disagree about the committer do not see each other's locks.
