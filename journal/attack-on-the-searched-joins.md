# An independent attack on the rewrites of joins, on restores and on files

The reader wrote none of the code since f2506047. Each trial came from reading the code behind one promise. About 350 statements ran on Debian's PostGIS, on release 0.4 and on the new code, and their rows, errors and times were compared.
The times are single runs on a machine with a load of 80, so only large ratios count.

## What broke, and how it was mended

| what | release 0.4 | before the mend | the mend |
|---|---|---|---|
| `t LEFT JOIN p ON t.n = 0 OR p.id = 100 / t.n OR ST_Intersects(...)`, and the same in `EXISTS`. The first arm guarded the second in inner joins only. | right | 22012, or 22023 where the arm keeps SRIDs apart | `DisjunctiveJoins` excludes the rows of earlier one-sided arms in semi-joins and anti-joins too, in the place where the OR stood. |
| `t LEFT JOIN p ON t.wkt <> '' AND ST_Intersects(p.g, t.wkt::geometry) IS TRUE`. A term of the preserved side cannot become a filter, so the probe was computed for every row. | right, but it failed without `IS TRUE` | a parse error | `GuardedOperands` puts the guard into the operand. That mends the plain form too, and keys. |
| `a.zone = b.zone AND ST_Distance(a::geography, b::geography) / 1000 < 15`, with an SRID for each zone | right | 22023 | A derived bound is not offered beside keys if the SRIDs may differ. |
| `b.id = h.id + 1 AND ST_Distance(b.g, h.g) * 111 < 800`, on 200,000 rows | 0.45 s | 5.8 s | A derived bound is not offered beside a key without statistics, because a search always wins against that. |
| `FROM a, b, h WHERE (ST_DWithin(a.g, b.g, 3) OR a.k = b.k) AND a.id = h.id AND b.id = h.id + 7`. The expansion ran before the joins were ordered, and pinned a join that no good order has. | 0.10 s | over 8 s | `Detours` tells the rule that other tables connect the two sides. |
| `SELECT id, left(body, 10) ... ORDER BY id LIMIT 5000` over texts of 32 KB, and `ST_Area` of polygons with 1,000 vertices | 0.8 s and 0.4 s | 3.8 s and 2.4 s | `LateProjection` carries at most 4 MiB of a column from each task. A value of unknown size counts as 16 KiB, so such columns wait up to `LIMIT 256`. |
| A chain of two spatial joins from a table with a policy to one whose policy has a subquery | XX000 | XX000, in more queries | `EagerErrors` distributed a part of a finished plan again. A computed side now keeps its exchange. |

Each has a test in `SearchedJoinsTest` that failed first. Afterwards the slow queries took as long as in 0.4, within the noise, and all errors of the table were gone.

Two simpler mends were considered. Refusing to expand an OR with any term that may fail would have covered nearly every OR, since all casts and spatial functions count as failing.
Offering no derived bound beside any key would have left `a.kind = b.kind AND ST_Distance(...) / 1000 < 1` quadratic.

## What held

- **Answers.** Scaled, rounded and cast distances with NaN, infinite, negative and NULL limits and empty shapes; wrappers with session functions; NULL probes with conditions and tie-breaks that read the probe; ranks and offsets in lateral subqueries; subqueries as keys in outer joins. All gave PostGIS's rows, and so did `UPDATE`, `DELETE` and `MERGE` with such joins.
- **Policies.** Twelve queries ran over a plain policy, one with a subquery, and a barrier view. The hidden rows had another SRID, impossible coordinates, zero divisors and bad WKT, and raised no error. A blurred view gave its rows in the order that 0.4 gives.
- **Restores.** Two producers ran through five full restores, with several verdicts. The one with a kept table lost and repeated nothing, and the other was set back and went on. Thirteen restores were killed, seven of them within 0.35 s of their last calls, and tables and numbers always changed together. Inserts that name the sequence of a renamed table neither failed nor waited during `restore --table`.
- **Files.** GeoParquet with M in a column named `element`, 40 files of which one has M, and bad further shapes with `--rejects`.
- **Lock waits and history.** Seven changes with such joins waited for a writer that moved their rows, and gave what 0.4 gives. Two of them, with a subquery in `WHERE`, change more rows than PostGIS does in both releases, namely those that match after the writer's commit. A full join with an OR read a snapshot rightly after deletes and a rebalance.
- **`system.queries`.** A waiting write named its blocker, and then showed as cancelled. A locked row that a policy hides made nobody wait.
- **Huge values.** Texts of 28 MiB, beside deleted ones, came whole from three workers with heaps of 256 MiB, also while one worker was paused. Sorting or joining them gave 53200, as stated.
- **Upserts.** Subqueries in `DO UPDATE` that are nested, ordered, over a `WITH` query or under a policy gave PostGIS's rows, and a volatile one had one value for 70,000 rows. The size of a table with hidden rows was NULL.

## What stays open

- A later load chooses the column of a feature's id anew (`later-load-moves-feature-ids`, which now has a test).
- A spatial search wins against a computed key, so `a.id = b.id + 1 AND ST_DWithin(a.g, b.g, 7)` is quadratic. The plain form was so in 0.4, and `... IS TRUE` has now joined it. The estimator should see through `+ 1`.
- A search for nearest rows ignores a selective equality. With 1,000 probes and 200 of 200,000 rows for each key it takes 4 s, in 0.4 too. With an `OFFSET`, 0.4 used a hash join and took 0.2 s, and now it takes the same 4 s. Choosing by the key's count of values was not built, because a key that follows places, such as a zone or a track, makes the search the quicker plan, and no statistic tells that.
  **Since mended.** An eighth of the probes search first, and if too few of their nearest pass the equality, all turn to a hash join. That takes about 0.7 s on a busy machine.
- A limit of billions makes a search for nearest rows take 4 s on 400 rows, in 0.4 too, and now also with an `OFFSET`.
- `a.zone + b.zone = 0 AND ST_Intersects(a.g, b.g) IS TRUE` now fails on mixed SRIDs, as the plain form did, and as [the manual](../docs/sql.md) says.
- Not tried: the two mended leaks of restores and `REVOKE`, what `waits_for` shows a reader, portals, and cancels through other gateways. Those were only read in part. The moment between a restore's last check and its commit was not hit.
