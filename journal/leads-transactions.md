# Leads on transactions

These were seen once in release 0.3 or after it, or only read.

| lead | outcome |
|---|---|
| An `UPDATE` of a busy row without a key loses its place | [A queue now follows its row](lock-queues.md) |
| A gateway that stops takes the locks with it | [Mended](bugs/row-locks-are-lost.md) |
| Describing an `INSERT` commits the label | [Mended](bugs/described-insert-takes-the-label.md) |
| A local label clears the session's | [Mended](bugs/local-label-clears-the-sessions.md) |
| A condition with `random()` locks other rows than it wrote | By reading, it now locks all rows of the table if the workers write |
| `LOCK TABLE` fixes the snapshot | [Mended](bugs/lock-table-fixes-the-snapshot.md) |
| A read-only block cannot write a temporary table, and a default cannot name a new sequence | [Mended](bugs/small-refusals-in-transactions.md) |
| `CHECK (t.a > 0)` gives 42P01 | It no longer does, as `TransactionsTest.testNewTableNamesItselfAndItsSequence` shows |
| An `UPDATE` to a key that is being deleted does not wait | It waits, as `LockWaitsTest.testHolderCommitsWhateverTheWaiterWants` shows |
| A cursor draws all its numbers at the first `FETCH` | Unchanged. Rows are computed in batches, which leaves gaps but repeats no number |
| A restarted sequence has two counters under `READ COMMITTED` | [Mended](bugs/restarted-sequence-has-two-counters.md), and the restart [now waits](bugs/appends-can-conflict.md) |
| A replica with a gap acknowledges a load | [Mended](bugs/replica-with-a-gap-counts.md) |
| `system.append` misreads a schema | [Mended](bugs/append-misreads-a-schema.md) |
| `OWNED BY` commits beside a change of the table's owner | They conflict. `DefinitionConflictsTest` shows it for `CREATE SEQUENCE` |
| `CatalogEntries.put` repeats an overwrite | [Mended](bugs/note-is-repeated-after-a-lost-answer.md) |
| `ROLLBACK TO` leaves a producer's number unused | [Mended](bugs/label-rule-is-looser.md) where rows were stored |
| Behind a pooler, a lone `COMMIT` gets another client's 40000 | [Mended](bugs/failed-commit-is-repeated-behind-a-pooler.md) for clients with another `application_name`. Otherwise the gateway cannot tell it from [QGIS's second save](commit-of-a-failed-block.md). It has nothing to store, and both clients have one login |
| One upsert of a dense feed was silent for 180 s | Unexplained. Reading found no lost wake-up: the keeper tries its queue at every tick, a waiter asks ten times a second, and the waits of `EpochQueue` and `SharedKeyProbes` are timed |
| A volatile function in `RETURNING` read old rows after a wait | [Mended](bugs/nested-exists-differs-after-a-wait.md) |
| A read-only block moved a lasting sequence through a temporary table | [Mended](bugs/read-only-block-moves-a-sequence.md) |
| A waiting `MERGE` inserts nothing if one of several matches goes away | [Mended](bugs/merge-misses-a-lost-match.md) |
| Two writers of a key of two serial columns skip its check | [Mended](bugs/two-serial-columns-repeat-a-key.md) |
| Under `REPEATABLE READ`, an `INSERT` that has waited for a rename answers by the old names | Its commit fails with 40001, and nothing is stored |
| Under `REPEATABLE READ`, a shared probe of a later snapshot lets a block see a key twice | Unchanged. By reading, the other row has then been deleted since the snapshot, so no key is stored twice. PostgreSQL accepts such an `INSERT` too |
| An `INSERT` waits for a key that a waiting `UPDATE` would write | Unchanged. It is the price of [a fair queue](lock-queues.md) |
| `INSERT ...; UPDATE ...` in one message gets 40P01 beside a block that truncates and then alters | Open, as `passing-insert-deadlocks-with-a-reload`. The `INSERT` [passes the reload](bugs/feed-waits-for-a-reload.md) and keeps its lock, so the deadlock is real here, though PostgreSQL has none. Nothing is stored, and `LockWaitsTest.testMessageThatBeginsWithAnInsertCommitsBesideAReload` is expected to fail |
| A `TRUNCATE` does not wait for a block that began with `INSERT ...; BEGIN` | Unchanged. That `INSERT` counts as a lone one, and its rows outlive the truncation |

## The other differences in the isolation specs

Readers, schemas, functions and grants still take no locks. Where PostgreSQL waits, Geoquilt goes on or gives 40001, as the manual says.
