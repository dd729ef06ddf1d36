# Grouping keys that are spelt in two ways

**Shown by** `grouping-keys-that-are-spelt-twice`, found by an independent test of the fixes. With `n` a `numeric(6,2)` and `vc` a `varchar(5)`:
- one key here and two in PostgreSQL: `coalesce(n, n)` and its cast to `numeric`; `s` and `s COLLATE "C"`; beside a primary key, `s COLLATE "default"` and `s`;
- two here and one there: `vc::varchar` and `vc::varchar(5)::varchar`; over a `UNION ALL`, `vc` and `vc::varchar(5)`; `percentile_cont(p)` and `ROLLUP (p::float8)`.

**Cause** PostgreSQL compares keys after it has left out idle casts. `AggregateTranslator` knew the modifiers only of a column or a cast, and stopped at the first cast that was not idle. The parser drops `COLLATE "C"`.

**Fix** After [two mends](keyed-groups-are-not-rolled-up.md) for plain columns, it now knows the [modifiers of any value](union-forgets-type-modifiers.md), and leaves out idle casts under others too.
Refused with 0A000 are: a key both with and without `COLLATE "C"`; beside a primary key, a rolled-up column both with and without `COLLATE "default"`; and a percentile by the operand of a rolled-up cast.

**Test** In `TranscriptsTest`: `anotherSpellingOfAKeyIsNullInTheTotal`, `anIdleCastMakesNoOtherKey` and four statements of `refusesWhatItMightAnswerOtherwise`.

**Cost** Those refusals. Time was not measured.

**Attacked** by an independent test, at 5926286a. Of 34 groupings beside PostGIS, one is still wrong, as before (`s COLLATE "C"` with `ROLLUP (s COLLATE "POSIX")`), and one right answer is now refused (`percentile_cont(0.5)` with `ROLLUP (0.5::float8)`).

**Second fix** `CollatedKeys` compares which collations each key names, and where, casts apart. It refuses two keys that differ only in that, and an output that differs so from a key, as `s || 'x'` does from `s COLLATE "C" || 'x'`.
A `COLLATE` around a whole key, as in `ROLLUP (s) ORDER BY s COLLATE "C"`, is still answered. Three more statements of `refusesWhatItMightAnswerOtherwise` show it.

**Attacked** by an independent test, at 12a2db0a. About 25 statements with ROLLUP, CUBE or GROUPING SETS and COLLATE "C" in keys, outputs, HAVING, ORDER BY, windows and subqueries were run beside PostgreSQL and 0e6dd529. None had become wrong or refused.
