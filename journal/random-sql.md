# Random SQL against nested loops

**Problem.** `RandomJoinsTest` shares the engine's expressions, and skips the parser, loads and the
network. The proof needs a reference that shares nothing but JTS, behind a real client.

**Chosen.** Each piece of a query is made with its meaning (`proof.Term`, `proof.Source`), so the
reference parses and plans nothing. A second SQL engine as the reference was not tried: it would not
have RelateNG. PostGIS must match the reference too, which checks the reference. At first 38% of
the queries had no rows; nine in ten of those are now thrown away, leaving 5%.

All figures are from a shared machine with three times as much load as cores.

## Where PostGIS and the reference differ

Three queries did, and each time the cluster agreed with the reference. All but the last of the pairs below were found by
comparing the functions alone on the same kind of shapes, not taken from those queries.

| case | how often | who is right | now |
|---|---|---|---|
| predicates on shapes that are not simple, such as Crosses for Overlaps | 129 of 1,308,672 pairs | RelateNG, in the one worked by hand | PostGIS gets only simple shapes |
| a hole touches the middle of an edge that a neighbour shares: Overlaps for Touches | 3 more | **PostGIS** | fixed (since, by the exact arrangement): `RingTouches` put that vertex into the edge first, and so does the reference |
| geography lines on opposite sides of the globe | 974 of 90,000 pairs differ | the reference, in the eight looked at: PostGIS says 0 m | PostGIS gets no line against line |
| `ST_DWithin` on geography between shapes whose parts lie far apart | 1 of 1,000 queries | the reference: PostGIS's tree says 6,449 km, its own brute force 2,512 | PostGIS is asked for `_ST_DWithinUnCached` |

The run against the reference alone keeps all four. The second was first blamed on a repeated vertex;
removing those changed nothing, and `RingTouchesTest` has the real case in whole numbers.

## Tasks multiply with the depth of a chain

No answer was wrong, but six tables of a few dozen rows, all crossing borders, on 9 workers, took
25,192 tasks: 13 from the gateway, then 464, 3,742, 12,402 and 8,571 at each depth. With four
clusters in one starved process, hedging on top of that made 6,300 threads.

| change | effect |
|---|---|
| put small batches of probes together (`Coalescing`) | three queries went from 7,942, 1,898 and 1,090 tasks to 1,093, 230 and 176, but one from 7,390 to 17,926; 648 queries together from 95,392 to 83,355. The tilings differ between runs |
| small tables more than two borders deep are probed flat (`Branch.followsLinks`) | a chain of six on 12 workers went from about 1,520 tasks to between 430 and 480, for half as many bytes again |

**Wrong guess.** That small batches were the whole cause. It is mostly nesting: each worker that
answers for a branch asks its own neighbours, once for each segment.

**Left.** Tables above 5,000 rows, and nested EXISTS, still nest. Sharing a branch's lists between
the tasks of one worker would end that; it was not built. One query over a few giants exchanged
110 MB, probably because a broadcast under a stored partner travels with every border question. On real maps and 24
workers, chains of four and six tables of small shapes took 43 and 91 tasks; but towns with four
times the counties took 8,571, and with countries twice and coasts 13,643 (9.5 s on a busy machine).

## Polygons and nearest neighbours on geography

The reference decides whether a place is in a polygon by projecting both gnomonically and asking JTS,
which shares nothing with the engine's count of crossings. Its polygons are under 80° wide, and some
hold a pole or wrap. Nearest neighbours are sought only among shapes off the lattice, where distances
tie only at zero or between copies, since two ways of rounding would order other ties differently.
