# Testing history, border lookups and the new fast paths from outside

## The problem

Rollups, postings, stored join indexes, rims and local counts of ids start only when a query is repeated on enough rows. Most tests force them on small tables.
History, row locks, functions in SQL and the new file formats were new too. This entry records a check of all of them through SQL, on real processes.

## What was tried

The main check used Atlas at scale 0.001 (4 million sightings), on 6 and then 9 workers that shared four cores. The model kept every version of every row in DuckDB, and Shapely found the intersecting pairs.
Each of 22 query shapes ran 30 times or more in a row with changing filters, and with writes in between. The writes were inserts, updates and deletes, moved giants, duplicated and NULL ids, `ADD COLUMN` and `restore_table`.
The cluster was restarted three times, each time with half of its index files damaged (693 in all: a flipped bit, a cut, a bad header, or another file's bytes). One worker was killed.

| check | compared with | count | result |
|---|---|--:|---|
| queries of the present, among 555 writes | the model | 3,837 | no wrong answer |
| the same under `as_of` | the model | 2,529 | no wrong answer |
| the same under two policies | the model | 1,782 | no wrong answer |
| the same with uncommitted changes | the model | 120 | no wrong answer |
| random changes of rows and definitions, read later under `as_of` | what each version gave when it was new | 2,265 tables | all equal; 9 commits failed, see below |
| `restore_table` among those changes | the same | 155 | no difference |
| named snapshots, restored from a backup into another cluster | the same | 11 | all equal |
| short decimals, top-N, small hulls and lines | PostGIS | about 170 queries | equal, but for a NaN and two with empty points, which are refused |
| windows by `&&` and distance, also at the pole and the antimeridian | the same predicate as an aggregate's filter | 130 | all equal |
| `ADD COLUMN` rolled back and repeated with other values, on warm caches | the first answer | 105 | all equal |
| 34 new columns beside a feed | the acknowledged writes | 1,386 | none lost; 120 other writes failed with 40001 |
| races of two transactions | PostgreSQL | 168 | 15 differ, see below |
| transfers by 8 clients among 6 rows, with deadlocks | the acknowledged commits | 115 | right totals; 22 others failed with 40001 |
| functions in SQL | PostgreSQL | 109 statements | 4 kinds of wrong answer |
| CSV files of 40,000 rows with odd values far in | the serial reader | 6 | the same rows, or the same bad line |
| damaged Shapefiles | | 10 | 7 refused, 3 loaded |

Six of the model's queries got no answer, because they used a connection that a restart had closed. The growth from 6 to 9 workers ran beside the random changes of definitions, and not beside the model.

## What was found and mended

| finding | cause | cure |
|---|---|---|
| `DELETE ... WHERE id IN (SELECT * FROM f())` deleted every row once the table of `f` had lost its column `id` | The inlined body's name bound to the caller's column. | The body is checked by itself before each inlining. That plans it once more; the cost was not measured. |
| `FROM f() WITH ORDINALITY WHERE ...` ignored the `WHERE` | The rewritten query was parsed only as far as `WITH`. | Ordinality is computed, and leftover tokens are an error. |
| `f(t.id)` with the body `sum($1)` gave one row | SQL gives such an aggregate to the outer query. | It is refused. |
| a strict function ran on a NULL of a table named `pg_body` | The inliner uses that alias. | Such an argument is bound first. |
| a join of 200 small invalid polygons with 30,000 points took 129 s of CPU | Stray holes were cut out again for each pair. | `PreparedPair` keeps such polygons. The join takes 1.5 s, or 6.7 s on cold JVMs. |
| `INSERT`, `ADD COLUMN`, `INSERT` in one transaction failed with 08007 | One collector of statistics got rows of two widths. | The rows are sketched apart. |
| `as_of` showed a nest that is hidden today | A matched column was retyped, a blurring function was replaced, or a plain view did the hiding. | See [today's rights](../docs/history.md#todays-rights). |
| a loader read all of a table after an administrator restored it | The loader had dropped it, and made a table of the same name. | A table of another owner is not overwritten. |
| a GeoPackage's fingerprint ignored its `-wal` file | | The log is hashed too. |
| a `.dbf` with a run of zeros loaded as NULLs | | A row of zero bytes is refused. |

Four of these are in `QueryInliner`, which rewrites tokens and knows no scopes. Planning a body by itself and joining the plans would end that kind of fault.

## What stays

- A row that is hidden by an update and then deleted can be read in the versions before the update. So can a row without a key whose update changed a second column. It was [mended later](bugs/hidden-row-loses-its-identity.md).
- Of the 15 races, 14 insert one key twice. `MERGE` restarts and succeeds where PostgreSQL fails, or the failure is reported at another statement. In the last, `ON CONFLICT DO NOTHING` does not wait for an uncommitted `DELETE`. Each outcome is that of some serial order.
- `GROUP BY f(k)` fails with 42803 if the body of `f` is a query.
- A `.shx` entry that points at another record, and a shape whose type has become 0, load without a word. The format has no checksum. Both were later refused, by comparing the numbers, lengths and types that it states twice.
- For rings that cross themselves or overlap, `ST_Intersects` with points differs from PostGIS's in 59 of 200 random polygons. The manual gives our rule. On a sample, joins and the scalar function agreed.

## Wrong guesses

The new caches were the first suspects, and gave no wrong answer. Every wrong answer came from functions in SQL, which a hundred statements beside PostgreSQL were enough to show.
A count of distinct ids once seemed to change when its plan did. The model's writes had changed the table meanwhile; on one snapshot, 35 runs under both plans agreed.
