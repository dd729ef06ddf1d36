# A driver reported a commit that stored nothing

**Shown by** `rollback-to-savepoint-loses-the-commit`: psycopg left the outer block normally, and its row was absent.

**Cause.** `ROLLBACK TO` is refused, so the block stays failed. Its `COMMIT` answered with the tag `ROLLBACK`, as PostgreSQL's does, and drivers take that for success.
The same followed any error that PostgreSQL would not have made, if the client went on.

**Fix.** `BlockFailure`: that `COMMIT` fails with 40000, unless the block never tried to write, or all its errors are of kinds that PostgreSQL makes alike.
Savepoints themselves are still lacking.

**Test.** `CommitAnswersTest`, `RandomTransactionsTest`.

**Cost.** After a mistyped function or keyword, which cannot be told from a lacking one, `COMMIT` fails where PostgreSQL's is quiet.

**Attacked.** `COMMIT` was still quiet after 42703 for `ctid`, `xmin` or a column that a catalog lacks here. It now fails (`CommitAnswersTest`). The list of states remains a judgement by kind of error.
