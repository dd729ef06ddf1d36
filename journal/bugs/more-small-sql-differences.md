# More small differences from PostgreSQL's SQL

**Found by** independent tests of clients, and a review of [the earlier ones](small-sql-differences.md).

**How it showed.** Each row was a difference of its own.

| difference | fix |
|---|---|
| Two windows of one name, a window that overrides its model, and a percentile with two orders were answered. | `LaterRefusals` refuses them in a client's statement, but not in stored or restored SQL. |
| `random()` was drawn for each pair of a join if it came through a function, a derived table or a term with a subquery. | `VolatileTerms` follows it there. Views and `WITH` queries [came later](sample-of-a-view-draws-for-pairs.md). |
| `pg_restore --clean` failed at `DROP EXTENSION`. | That has no effect, like `CREATE EXTENSION`. With `CASCADE` it is refused. |
| `jsonb` had no subscripts. | They can be read. |
| `\dconfig` failed. | `pg_settings` has two more columns, and `current_setting` takes a computed name. `\dconfig+` still fails. |
| `ST_AsMVT` gave two columns of one name one key. | Each has its own. |

**Cause.** Nobody had tried these forms, or the first fix had left them out.

**Fix.** The table gives them.

**Test.** The case of each row in `SmallDifferencesTest` failed without its fix. `pg_restore` and psql themselves were not run.

**Cost.** None.
