# Connectors: ADBC, martin, pg_tileserv and pygeoapi

Each program stopped at one small thing, and behind it at the next. So the method was to run whole programs against both servers, on the same tables, and compare all that they give.

## What was run

| program | how | result |
|---|---|---|
| ADBC 0.11, from conda-forge | 36 reads, ingests and catalog calls | 32 equal PostGIS's. One more fails alike, since that release has no parameters in queries. `box2d` and records fail on both, and the version differs |
| pygeoapi 0.23, from conda-forge | 147 requests: features, filters, edits, tiles in two grids, and a role under a policy | all equal. 24 of them have an error's status on both |
| martin, pg_tileserv | **Neither Debian nor conda-forge has them.** Their statements were taken from their sources, for martin's catalogs from three releases. 441 were prepared and run, in text and in binary, as an administrator and under a policy | 437 equal. The schema `system` is listed in three, and one default is spelt otherwise |
| later releases of ADBC | not to be had; four of their catalog queries were replayed | they answer |

Tiles were decoded, and compared as sets of features. An administrator's martin would find `system.tiles`, with the SRID 0. PostGIS told the restricted role the estimated extent of all rows, where Geoquilt gives NULL, and both servers then compute the visible one.
The harness is not kept, since it is mostly those programs' SQL. The transcript `connectors.sql` asks for each kind of thing in its own words.

## Decisions

**Arrays of two dimensions have types of their own,** for text, names, integers and floats. Clients are told the ordinary array's OID. Nested lists in the ordinary types would have been less code, but every function of arrays would then have counted or indexed them wrongly, in silence.
With their own types, a function that does not know them is refused. `regexp_matches`, with which martin reads the versions, returns its rows through the same type.

**Named and omitted arguments are rewritten to positional ones** before either inliner sees a call. The rewrite knows no types, so it refuses a call whose [overloads of one count differ in their names or defaults](bugs/named-argument-calls-another-overload.md). Defaults are constants, since their text goes into the caller's statement.
Views and policies refuse such calls. Storing the rewritten call would keep a default that PostgreSQL lets `CREATE OR REPLACE` change. The issue did not ask for defaults, but pg_tileserv calls with only the arguments that a URL has. `OUT` parameters are left out: `RETURNS TABLE` says the same to martin.

**A line of one point** cannot exist in JTS.

| option | verdict |
|---|---|
| NULL, or the point twice | `ST_AsText` and `ST_NPoints` would silently differ from PostGIS |
| a JTS line with its check bypassed | Not built. Its distances and predicates loop over edges, and would find none |
| **the point twice, in a sequence that knows it** | Chosen. Writers and counters show one vertex, and geometry sees what PostGIS gives GEOS |

The sweep of all functions was run once with such lines. PostGIS has no distance between such a line and another line, where Geoquilt takes the point's. `ST_Normalize`, `ST_Snap`, `ST_SimplifyPreserveTopology` and clusters keep one vertex for its two, and `ST_LineSubstring` gives a point for its empty line.
WKB of such a line is accepted, so that dumps load, though PostGIS takes it only as a literal. WKT and GeoJSON of one are refused, so an export in those forms does not load again.

**A unique index on a materialised view** needed only its refusal removed: a refresh appends like any load, and so checks the key.

**What failed.** Functions keep their comments now, as the servers publish them. The first version listed them in a backup like a table's, and `restore` then refused the whole backup as damaged. No test had commented a function before a backup; a round trip by hand found it.

## Times

Two million rows of five columns, with a point. Everything shared two cores of a busy machine: the client, and PostGIS 3.3 or three workers with their gateway and coordinator. The runs went by turns, on new seeds. The rows that came back were checked, and so were two tiles in 25.

| | PostGIS | Geoquilt |
|---|---|---|
| ADBC ingest, s | 2.0, 2.2, 2.6, 2.6, and 5.0 for its index | 7.1, 5.3, 6.2, 5.2, to three replicas |
| ADBC read, s | 1.4, 1.4, 1.5, 1.7 | 7.3, 3.6, 4.0, 3.1 |
| martin's tile of 7,000 points, median ms of 25 | 55, 49, 64 | 149, 103, 157 |
| the same through a function, by name | 45, 57, 51 | 121, 133, 126 |
| martin's tile of 100 points | 1.3, 1.2, 1.2 | 13, 13, 14 |

Nothing was made faster. A profile of the large tiles shows that the workers were still rehearsing, and spent a quarter of their time compiling, so a warm cluster should do better.
At the gateway, encoding the tile took 31% of the samples, and **`HeapSize.ofValue` 28%**, which sizes the collected records. That is the place to begin. The ADBC runs were not profiled.
