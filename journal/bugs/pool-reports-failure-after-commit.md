# asyncpg's pool reported a committed write as failed

**Shown by** `pool-reports-failure-after-commit`: `pool.execute("INSERT ...")` raised an error, and the row was stored. A caller who tries again doubles it.

**Cause** The pool resets each connection that it takes back, and passes an error of that on. `UNLISTEN` and `pg_advisory_unlock_all()` were refused.

**Fix** No session can listen, hold an advisory lock or change its user, so `UNLISTEN`, that function and `SET SESSION AUTHORIZATION DEFAULT` succeed and do nothing.
`DISCARD TEMP`, which Npgsql sends, drops the session's temporary tables in its transaction, and writes nothing if there are none.

**Test** `PoolResetTest` sends the statements of asyncpg, Npgsql, SQLAlchemy's recipe, PgBouncer and HikariCP. The texts of all but asyncpg's were written from memory, and Npgsql and HikariCP were not run.

**Cost** `pg_advisory_unlock_all()` gives an empty text, since there is no type `void`.
