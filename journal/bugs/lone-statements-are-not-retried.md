# Only lone changes of rows were run again

**Found by** an independent test of clients and transactions.

**How it showed.** Of two clients that each sent a lone `REFRESH`, half got 40001, though the manual says that the gateway retries a lone statement.

**Cause.** `StatementRestart` kept a restart only for `UPDATE`, `DELETE`, `MERGE` and upserts.

**Fix.** It keeps one for `INSERT`, definitions, `TRUNCATE` and `system.append` too. A definition may run again even if its tag has been sent, provided that the new tag is the same.
It also runs again if a name was taken meanwhile, since `IF NOT EXISTS` or a generated name may then succeed.

**Test.** `LoneStatementsTest.testLoneStatementIsRunAgainAfterAConflict`, which holds the Sync back to force the order. Without the fix seven of its eight statements failed; the append did not conflict then.

**Cost.** An `ALTER TABLE` that copies a table beside a steady feed can never win. It used to fail after one copy, and now goes on trying for 30 s.
