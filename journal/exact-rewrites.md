# A rewrite of an aggregate keeps every digit

**Problem.** From 4,096 rows on, [large groups](large-groups.md) of shapes were computed in other steps than small ones. The manual allowed the last digits to differ. But `area = (SELECT max(area) ...)` turns a last digit into a missing row,
and for lines the error was 0.8%. The random test had not seen it: its coordinates were eighths, which add up exactly.

**Rule.** The function is *defined* by steps that can be dealt out, and one node takes the very same steps. A rewrite that cannot be so goes.

| rewrite | verdict |
|---|---|
| `ST_Union` by cells | Kept. `CellwiseUnion` defines the union of 16 or more shapes over fixed, nested grids. The data decide only at which level the workers begin |
| the same, for lines | Gone. All lines of a group are noded in one step |
| area, length, perimeter and number of parts of a union or a collection | Kept. From 64 members on, `ExactTotal` rounds their sum once, as `sum` does. Smaller groups keep their shapes |
| length and perimeter of a union on geography | Gone, since PostGIS's do not add up over mixed parts |
| centroid of a collection | Kept for points. Gone for other shapes |
| hull and box of a collection | Kept. A polygon with a hole outside its box is now collected as it is |
| hull and box of a union | Kept for points. Gone for other shapes, since a union drops collapsed parts and adds rounded crossings |
| `DISTINCT`, `mode`, percentiles, DBSCAN, limits of groups | Kept. They choose among values and round nothing, but two of them [changed a spelling](bugs/mode-changes-its-spelling-with-the-size.md) |

A group with mixed SRIDs or dimensions is united at once, and a collection of such shapes fails at every size.

## Options that lost, and wrong guesses

- **Uniting each connected set of boxes once.** That is exact and simple, but a coverage of parcels is one set, and would come to one node whole. It was not built.
- **Exact sums for every collection.** This was built first. The area of the United States, which has ten parts, then differed from PostGIS's in its last digit, and an existing test compares psql's output byte for byte. Hence the 64 members.
- **Measuring in the optimiser's way wherever `ST_Area(ST_Union(...))` is written.** The area would then differ from that of the stored union.
- The first random test passed with one cell, because a cell was meant to hold 1,024 shapes whatever `gather_rows` said. That number now follows the setting, so small tables reach several levels.
- **The envelope of a union from its shapes' boxes, where all are valid polygons.** It is not exact even then. Of 3,000 groups of four valid triangles that nearly coincide, 180 had a union with another envelope than their collection. An overlay rounds and snaps, and only running it tells where. Uniting just the outermost shapes is another overlay, so it proves nothing either.

## Cost

Three workers on four cores, beside other work; the median in ms, of at least three runs in one session for each build.

| query | 128b8ce3 | now |
|---|--:|--:|
| area of the union of 60,000 discs, in 20 groups | 2,441 | 1,869 |
| area of the union of a coverage of 120,000 squares | 2,477 | 2,390 |
| the whole union of 60,000 overlapping discs | 1,042 | 2,064 |
| the whole union of 3,500 of them | 80 | 106 |
| the union of 320,000 points | 931 | 658 |
| length of the union of 60,000 lines | 362 | 1,454 |
| envelope of the union of those squares | 58 | 1,936 |
| centroid of a collection of 60,000 discs | 67 | 305 |
| centroids of 2 million points, in 50 groups | 108 | 167 |

An independent test found the first pass of a collection dearer with groups of two rows: 5.5 s in place of 2.2.
A group's lines, and a collection of other shapes than points whose centroid is read, must now fit one node, or the query fails with 53200. `ST_Extent` is the cheap way to a union's envelope.
A union of 16 or more shapes lists its parts in another order than before, and a measure of 64 or more members may have another last digit.
