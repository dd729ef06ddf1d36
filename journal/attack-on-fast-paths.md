# An attack on the fast paths

Somebody who had written none of [the fast paths](worker-roofline.md) read them, and compared real clusters of one and of four workers with cab2c210, text for text.

## What was tried

The data were 240,000 or 290,000 points, 12,000 more points, 3,500 overlapping polygons with five large ones of 3,000 or 12,000 vertices, and a grid of 6,400 cells on whose edges
8% of the points lay. The 24 columns had NULLs, NaN, both zeros, the extreme integers, equal values that print differently, and a second geometry.

Random queries had nested filters, windows, up to three inner, outer, semi or anti joins, distances, computed sides, lateral subqueries, and up to five aggregates with `DISTINCT` and `FILTER`.
Five or six sessions in three time zones ran them at once, and repeated them so that indexes, totals and ordered copies were built. Between rounds, rows were deleted, updated
and loaded under open snapshots, columns were dropped, added and retyped, and a worker was drained or killed. One session read its own uncommitted changes.

About 23,600 comparisons of 5,900 queries found no wrong answer. Of those, 9,700 were of builds with the vectorised filters.

One query exceeded its time limit, which was [mended later](bugs/repeated-giant-in-a-semi-join.md). An `EXISTS` under an `OR` made it group by pairs of rows, and a later semi-join then probed with `any_value(z.geom)`.
Once a load had added a polygon of 3,042 vertices that passed the filter, it took 3 s on one worker of either release, and over 30 s on four workers with 400 MiB each. One stack sample showed a
worker in `Fragmenter.cut`, so the same computed shape is probably cut again for each row that carries it. The plan has no pre-aggregation. Whether four workers of cab2c210 are as slow was not tried.

Eleven sums, averages, deviations and correlations of floats from 10⁻⁹ to 10³⁰ were repeated up to 30 times over 300,000 points. Each gave one text, which was cab2c210's.

## What broke

Reading the code found both faults. Random queries found neither, since neither changes an answer.

| fault | sample | cab2c210 | broken | mended |
|---|---|--:|--:|--:|
| The trie of signatures was not checked for room while a later join dropped every point. | 400,000 points under 110 circles each, then an anti-join; 512 MiB | 4.4 s | out of memory | 5.6 s cold, then 2.0 s |
| A condition was tabulated for numbers that no row has, or that a guard excludes. | `n < 10 AND round(1/3::numeric, n) > .333`, with `n` in 0 to 9 or 30,000 | 39 ms | 7.5 s | 64 ms |

The times are single runs on an overloaded machine. The first fault has no regression test: it needs a plan in which the deep join comes before the one that drops the points,
which the optimizer chose only when its estimates were wrong, and no counter shows the trie's size.

## What was not tried

Columns of type geography, shapes of a million vertices, more than four workers, and a segment of more than two chunks of ordered copies.
The reference was the last release and not PostGIS, so a fault that both releases share would not show.
