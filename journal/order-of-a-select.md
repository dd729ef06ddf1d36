# A plain `SELECT` is sorted if its order would tell more than its columns

**Problem.** A scan gives rows along the map's curve. Files and saved results were [sorted into the order of loading](exports-by-ranges.md), and a plain `SELECT` was not.

## Who could learn what

A role from which a place is hidden never saw that order, since its rows pass a [sorted barrier](rights.md#the-barrier). It showed to those who got rows from a role that may see the places.
A warden who ran `SELECT species, ST_SnapToGrid(geom, 0.5) FROM nests` in psql, or read the blurring view, handed on a list in which neighbours stand together. Each row's rank within its cell narrows its place, and rows with public exact places narrow it further.
The same held for a result without any place, for ties under `ORDER BY`, for groups, and for `DELETE ... RETURNING`. PostgreSQL gives those in the order of the heap, of a hash or of the keys.
It gives rows by place wherever it scans a spatial index, which is how it runs the inner side of a spatial join.

## Options

| option | verdict |
|---|---|
| Sort every result | Not built. `SELECT * FROM sightings` in a map or a table browser would wait for a sort that hides nothing, since each row shows its place |
| Sort only small results | Not built. The leak would stay for large tables, and the threshold would count hidden rows |
| Sort only tables with a policy | Not built. The recipient may have no role at all |
| Sort by the values shown | Not built. Texts and shapes are dear keys, and such a sort has no [runs](exports-in-runs.md) |
| Plan as `COPY TO` does | Not built. A `LIMIT` would scan its whole table, and groups by a shape would aggregate row ids |
| **Sort by the logical order, where the columns hide a place** | Chosen |

`PlaceExposure` follows each table's place through the logical plan. A result is left alone if it shows them all, also as WKT, WKB, GeoJSON, two coordinates or in another system, or if it is sorted by all the keys of its groups.
A function that it does not know counts as blurring, so a gap costs a sort and leaks nothing. Otherwise the query is translated again with its order. A `LIMIT` still takes the rows that come first, and only those are sorted.
Large results go in runs, and their shards are ranges of ids.

## Measured

Two workers had Atlas at scale 0.00025, on a machine with a load of over 300. The old build ran first and the new one after it, three times each, so only the large differences mean anything.

| | before | after |
|---|--:|--:|
| `SELECT id, species` of a million rows by psql, s | 0.88 to 1.01 | 0.81 to 0.96 |
| the CPU of all nodes for that, s | 0.38 to 0.42 | 1.08 to 1.28 |
| its first row through a cursor, ms | 15 to 28 | 194 to 250 |
| the same with `LIMIT 10`, ms of CPU | 9.7 to 13.2 | 10.3 to 11.9 |
| one row by its id, ms of CPU | 5.7 to 9.3 | 9.6 to 12.7 |

Of Atlas's ten queries and 600 of `variety`, 564 kept their plans. The other 46, among them `burned_reserves`, only gained keys that break ties in their last sort. That was before two coordinates counted as a place, which spares the listings among them.

A cursor over a cross join of ids had its first rows at once. Now it waits for a run: 0.8 s for a million rows with 15,000, and 12 s for three tables of 5,000, since a run has at least one row of the first table. Each is one run.

## What is left

The manual states these, and `geoquilt.keep_row_order` closes them.

- **Rows with their exact places** come by place. A table that a client loads from them is like one from a file sorted by place, or one that PostgreSQL has clustered: a view that blurs it later shows that order.
- **The ungrouped pairs of a spatial join** come by place unless a column blurs one, as they do from PostGIS's index. They are the main large result, and sorted, a join that multiplies its rows gave its first after 5.6 s.
- **A `LIMIT` without `ORDER BY`** takes neighbours, where PostgreSQL takes the first of the heap. That tells of each row on which side of one cut it lies.
- **The rows of one step of a recursion** come by place.
