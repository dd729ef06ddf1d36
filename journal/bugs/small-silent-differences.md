# Small silent differences from PostgreSQL (open)

**Shown by** No case; each was seen beside PostgreSQL or in the code. No fix has been tried.

| what | cause | instead |
|---|---|---|
| `clock_timestamp()` is one time for a whole statement | a plan's parts may run twice, and must give the same rows | time separate statements |
| `upper('é'::name)` is `É` | values carry no collation, and a `name` has "C" in PostgreSQL | `translate`, to change only ASCII |
| `indkey[indnatts - 1]` is one place off | arrays have no lower bound, and only a plain number is shifted | `unnest` or `generate_subscripts` |
| a serial column has `attidentity = 'd'` | the catalog keeps it as an identity `BY DEFAULT` | `pg_get_serial_sequence` finds both |
| `$1::date` in a `WITH` query that nothing reads does not make `$1` a date | that query is never typed | declare the parameter's type |

**Test** `SmallAnswersTest.holdsInPostgresql` and `MessageOrderTest.aUseInAWithQueryThatNothingReadsGivesAType`, both expected to fail.
