# Moving in from PostGIS, and out again

**The problem.** Of seventeen scenes with common tools, twelve failed. `pg_dump` stopped at its seventh statement, asyncpg could not log in, and binary `COPY` was refused.
Reading through `postgres_fdw` and loading a simple dump already worked.

## pg_dump

The statements of releases 15 and 18 were logged against PostGIS: about 80 each. They needed 25 more empty catalogs, the hidden column `tableoid`, the true OIDs of some catalogs,
`PREPARE`, `EXECUTE` and the weakest `LOCK`. The guess was that the planner would refuse several of their correlated subqueries. It refused none.

A dump is restored with an empty search path, and Geoquilt keeps views and rules as the text that was typed. There were three ways to make `st_area(geom)` restore:

| option | verdict |
|---|---|
| Answer `current_schemas` with `public`, from which `pg_dump` takes the path that it writes | It is one line, but a false answer, and it removes a protection of every restore. Not built |
| Print SQL from the plan, as PostgreSQL does | It needs a printer for every construct, and the plan has lost much of the text. Not built |
| Qualify names in the tokens | Chosen: `PortableText` |

Tokens do not tell whether `&&` compares shapes or arrays. So the text is planned in an environment that notes the operands' types, and again for each operator whose symbol was seen with shapes.
The same device finds the views that group by a primary key: they fail to plan without keys. `pg_depend` then ties them to the key, and `pg_dump` restores them after it.

The first dump lost every table with a geometry on restore, because `format_type` did not name the schema. Replaying the statements had shown no error, so the tests run the real programs.

## Added reference systems

| option | verdict |
|---|---|
| A new kind of catalog object | It needs its own INSERT, UPDATE, DELETE, COPY, stored format and backup. Not built |
| A table of the added rows, united with the built-in ones on reading | A key and `ON CONFLICT` would not see the built-in rows, and a backup would read the union. Not built |
| The first write copies the whole list into an ordinary table | Chosen. It is what PostGIS has, and a cluster that adds nothing pays nothing |

Workers keep no list. The gateway reads the added rows once for each version of the table, and passes them to `ST_Transform` as a constant.

## Clients

asyncpg's query for types has a correlated `WITH RECURSIVE` in a `CASE` branch for domains. Recognising the query's text would break with its next release, and correlated recursion is a large feature.
There are no domains, so the branch is never taken: such a subquery is now refused only for a row that needs its value.

Npgsql, dbt's adapter, DBeaver, Metabase and Grafana were not run. Their questions are written in our own words in `catalog_questions.sql`, and the answers are compared with PostGIS's.

## Times beside PostGIS

The table had a bigint, a text, a date and a point. Three workers and a coordinator ran on four cores of a very busy machine, and so did PostGIS 3.3, by turns.
Each way ran five times. These are the range of the last three in seconds, with the client's start, and their median of the servers' CPU seconds.

| way | rows | Geoquilt | its CPU | PostGIS | its CPU |
|---|--:|--:|--:|--:|--:|
| COPY out, text | 500,000 | 0.52 to 0.64 | 1.18 | 0.41 to 0.58 | 0.42 |
| COPY out, binary | 500,000 | 0.56 to 0.60 | 0.92 | 0.45 to 0.50 | 0.31 |
| COPY in, text | 500,000 | 1.72 to 2.22 | 7.67 | 1.06 to 1.22 | 0.88 |
| COPY in, binary | 500,000 | 1.25 to 1.62 | 2.77 | 0.53 to 0.58 | 0.45 |
| pg_dump | 500,000 | 1.49 to 1.90 | 2.56 | 0.67 to 0.83 | 0.51 |
| restore | 500,000 | 1.02 to 1.15 | 1.61 | 1.01 to 1.05 | 0.96 |
| postgres_fdw | 500,000 | 3.03 to 3.14 | 1.21 | 2.95 to 3.07 | 2.94 |
| COPY out, text | 1,000 | 0.09 to 0.10 | 0.05 | 0.06 to 0.07 | 0.02 |
| COPY out, binary | 1,000 | 0.08 to 0.10 | 0.05 | 0.07 to 0.07 | 0.03 |
| COPY in, text | 1,000 | 0.14 to 0.21 | 0.23 | 0.07 to 0.08 | 0.02 |
| COPY in, binary | 1,000 | 0.15 to 0.21 | 0.20 | 0.07 to 0.08 | 0.02 |
| pg_dump | 1,000 | 0.72 to 0.82 | 1.11 | 0.14 to 0.15 | 0.08 |
| restore | 1,000 | 0.16 to 0.20 | 0.23 | 0.07 to 0.07 | 0.03 |
| postgres_fdw | 1,000 | 0.10 to 0.11 | 0.04 | 0.09 to 0.10 | 0.05 |

PostGIS kept one copy without an index. Geoquilt sorted the rows and kept three, and its CPU includes compiling and moving tiles in a cluster that was a minute old:
the restore is the same text `COPY` a little later, at a fifth of the CPU. For `postgres_fdw`, PostGIS's CPU includes the reading side, and Geoquilt's does not.

The widest gap is the fixed cost of `pg_dump`, about 0.6 s for its 80 queries of the catalogs. It was left alone.

Ten of PostgreSQL's regression scripts that touch these features gave 589 equal answers and one different: `pg_database` lists no database `postgres`.
