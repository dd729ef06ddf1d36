# Beside a primary key, a grouping set kept the keys that it lacks

**Shown by** No case; found beside PostgreSQL, and by whom is not recorded. In `SELECT id, k FROM keyed GROUP BY id, ROLLUP (k)`, with `id` the primary key, `k` was never NULL and `grouping(k)` always 0.

**Cause** `FunctionalDependency` adds the columns that a key determines to `GROUP BY`. It also added those that were keys of some sets, which made them keys of all.

**Fix** It leaves those alone, also under a cast that changes nothing. It now sees a primary key in brackets, or in each of the sets, where it gave 42803.
The author found by trying that the table's whole row would then lose such a column, which it keeps in PostgreSQL. That is refused (0A000).

**Test** The statements on `keyed` in the transcript `grouping`, and in `TranscriptsTest.refusesWhatItMightAnswerOtherwise`.

**Cost** That refusal. Time was not measured.

**Attacked.** An independent test of the fixes found `rollup-by-a-cast-that-drops-a-modifier`: `ROLLUP (n::numeric)` of a `numeric(6,2)` was not NULL in the total, since `AggregateTranslator` took that cast for idle. It now compares the modifiers.
The column of an idle cast got 42803, and now joins that cast's sets. `ROLLUP (s COLLATE "C")` beside a primary key rolled up `s` too, and is refused. The tests are in the same two places.

**Attacked** by an independent test, at 9db9cf50. Plain keys and expressions held in about 45 written and several hundred random groupings, but a key that is a cast dropping a modifier, or has COLLATE, is rolled up wrongly, and ROLLUP (k::int) with k selected gets 42803 (`rollup-by-a-cast-that-drops-a-modifier`; see above).

**Attacked** by an independent test, at 49aeada9. Of 509 random grouping sets with casts and COLLATE that PostgreSQL answers, 12 were answered otherwise and 10 got a false 42803; the wrong ones spell one key in two ways (`grouping-keys-that-are-spelt-twice`).
