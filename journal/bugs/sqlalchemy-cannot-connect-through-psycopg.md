# SQLAlchemy 2 could not connect

**Found by** the tests of 7e613a31.

**How it showed.** Its first connection through psycopg 3 failed, and it could reflect neither columns nor indexes.

**Cause.** `to_regtype` and `pg_collation_is_visible` were missing, `hstore` was refused instead of unknown, and `pg_index.indoption` was NULL.

**Fix.** All four now answer as in PostgreSQL. SQLAlchemy 2.1.4 with psycopg 3.3.3 then created, filled, queried and reflected a table.

**Test.** Three tests of `ReflectionTest` failed without the fix. The suite does not run SQLAlchemy 2 itself.

**Cost.** A column of `hstore` now fails with 42704 and not 0A000.

**Left.** Subscripts of `jsonb`, which SQLAlchemy 2.1 writes, fail with 42883.
