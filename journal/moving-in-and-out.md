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
