# Filters on packed lanes, and ordered copies

[Postings](worker-under-peak.md#postings-in-place-of-ordered-copies) have since replaced the ordered copies.

## The problem

At cab2c210 a segment tested only ranges of longs, at 0.85 ns a row, where memory allows 0.17. That was 69% of `unprotected` and half of `never_burned`.
Every other condition was decoded into new arrays and given to the evaluator, so a join with an `IN` list of four species took 62 ms. Even at the speed
of memory, a filter on one 16-bit column of ten million rows takes 1.7 ms, which is more than a whole query of the mix may cost. So there are two
tasks: test more kinds of condition on the packed data, and do not read most rows at all.

## The design

1. **A condition becomes ranges of stored numbers** (`ConditionTranslator`, `ValueRanges`). Comparisons, `IN`, `NOT`, `OR` and `IS NULL` all do. `NOT` is pushed down to the
   leaves, where NULL is one more leaf, on the column's flags. Doubles are stored as their bits, and a range of doubles is at most three ranges of bits,
   with NaN and -0.0 where PostgreSQL puts them. A segment's bounds often decide a leaf for all its rows.
2. **Any other condition on one narrow column is tabulated**: it is evaluated for each value that the column can have, or for each entry of its dictionary, and so becomes ranges too.
   That happens only after the evaluator has seen as many rows as the table has entries. If any value raises an error, the evaluator keeps the condition, so errors come only from rows that exist.
3. **Leaves give bitmaps** (`LaneMatcher`, `StoredRows`). Words that are already 0 are not read, a few scattered rows are read one by one, and the terms of a conjunction are ordered by what they have dropped.
4. **Ordered copies** (`OrderedRows`, `BlockOrder`). For each block of 4,096 rows there is a permutation by one filtered column, with a fence at every 64th key, and copies of the columns that
   are read with it. The copies are packed as the segment is, so the same matcher tests them. Only the two words at the ends of a range need a test.
5. **They are built by the ski-rental rule** (`Amortized`), for chunks of 64 blocks: after 4 to 11 scans that an order would have helped, so no one query builds them all.
   They are ordinary values of the `DerivedDataCache`, which bounds them. The price of one that has been evicted doubles.

## What each step gains

These are ms of one thread's CPU to select from ten million rows through `BlockRows` and to read one more column at the rows that pass; the median, and in brackets the range.
The modes took turns in one process. The machine had three times as many runnable threads as cores, which slows even CPU time by an unknown factor, so trust the ratios.

| condition | passes | evaluator | lanes | with ordered copies |
|---|--:|--:|--:|--:|
| three years of ten | 30% | 136 (119-140) | 21.8 (20-32) | 9.3 (8.4-13.3) |
| 90 days | 2.5% | 144 (125-144) | 15.2 (14-17) | 3.6 (3.4-7.8) |
| a code, and a year | under 1% | 78 (74-95) | 15.5 (13-26) | 3.6 (2.9-5.9) |
| `IN` of four codes | 1% | 129 (121-133) | 28.9 (28-35) | 6.9 (6.3-8.5) |
| a double above a bound | 14% | 141 (135-142) | 43.4 (40-49) | 7.6 (7.3-8.6) |
| `OR` of two columns | 7% | 311 (291-318) | 24.5 (23-29) | no order serves it |
| `extract(dow ...) =` | 14% | 132 (130-141) | 51.4 (49-61) | no order serves it |

The evaluator's column is not cab2c210: that tested the first three on its lanes too.

| later change | gain by itself |
|---|---|
| The matcher's first steps over a whole buffer, in loops that C2 vectorises | `IN` of four: 28.9 to 14.0. One range: none (15.2 to 13.9, while the unchanged doubles went from 43.4 to 40.4) |
| Looking up all 64 rows of a dense word in a table | `dow`: 51.4 to 29.5 |
| Group prefetching of the slices (`SliceSearch`) | small. Selection was 14% and 20% of `unprotected` in two profiles before, and 13% after; of `never_burned`, 33% and 37%, then 30% |
| Bitmaps alone, in whole joins, before the joins used blocks | `species_list` 74 to 22 ms, `flocks_or_rare` 22 to 11, `models_in_reserves` 63 to 30, `warm_districts` 46 to 34. `unprotected` stayed at 22. One run each, the second under four times the load |
| NULLs dropped in one pass before an accumulator | from 24% of `warm_districts` to 14% |
| Unboxed results of `DictionaryEvaluator`; `TimeBuckets`; small numerics without `BigInteger`; comparisons and sums without extra vectors | not timed by themselves. `DictionaryEvaluator.evaluate`, 12% of `years_by_use`, left its profile |

**Memory and building.** An order takes 2.1 bytes a row, and a copy as much as its column. For ten million rows, the order by a date with copies of the date, a code and a count
takes 80 MB. Four orders with their copies, one of them by a double, took 270 MB. The ten scans that built the date's took 380 ms in all, and those that built the double's 640.
The bound is the cache's quarter of the heap, less what join indexes take. With three shares and many filtered columns not all of it fits. That case has been tested for right answers, but not timed.

## The limit

With ordered copies, three years read 12 MB, which is 1 ms at 11.5 GB/s. We took 9 on the overloaded machine. A narrow range is bound by the fixed work for each
of 2,441 blocks, 1.5 µs there: two searches, two words at the edges, and their cache misses. Only an order over larger units than a block would remove that, and the join index is by block.
On the lanes a range now takes 1.4 ns a row there, of which the copy from the page is a third.

## What lost, and wrong guesses

- **The Vector API** was not built. It prints a warning at every start, its first pass took a second in an earlier trial, and ordered copies remove the scans that it would speed up.
  Plain loops that C2 vectorises gave no gain for one range, which suggests that little is left for it.
- **Huge pages** (`-XX:+UseTransparentHugePages`) gained nothing that stood out from the conditions that use no heap.
- **Copying neighbouring objects in one piece** was expected to halve the cost of reading a `numeric` column. It stayed at 23% of `models_in_reserves`: the time is in cache misses. A `numeric`
  that is stored as a scaled long would mend that, but it changes the stored format.
- **Bit-sliced indexes** lost on paper. They still read 1.5 bytes for each row, where an order reads none for the rows outside its range.
- We guessed that tabulating costs no more than the rows before it did. A reviewer showed `n < 10 AND round(1/3::numeric, n) > .3`, with one row at 30,000, going from 39 ms to 7.5 s.
  So a condition is not tabulated if a number from the column can set the size of a value.
- We guessed that an order would leave almost nothing of a selective filter. It left a chain of four cache misses for each block, which is why there is prefetching.

Aggregates of floats see their terms in another order once an order exists, but their sums are exact, so [the results do not change](attack-on-fast-paths.md).
