# failed-write-is-listed-as-finished

**Symptom.** `system.queries` and the console called a write finished while it waited for a lock, and after it had failed. A `COPY` was not listed at all.

**Cause.** The list had a row for each query that the gateway ran. A write runs none, one or many, and locks, checks keys and commits only after they have finished.

**Fix.** A write has one row, a `RunningWrite`, and its queries only add to that row's figures. The session's `ListedWrites` moves it through its states.

| option | verdict |
|---|---|
| keep a row for each query, and correct their states at the end | Not built. A `COPY` or a `TRUNCATE` that waits has no query, and the searches for duplicates would still crowd the list |
| call a write finished when its statement returns | Not built. A reader who looks after a lost `COMMIT` would still take a lost write for a stored one |
| **`finished` only after the commit**, and `uncommitted`, `rolled_back` or `unknown` otherwise | Chosen |

The keeper of locks names the holders in each answer to a waiter, ten times a second. A transaction's id begins with its session's number, so the keeper needs no table of sessions, and `waits_for` is right across gateways.
The id's other half is a counter and not random: 32 random bits would meet one of the keeper's 16,384 ended transactions about once in 260,000.

**Cost.** Each `COPY` and definition now takes one of the last 1,000 rows, and an upsert or a large `UPDATE` takes one instead of several. The queries of a block's `COMMIT` still have rows of their own.
`busiest_node_bytes` of a write is that of its largest query. All statements of one message show that message's whole text, as before.

**Tests.** `ListedWritesTest`, and `ConsoleTest.testStopEndsAWriteThatWaitsForALock`.
