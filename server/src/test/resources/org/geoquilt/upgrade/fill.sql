-- Every kind of record in the catalog, and every type of column. See `make`.
CREATE USER ann PASSWORD 'ann reads' IN ROLE reader;
CREATE USER bob PASSWORD 'bob loads' IN ROLE loader;
CREATE USER eve PASSWORD 'eve may not' NOLOGIN;
CALL system.throttle(7);

CREATE TABLE scalars (id int, a boolean, b smallint, c bigint, d real, e double precision,
  f numeric(12, 3), g text, h varchar(5), i char(4), j date, k timestamp(3), l timestamptz, m time,
  n interval, o bytea, p box2d, q json, r jsonb, s uuid, t oid, u name, v "char",
  w geography(Point, 4326), x geometry);
INSERT INTO scalars VALUES (1, true, -7, 9007199254740993, 1.5, -2.25e100, 123456.789, 'naïve ☃',
  'five!', 'ab', '1969-07-20', '2026-02-03 04:05:06.789', '2026-02-03 04:05:06+02', '23:59:58.5',
  '1 year 2 days 00:00:03', '\x00ff10', 'BOX(1 2,3 4)', '{"b": 1,  "a": [null]}', '{"b": 1, "a": 2}',
  '123e4567-e89b-12d3-a456-426614174000', 4000000000, 'a name', 'c', 'POINT(4 52)',
  'SRID=3857;LINESTRING ZM (1 2 3 4, 5 6 7 8)');
INSERT INTO scalars (id) VALUES (2);

CREATE TABLE arrays (id int, a smallint[], b int[], c bigint[], d double precision[], e numeric[],
  f text[], g oid[], h geometry[], i boolean[], j real[], k date[], l time[], m timestamp[],
  n timestamptz[], o interval[], p json[], q jsonb[], r uuid[], s geography[]);
INSERT INTO arrays VALUES (1, '{1,NULL}', '{}', '{-3}', '{0.5}', '{1.10}', '{"a b",c}', '{26}',
  ARRAY['POINT(1 2)'::geometry], '{t,f}', '{2.5}', '{2026-01-02}', '{01:02:03}',
  '{"2026-01-02 03:04:05"}', '{"2026-01-02 03:04:05+00"}', '{"3 days"}', ARRAY['[1]'::json],
  ARRAY['{"a": 1}'::jsonb], '{123e4567-e89b-12d3-a456-426614174000}',
  ARRAY['POINT(3 4)'::geography]);
INSERT INTO arrays (id) VALUES (2);

CREATE TABLE ruled (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code text NOT NULL UNIQUE,
  size int DEFAULT 3 CHECK (size > 0), twice int GENERATED ALWAYS AS (size * 2) STORED);
INSERT INTO ruled (code) VALUES ('a'), ('b');
INSERT INTO ruled (code, size) VALUES ('c', 10);
DELETE FROM ruled WHERE code = 'c';

CREATE TABLE areas (id int, geom geometry);
INSERT INTO areas VALUES (1, 'POLYGON((0 0, 9 0, 9 9, 0 9, 0 0), (2 2, 2 4, 4 4, 4 2, 2 2))'),
  (2, 'LINESTRING(-20 -20, 20 20)'), (3, 'MULTIPOINT(1 1, -5 7)'), (4, 'POINT Z (3 5 7)'),
  (5, 'MULTILINESTRING M ((0 -3 1, 5 -3 2))'), (6, 'POLYGON EMPTY'), (7, NULL),
  (8, 'MULTIPOLYGON(((-9 -9, -1 -9, -1 -1, -9 -9)))'),
  (9, 'GEOMETRYCOLLECTION(POINT(6 -6), LINESTRING(7 -7, 8 -8))');
-- A giant.
INSERT INTO areas VALUES (10, ST_Segmentize(ST_MakeEnvelope(-8, -8, 8, 8), 0.03125));

-- While a reservation stands, newer tables are not compacted, so they keep parts and tombstones.
\! (echo 'BEGIN; INSERT INTO areas VALUES (0, NULL); CALL system.reserve();'; sleep 30) | psql -q >/dev/null 2>&1 &
\! sleep 4

CREATE TABLE spots (id serial, geom geometry(Point, 4326), kind text);
SET geoquilt.load_label = 'west/1';
INSERT INTO spots (geom, kind) SELECT ST_Point(x, y), 'west'
  FROM generate_series(-10, -1) x, generate_series(-10, 10) y ORDER BY x, y;
INSERT INTO spots (geom, kind) SELECT ST_Point(x, y), 'east'
  FROM generate_series(0, 10) x, generate_series(-10, 10) y ORDER BY x, y;
INSERT INTO spots (geom, kind) SELECT ST_Point(1, 1), 'heap' FROM generate_series(1, 40);
INSERT INTO spots (kind) VALUES ('nowhere'), ('nowhere');
DELETE FROM spots WHERE id % 7 = 0 OR id = 483;
UPDATE spots SET geom = ST_Point(100, 50) WHERE id = 1;

CREATE TABLE rivers (id int, geom geometry(LineString));
INSERT INTO rivers SELECT y, ST_Segmentize(ST_MakeLine(ST_Point(-8, y), ST_Point(8, y)), 0.0078125)
  FROM generate_series(1, 2) y;
DELETE FROM rivers WHERE id = 2;

CREATE TABLE notes (n int, note text);
SET geoquilt.load_label = 'notes';
INSERT INTO notes VALUES (1, 'one'), (2, 'two'), (3, 'three');

CREATE VIEW kinds AS SELECT kind, count(*) AS n FROM spots GROUP BY kind;
CREATE MATERIALIZED VIEW frozen AS SELECT n * 10 AS tens FROM notes;
CREATE MATERIALIZED VIEW unfilled AS SELECT n FROM notes WITH NO DATA;
