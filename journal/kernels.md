# Functions on columns of coordinates

**Problem.** A function of a stored point made a JTS object for its argument and another for its result. On 0.1 `ST_Transform` also
took 5 µs a point, most of it in looking up the system; the [new projections](projections.md) had already mended that.

I timed 48 expressions under an aggregate, on 2.5 million of Atlas's sightings, before changing anything. Boxing a number costs only 15 to 30 ns,
so the functions of numbers stayed as they are. The dear ones made geometries, or did something silly.

| option | why not, or why |
|---|---|
| Generate code for whole expressions | Each query would start cold on 400 JVMs. Not built. |
| An evaluator class for each fast function, as `ST_X` had | It worked only directly on a column, so nothing could be nested. |
| **A `Kernel` beside the function's body, which may decline any batch** | Results stay coordinates (`ComputedPoints`), so kernels chain. An odd row slows its batch only. The body remains the definition, and `KernelsTest` compares the two. |

| ns of the cluster's CPU for a row, the better of two runs on a busy machine | before | after |
|---|--:|--:|
| `ST_X(geom)`, for comparison: the scan, and little else | 49 | 57 |
| `ST_Transform` to Albers, web Mercator, UTM | 288, 274, 416 | 140, 115, 241 |
| `ST_Translate`; `ST_SetSRID(ST_MakePoint(...))` | 161; 263 | 53; 54 |
| distinct `ST_SnapToGrid`; distinct `ST_GeoHash` of 4 digits | 237; 202 | 75; 52 |
| `ST_Length(ST_MakeLine(a, b))`, still with objects but without streams | 1,300 | 188 |
| `round(x::numeric, 2)`, from the shortest decimal | 534 | 180 |
| `avg` of an interval, which compiled an expression for each row | 1,515 | 106 |

Points are sorted along the curve, so a grid cell comes as a run. Its geometry or text is made once for the run, and grouping looks it up once.

**Wrong guess:** that objects were most of a transform's cost. They were half. The rest is sines and logarithms, by `StrictMath`,
so that every node computes the same bits.
