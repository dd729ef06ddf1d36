# A transaction did not keep its modes

**Shown by** `isolation-level-is-not-kept`, and the block `read-only-transaction-writes`: after `RESET ALL` or a change of the defaults, a `READ ONLY` transaction deleted rows
and a `REPEATABLE READ` one saw later loads. After `pg_export_snapshot()`, `READ COMMITTED` missed them.

**Found by** the review of 2ac506ec.

**Cause.** A mode was read through to its default, could be set at any time, and any pin was taken for the transaction's snapshot.

**Fix.** The modes are copied when a transaction begins, and its first query settles them (25001). Under `REPEATABLE READ` that query takes the snapshot, even if it names no table.
An exported snapshot has its own pin.

**Test.** `IsolationLevelsTest`.

**Cost.** In a `REPEATABLE READ` block, `SELECT 1` needs the catalog.

**Attacked.** A savepoint was another way to change them: see [savepoint-changes-the-modes](savepoint-changes-the-modes.md).
