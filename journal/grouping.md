# Grouping by codes and runs, with exact sums

All figures are from one shared 32-core machine under other load (load average 13 to 160), so only
large differences mean anything. `./geoquilt bench grouping` repeats the first table.

## The problem

Nine of Atlas's ten queries end in a grouping, of up to millions of rows. With about 30 ms of CPU
for a whole query, the 20 to 50 ns a row of a hash map of boxed keys would use all of it. The keys
mostly arrive as dictionary ids into a join's partner batch, and in runs, because neighbouring
points share their polygon.

## What was tried

Nanoseconds per row, best of 15 passes over two million rows that stay in the cache.

| keys: aggregates | boxed map, counting only | codes (`4aff0f6`) | codes and runs (`6e9d62f`) | a later run of the final code |
|---|---|---|---|---|
| none: count, sum | 31 | 3.8 | 1.4 | 1.0 |
| text, runs of 20: count, sum | 24 | 5.7 | 2.5 | 2.9 |
| integer, no runs: count, min | 32 | 3.4 | 3.2 | 4.5 |
| id and text: count | 46 | 7.0 | 1.6 | 2.2 |
| id and text: count, count(DISTINCT) | 35 | 10.5 | 6.6 | 6.5 |
| text: sum of doubles | 25 | 4.6 | 5.7 | 5.0 |

**Codes.** Each key column's values are numbered densely. A dictionary entry is looked up once, and
only if a row uses it; small integers index an array; two codes are paired through a grid while that
is small. The number of the pair is the group.

**Runs.** Codes alone missed the aim of 2 to 4 ns. I had guessed that runs would help by themselves,
by keeping one counter in the cache. But the row with no key at all cost 3.8 ns, which points the
other way: every addition waits for the store before it. So runs are now found first, with
`Arrays.mismatch` of the ids against themselves; a key is coded once a run, and a count is one
addition. The search gives up when runs average under 8 rows. That constant is reasoned, not tuned.

`count(DISTINCT)` and sums of doubles **still miss the aim**, at 5 to 7 ns.

Under the Atlas mix at scale 0.0025 (2 workers, 8 analysts, 33.7 ms of workers' CPU a query), all
relational operators together were 12% of a worker's 4,634 samples and 14% of the gateway's 1,614.
No method of theirs had more than 1.0% on the worker, so I stopped there. An earlier profile had shown
one waste, a dictionary flattened twice (0.7%), which is gone. What remains at the gateway is mostly
the merging of distinct values, about 5% of its samples.

## Sums that do not depend on order

Moving a tile must not change an answer, so a sum of doubles is kept exactly and rounded once. These
were weighed by reasoning, and only the last was built:

- Compensated summation is more accurate, but still depends on order.
- A fixed accumulator over the whole exponent range is exact, but is over 500 bytes a group.
- Two doubles with error-free addition, and a `BigDecimal` for whatever they cannot hold. It is exact
  at 25 bytes a group, and slow only if one group's values span more than about 100 bits.

The results may differ from PostgreSQL's in the last digits, since it rounds at each step. Variances
and regressions use the same sums, with products split exactly by `fma`, unless they underflow.

Where order shows and the query gave none (`string_agg`, `array_agg`, `ST_Collect`), merged rows are
sorted by value, for the same reason. That scrambled lines, and [was replaced](row-order.md).
