# PostgreSQL's suite before release 0.4

The `parallel_schedule` of PostgreSQL 15.20 ran on three workers, with a build from just before c0cb6e9e. [The earlier runs](conformance-runs.md) explain the classes.

| statements | equal | refused | rejected by both | answered | undetermined | other heading | internal error | silently different |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 42,984 | 15,833 | 8,332 | 17,597 | 194 | 801 | 14 | 175 | 38 |

All the internal errors were [one bug](bugs/index-after-a-dropped-column-breaks-the-catalogs.md). It is mended, but the suite was not run again, so those statements have not been compared.

| different | where | why |
|--:|---|---|
| 10 | `window` (8), `groupingsets`, `tsrf` | SQL leaves the order of ties open. |
| 4 | `inherit` (2), `rowtypes`, `cluster` | A `LIMIT` or `lag` has no order, and `CLUSTER` moves no rows here. |
| 10 | `tid` (2), `tuplesort` (8) | `ctid` is a row's id here, and not its place. |
| 8 | `constraints` (2), `copy2` (2), `returning` (2), `identity`, `sequence` | A stored value moves its sequence past it. |
| 3 | `sequence` | By reading, calls before them met the internal error, and so moved only PostgreSQL's sequence. |
| 2 | `prepare`, `sequence` | There is no database `postgres`, and `log_cnt` means nothing here. |
| 1 | `regproc` | `to_regtype` ignored a missing schema, which [has been mended](bugs/to-regtype-ignores-the-schema.md). |
