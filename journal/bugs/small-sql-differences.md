# Small differences from PostgreSQL's SQL

**Found by** the outside suites, and an independent test of clients.

**How it showed.** Each row was a difference of its own.

| difference | fix |
|---|---|
| `random() < a.share` in a join sampled pairs, and PostgreSQL samples the rows of `a`. | `VolatileTerms` moves such a term of an `ON` or `WHERE` to its side. |
| Columns were numbered again after `DROP COLUMN`. | The catalogs show the columns' ids, with a dropped row for each gap, which `pg_dump` demands. Beyond 1,600 ids they show positions. |
| A `name[]` was a `text[]`. | It is a type of its own. |
| A recursion that read itself twice missed pairs of rows from different steps. | It is refused with 42P19. |
| A set as an argument of `EXECUTE` gave its first row, or XX000. | It is refused. |
| `ADD UNIQUE (b), ADD b int`, `mod(n, $1)` and `CHECK (t.a > 0)` failed. | They work. |

**Cause.** Each was a shortcut that the manual or the journal admitted, or a form that nobody had tried.

**Fix.** The table gives them. The volatile terms are moved before decorrelation. In the optimiser, an enclosing query's values look like a side of a join, and a subquery would have drawn once for all its rows.
The file loader read `pg_attribute` without `attisdropped`, and had to learn it.

**Test.** `SmallDifferencesTest` and `ReflectionTest.testColumnsKeepTheirNumbersAfterADrop`. The case of each row failed without its fix.

**Cost.** A sampled side of a join counts as computed, so it is not searched where it lies. A stored view with such a recursion now fails.

**No bugs.** `COPY` into a materialised view was already refused, and now has a test. `ADD d int DEFAULT 1, ALTER d DROP DEFAULT` fails with 42703 in PostgreSQL too.

**Left.** A `random()` inside a function in SQL is still drawn for each pair. PostgreSQL's suite, less three scripts, was run again at d1e5b2ee: 35 of 39,607 statements differed silently, none of them in `rowsecurity`.
Those that only Geoquilt answers were read one by one. Most are unchecked options of tuning, indexes and comments. The others have one clear meaning, or are malformed input that is tolerated, and refusing them would break programs for no gain.

**Then** an independent test of the fix found two new bugs. A backup with a function of `name[]` could not be restored, since its stored signature says `text[]`; functions now keep taking the one for the other.
And new columns came before changes of type, which PostgreSQL makes first. `QueryFunctionsTest.testArrayOfNamesKeepsItsStoredSignature` and `SmallDifferencesTest.testAlterTableChangesTypesBeforeItAddsColumns` failed without these mends.

**Taken back.** For a while the parser also refused a second window of one name, a window that overrides its model, and a second order of a percentile. An independent test of backups showed that a stored view
with such a text then stopped every backup, and a stored function its restore (`refused-view-stops-backup-and-restore`). That is worse than letting the later clause count.
Backups parse stored SQL, so the parser must never refuse what it once accepted. `testLaterOfTwoClausesCounts` guards these forms, and failed while they were refused.
