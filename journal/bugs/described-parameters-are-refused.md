# Described parameters were refused

**Found by** an independent test of clients.

**How it showed.** asyncpg got 0A000 for `current_setting($1)` and `has_table_privilege('t', $1)`, and 42846 for a percentile of `$1::float8[]`. `current_schemas($1)`, `LIKE ANY ($1)` and `> ALL ($1)` failed likewise.

**Cause.** These calls are planned from their arguments' values, and a description has only placeholders. A percentile took an array only if the parser saw the word `ARRAY`.

**Fix.** `Placeholders.ofCall` stands for such a call and types its parameters. `ValueCounts` takes an array of fractions.

**Test.** All nine cases of `PreparedValuesTest.testStatementIsDescribedWithoutItsValues` failed without the fix.

**Cost.** A percentile of an array that is not written with `ARRAY` is not narrowed by histograms, so it holds each group's distinct values.
