# Chains, walks, sorted results and early errors, tried from outside

Six late changes of release 0.5 were read, and then tried through psql by a tester who wrote none of them. No wrong answer, lost row or leak was found, so nothing was changed.
The build was bcdae11f, on five workers with heaps of 640 MiB. Answers were compared with PostGIS 3, and costs with release 0.4 on two workers. The machine's load was about 300, so only large differences in time mean anything.

| subject | what was tried | result |
|---|---|---|
| [Chains](chains-through-giants.md) and a star's groups | 219 aggregates over three or four tables, with NULLs, duplicates, empty shapes, `DISTINCT`, overflow, division by zero, outer joins, a policy and own writes | Equal, but for a rounding of `corr` near 0. PostGIS timed out on eight, and those with `bit_xor` are refused |
| The same under a feed | 1,384 comparisons of four queries with their twins behind `OFFSET 0`, during 445 writes and the kill of a worker. A few ran under `geoquilt.as_of` | Equal, and none failed |
| [Walks](recursive-walks.md) | 39 recursions, with `NOT IN`, outer and spatial joins, mixed types, own writes, a policy and values of 5 MB | Equal, or the same error. One differed since PostGIS's index finds no empty shape for `ST_Equals` |
| Nearest among equal keys | five searches with ties, NULLs and `OFFSET` | Equal |
| [The sorted `SELECT`](order-of-a-select.md) | 62 forms of query; 21 in three shards; five changes with `RETURNING`; 11 cursors with a small `gather_rows`, beside own writes, savepoints and `DROP`; one cursor across the kill | Each row came once. `FOR UPDATE`, `WITH TIES` and `TABLESAMPLE` are refused |
| Its memory | 100 open cursors, 12 sessions at once, and results of 384 MB with values of up to 10 MB | None failed |
| [Errors under a policy](bugs/errors-told-the-boxes-of-hidden-rows.md) | 29 queries, and 17 scripts that count draws of a sequence or call other volatile functions | No number is drawn twice. One new error is described below |

The first 90 chains never reached `ChainSlots`, since their largest shapes had 600 vertices and a giant needs over 1,024. `EXPLAIN ANALYZE` shows "slots of a chain" when that path runs.
Moves of shards and JDBC's fetch sizes were not tried.

## What costs more than in release 0.4

- **A cursor over a very large result may wait long for its first row.** A run's budget counts rows and not bytes, the select list is computed before the sort, and a role with hidden rows gets no runs.
  Release 0.4 gave the first row of each of these in about a second, and now none came in 15 s: a million buffers as text, 200,000 texts of 57 KB, a `generate_series` of ten million for each row, and a cross join under a policy.
  To compute the list after the sort would shuffle giants whole, and leave a small result's functions to the gateway, so it was not done.
- **A result that outgrows the scratch space fails late.** For 900 MB on a disk of 1.2 GB, release 0.4 gave 53100 after 10 s, since its gateway spools results too. Now the workers [try again](../docs/administration.md#memory), and the same error came after 151 s and eleven retries.
- **Unions, right and full joins, and results with a volatile condition go wholly into the first shard,** since they are now sorted and have no runs.
- **Under a policy, a window that comes from a subquery no longer guards a term that can fail.** `t::int > 100 AND ST_Intersects(geom, (SELECT ...))` now fails on a bad text far outside the window, as PostgreSQL did without an index. A constant window still guards it, and so does `CASE`.

A query that also selects its tables' geometries is not sorted, which avoids the first three.
