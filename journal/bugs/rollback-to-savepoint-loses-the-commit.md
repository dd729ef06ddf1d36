# A driver reported a commit that stored nothing

**Shown by** `rollback-to-savepoint-loses-the-commit`: psycopg left the outer block normally, and its row was absent.
Then by the promise check (P76): after `raise Rollback()` in a nested block, psycopg swallowed the refusal and rolled the outer block back, with no `COMMIT` that could fail.

**Found by** the review of 2ac506ec.

**Cause.** `ROLLBACK TO` was refused, so the block stayed failed. Its `COMMIT` answered with the tag `ROLLBACK`, as PostgreSQL's does, and drivers take that for success.
The same followed any error that PostgreSQL would not have made, if the client went on.

**Fix.** `BlockFailure`: that `COMMIT` fails with 40000, unless the block never tried to write, or all its errors are of kinds that PostgreSQL makes alike.
And savepoints work: each holds mementos of the load, the label's signature, the changes of users, the settings and the cursors, and an error leaves the transaction open while there is one.
A sorter cannot give up rows, so a savepoint seals the open ones, 256 times at most. What cannot be undone ends the session, which no driver takes for success.

**Test.** `SavepointsTest`, `CommitAnswersTest`, and `RandomTransactionsTest` beside PostgreSQL.

**Cost.** After a mistyped function or keyword, which cannot be told from a lacking one, `COMMIT` fails where PostgreSQL's is quiet.
A transaction that sets savepoints between writes commits more parts, each with its own sync; not measured. Outside a block `SAVEPOINT` now fails, as in PostgreSQL.

**Attacked.** `COMMIT` was still quiet after 42703 for `ctid`, `xmin` or a column that a catalog lacks here. It now fails (`CommitAnswersTest`). The list of states remains a judgement by kind of error.
Then some 3,000 random statements with savepoints, of rows, `COPY` and definitions, answered as on PostgreSQL, and six clients with savepoints kept their rows, their order and distinct serial numbers beside three kills of workers. That found no lost row, but [retries](retry-passes-over-what-was-undone.md) and [modes](savepoint-changes-the-modes.md) that were wrong.
