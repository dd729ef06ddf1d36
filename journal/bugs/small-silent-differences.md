# Small silent differences from PostgreSQL

**Shown by** No case; each was seen beside PostgreSQL, as `small-silent-differences`.

| what was seen | **Cause** | **Fix** |
|---|---|---|
| `clock_timestamp()` stood still | a plan's parts may run twice, and must give the same rows | it is volatile, as `random()` is, and never before the statement's time. Where that is refused, `StatementClock` reads it once |
| `upper('é'::name)` was `É` | values carry no collation | `NameCollation` follows a `name` within an expression. [The rest](letters-of-a-name.md) was mended later |
| `indkey[indnatts - 1]` was one place off, and `indkey` printed as `{1}` | it was a `smallint[]` | it is an `int2vector`, and `ZeroBasedArrays` shifts its positions |
| a serial column had `attidentity = 'd'`, and an identity a default | the catalog kept both alike | an identity `BY DEFAULT` has a rule that binds no row |
| `$1::date` in a `WITH` query that nothing reads did not make `$1` a date | that query was never typed | it is, while types are inferred |

**Found by** a developer or a checker while the bugs of 2ac506ec were mended; who it was is recorded only as far as this file says.

**Test** `SmallAnswersTest`, and `MessageOrderTest.aUseInAWithQueryThatNothingReadsGivesAType`.

**Cost** A condition with `clock_timestamp()` is not pushed down, and rows that depend on it are gathered or broadcast, where they could be shuffled. Not measured. The catalog's `Rule` has a new kind, which only a table with
such an identity uses. One that an earlier build made, or backed up, counts as serial. `system.definitions` writes a serial column as before, and an identity with `(NO CYCLE)`. The `load` of an earlier release no longer knows a serial column.

**Attacked** by an independent test, at 9db9cf50. About 80 statements with clock_timestamp() in joins, views, defaults, checks and writes gave no wrong answer (two with set_config are now refused), and identities and serials survived a load, a restore and a kill; indkey counts from 1 again after || or as a subquery's column that was cast to int2[], and in binary ([what became of it](keyed-groups-are-not-rolled-up.md)).
