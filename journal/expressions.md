# Expressions: our own types, interpreted a batch at a time

**Problem.** Answers must equal PostgreSQL's to the last digit, and a query has about 30 ms of CPU,
spread over many tasks that each set up their own expressions. Calcite's types are not PostgreSQL's
(`1.5::int` folds to 1), and the survey of libraries found that its generated code costs about 45 ms
a query to compile.

**Chosen.** PostgreSQL's rules of overloading and casting, written from its manual, and a tree of
loops with no generated code. Generating code was ruled out on the figure above, and not built.
Comparisons and arithmetic on longs and doubles have loops of their own; everything else is a
one-line function of boxed values.

All figures are thread CPU time, on a shared machine with three times more work than cores, so only
their ratios mean much.

| work | cost |
|---|---|
| compile `x BETWEEN a AND b` | 1.1 µs |
| `a - b > 30`, primitive loops | 5.7 ns a row |
| `abs(a - b) > 30`, with one boxed function | 31 ns a row |
| `text IN (...)`, on flat strings | 18 ns a row |
| the same, once per dictionary entry | 3.0 ns a row |

A dictionary entry is evaluated when a row first uses it, not when the dictionary arrives. So an
unused entry cannot raise an error, and no function has to be classed as safe.

**Dates and codes are dictionaries too.** `extract(month FROM seen_on)` cost 130 ns a row, though ten years have only 3,650
days. Numbers that lie within 32,768 of each other are now presented as a dictionary (`NumberWindow`), so any expression of one such
column is evaluated once a value. Over 10 million points, a join filtered by month went from 1,327 ms of CPU to 138, and one grouped by
`date_trunc` from 1,175 to 386. A short `IN` list gained little (133 to 111). Reading `ST_X` from the stored coordinates, with an
unboxed `floor`, took a grid of counts from 2,480 ms to 642.

**The range test**, alone in a scratch benchmark, in ns a row:

| loop | 1% pass | 37% pass |
|---|---|---|
| `if (low <= x && x <= high)` | 3.6 | 8.0 |
| `found += unsigned comparison ? 1 : 0` | 1.9 | 4.4 |
| the borrow bit, by arithmetic | 2.1 | 2.3 |
| the same, reusing the array of positions | 1.1 | 1.5 |

The conditional is slower when it is unpredictable, presumably because the compiler makes it a
branch. I had not expected allocating the positions to be a third to a half of the cost.

**Our own readers of WKT and WKB.** JTS's take strings, not a range of bytes, and know no `SRID=`.
A point in text costs 206 ns with ours and 937 with JTS's; in hexadecimal, 110 and 319.

**RE2/J for patterns.** Java's engine can backtrack for ever on a client's pattern, and takes the
first alternative where PostgreSQL takes the longest. The price is no back references.

## What comparing with PostGIS found

The stock JTS function is often not PostGIS's:

| function | with JTS or Proj4J as they come | now |
|---|---|---|
| `ST_SimplifyPreserveTopology` | drops a ring's first vertex: 40 of 177 countries differ, by up to 47% in area | rings go in as closed lines: 1 differs, by 0.003% |
| `ST_OrientedEnvelope` | least area, where GEOS 3.11 takes least width: up to 16% | least width |
| `ST_Normalize` | orders parts the other way | GEOS's order |
| `ST_Buffer` | for 3 of 313 borders, at some distances, the buffer does not even cover the line; one lacks 2.6% of its area | checked, and rebuilt edge by edge |
| `ST_Transform` to NAD27 | 35 m off, without a word | refused |

`ST_Simplify` and `ST_MakeValid` are written here, since JTS documents other rules for them; JTS's
were not compared. Buffers of real outlines still differ, by up to 0.05% in area; and by 1.3% for
one of 128 coasts, where it is PostGIS's own buffer that does not cover the line.

A wrong guess: I blamed one geography buffer that was 25% off on the choice of projection, and
rewrote that choice to follow PostGIS's. The figure did not move. The same border is one whose buffer JTS gets wrong.
