# Grouping keys that are spelt in two ways (open)

**Shown by** `grouping-keys-that-are-spelt-twice`, found by the tester of the fixes. With `n` a `numeric(6,2)` and `vc` a `varchar(5)`:
- one key here and two in PostgreSQL: `coalesce(n, n)` and its cast to `numeric`; `s` and `s COLLATE "C"`; beside a primary key, `s COLLATE "default"` and `s`;
- two here and one there: `vc::varchar` and `vc::varchar(5)::varchar`; over a `UNION ALL`, `vc` and `vc::varchar(5)`; `percentile_cont(p)` and `ROLLUP (p::float8)`.

**Cause** By reading: PostgreSQL compares keys after it has left out idle casts. Here keys are matched before they have types, `AggregateTranslator` knows the modifiers only of a column or a cast, and the parser drops `COLLATE "C"`.

**Tried** [Two mends](keyed-groups-are-not-rolled-up.md) cover the casts of plain columns. Not yet tried: to refuse any other two keys that come to one expression.

**Test** `TranscriptsTest.anotherSpellingOfAKeyIsNullInTheTotal`, which is expected to fail.
