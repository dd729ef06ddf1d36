# Storing invalid polygons

**The problem.** One bow-tie failed a whole load. `ogr2ogr -overwrite` then left the table empty, and the results of `ST_SnapToGrid` or `ST_Collect` could not be saved.
They were refused because every fast path takes a shape to be the parity of its rings, and nobody knew which paths would stay right.

## Options

| option | verdict |
|---|---|
| Repair on the way in | It changes the user's data, which PostGIS does not do |
| Leave every invalid polygon to SQL's functions | It is right, but the usual defect of a real giant is one ring that touches itself, and that giant would lose its fragments. The last row of the table below shows the cost |
| Keep the fast paths wherever parity is what the functions mean too, and leave only the rest to them | Chosen |

`EdgeChains.suit` draws the line, for stored and computed shapes alike. A shape is on the slow side if it is invalid and its parts or rings meet each other, a hole leaves its shell, or a ring is a single point.
Such a shape is stored whole, as a collection is, with a spare bit set in its EWKB. The bit travels through merges and repairs without a new field.

Three things had to change for the others:

- `AreaRelation`, which [`Crossings`](crossings.md) has since replaced, took any crossing of edges for proof that a shape enters an area. That is false at a bow-tie's knot and along a spike, so a crossing now counts only where no third edge passes.
- The exact arrangement called a spike that runs into its polygon interior, while the point search and PostGIS call it boundary. It is now boundary.
- A tombstone computes its row's place again from the shape. Geographies with overlapping parts were always stored in fragments, so the sorter of tombstones must know the column's type.

## Cost

One polygon of 50,000 vertices was joined with 500,000 random points by `ST_Intersects`. Three workers shared four cores of a busy machine. The figures are the servers' CPU seconds: Geoquilt's second and third runs, and one run of PostGIS 3.3 without an index.

| the polygon | Geoquilt | PostGIS |
|---|---|---|
| valid | 0.33, 0.18 | 1.28 |
| with a bow-tie beside it | 0.23, 0.14 | 1.32 |
| with a part that overlaps it, at first | over 45, stopped | 1.43 |
| the same, decoded once | 1.86, 1.44 | 1.36 |

The wrong guess was that the path of collections was good enough. It decoded the shape anew for each batch, and the functions, which know a shape by its identity, indexed it again each time.
A large shape that is stored whole is now kept as a giant is. That also helps large collections.

A load checks validity once, as before, for the notice. A polygon with holes or several parts is also tested for rings that meet, which was not timed.

**Tests.** `InvalidPolygonsTest` compares joins in six forms, nearest rows and overlays with nested loops over the same shapes as computed values.
