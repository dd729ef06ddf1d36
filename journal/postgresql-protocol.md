# Speaking PostgreSQL: the protocol, COPY, and the catalogs

The figures are from one 32-core machine that other work shared, at load averages of 13 to 115, so
they are CPU times where possible. No rival design here was built; the choices are reasoned.

## Blocking sockets, and a second thread that reads

No maintained Java library implements the server's side, so it is ours. Each connection is a virtual
thread with plain blocking calls. A write that blocks is then the whole of back-pressure: the thread
stops pulling batches, and the query's flow control stops the workers. Netty would have needed a
state machine for COPY and a queue between it and the engine.

A blocked thread cannot see its client leave, and a query must not run on for nobody. Polling the
socket between batches misses a query that has produced none yet. So a second virtual thread reads
up to 512 KiB ahead and cancels at the end of the stream. Cancelling goes straight to the query,
rather than through the connection's thread, which may be stuck in a write. We never interrupt a
thread: that would close its socket, and could cut a commit short.

Seen on a gateway with a 256 MiB heap: five concurrent COPYs of 2 million rows each, then an export
of all 10 million to a client that read nothing for its first 10 s.

**A wrong guess:** that bounding a message to an eighth of the heap bounds its memory. An INSERT of
600,000 rows, 17 MB of text, ran that gateway out of memory while it was parsed and planned. The
session survived, but another thread might not have. Statements are now also bounded in tokens.

## COPY

FastCSV was the library at hand. It makes a String per field, and PostgreSQL's rules differ from its
own: quotes may open anywhere, `""` is not NULL, and the text format is not CSV at all. Ours finds a
line, removes quotes in place, and parses numbers and dates from the bytes.

CPU per Atlas row on one thread, from memory, with every check; the last three of four runs:

| table | read | write |
|---|---|---|
| sightings (2 million) | 264 to 287 ns | 204 to 235 ns |
| parcels (149,016; each polygon validated) | 2.7 to 3.3 µs | 1.6 to 1.8 µs |

The largest single cost of reading is hexadecimal decoding. At 3.5 million rows a second the parser
is not what limits a load, so it stays on the connection's thread. Exporting 10 million sightings
through psql took 7.1 and 7.3 s, with 6.9 and 9.4 s of gateway CPU, at a load average above 100; in
a profile, two thirds of the gateway's work was printing and a quarter decoding batches. If exports
must be faster, the workers should print.

## Prepared statements are planned for each execution

A kept plan would have to be dropped when a table changes on any gateway, and could not prune tiles
by its parameters. Planning was 37% of the gateway's samples for a trivial query on an empty table,
which cost it about 2 ms in all, ZooKeeper included. If the result's columns change between runs the
client gets PostgreSQL's own error, on which pgJDBC prepares again by itself.

## Transactions read committed

Geoquilt promises that any query started after a load is acknowledged sees it. psycopg and SQLAlchemy
open a transaction at the first statement and may keep it for hours, so one snapshot per transaction
would break that promise for most Python users. Each query therefore pins its own. At first a transaction kept
one snapshot from its first write on, which [broke that promise and lost rows](bugs/stale-copy-loses-a-load.md).

A label is used up by a load that fails, too. Keeping it would make a bare retry safe, but if the
failure was a lost acknowledgement and the session went on to a *different* load, that one would be
taken for a repeat and dropped. A duplicate can be seen and deleted; a dropped load cannot be seen.

## Catalogs as tables

We recorded all that psql, pgJDBC, GDAL, GeoPandas, psycopg and QGIS send to PostGIS, through a
proxy. Recognising those texts would break with each release of each tool, so the catalogs are
virtual tables, and functions such as `format_type` become a CASE over what the snapshot holds. At
the first try psql, pgbench, psycopg and pgJDBC's tables and columns worked. What the others lacked:

- **GDAL** always asks for a `SERIAL` primary key, and appends with `INSERT ... RETURNING`. Checking
  uniqueness would take a join in every load, and make appends conflict. So the counter is real, one
  ZooKeeper write per batch, and the key is accepted on such a column only and is not enforced for
  values that the client supplies ([since changed](analyst-sql.md)). It also needed `box3d`, and `COMMENT` for any Shapefile.
- **QGIS** ignores the key that the user names for a table, and wants a primary key, `oid` or `ctid`.
  A `ctid` has 48 bits and our row id 62, so the row id answers to `oid`.
- **SQLAlchemy** needed `json_build_object`, and `unnest` in step with `generate_subscripts`.
