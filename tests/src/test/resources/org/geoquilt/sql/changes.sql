CREATE TABLE IF NOT EXISTS log (id int NOT NULL, amount numeric(4, 1), note character varying(3), at timestamp without time zone, geom geometry(POINT, 4326))
  -- changed 0
INSERT INTO log VALUES (1, 1.26, 'a', '2020-01-01 10:00', 'SRID=4326;POINT(1 1)'), (2.5, '2', DEFAULT, DATE '2020-01-02', NULL)
  -- changed 2
INSERT INTO public.log (note, id) VALUES (12, 4)
  -- changed 1
INSERT INTO log SELECT id + 10, v, 'lit' FROM a WHERE k = 1
  -- changed 2
INSERT INTO log (SELECT 20 UNION SELECT 21)
  -- changed 2
INSERT INTO log (geom, id) WITH t AS (SELECT * FROM spots) SELECT geom, id + 30 FROM t WHERE kind = 'elk'
  -- changed 2
SELECT id, amount, note, at, ST_AsEWKT(geom) FROM log
  -- (id int4, amount numeric, note varchar, at timestamp, st_asewkt text) [11|10.0|lit|null|null, 12|20.0|lit|null|null, 1|1.3|a|2020-01-01 10:00:00|SRID=4326;POINT(1 1), 20|null|null|null|null, 21|null|null|null|null, 33|null|null|null|SRID=4326;POINT(3 3), 34|null|null|null|SRID=4326;POINT(11 1.5), 3|2.0|null|2020-01-02 00:00:00|null, 4|null|12|null|null]
INSERT INTO log VALUES (1, 2, 'long')
  -- error 22001
INSERT INTO log (id) VALUES (1, 2)
  -- error 42601
INSERT INTO log (id, note) VALUES (1)
  -- error 42601
INSERT INTO log (id, id) VALUES (1, 2)
  -- error 42701
INSERT INTO log (nope) VALUES (1)
  -- error 42703
INSERT INTO log (at) VALUES (1)
  -- error 42804
INSERT INTO log DEFAULT VALUES
  -- error 23502
INSERT INTO nope VALUES (1)
  -- error 42P01
DELETE FROM log WHERE id IN (SELECT id + 10 FROM a)
  -- changed 2
DELETE FROM log l USING zones z WHERE ST_Intersects(z.geom, l.geom) AND z.name <> 'east'
  -- changed 2
DELETE FROM log AS l WHERE l.id = (SELECT max(id) FROM log WHERE id < 30)
  -- changed 1
DELETE FROM log WHERE id = 3 LIMIT 1
  -- error 42601
SELECT id FROM log
  -- (id int4) [20, 3, 34, 4]
CREATE INDEX ON log USING gist (geom)
  -- changed 0
VACUUM (ANALYZE) log
  -- changed 0
DELETE FROM log
  -- changed 4
SELECT count(*) FROM log
  -- (count int8) [0]
CREATE TABLE summary (key) AS SELECT k, count(*), 'lit' AS label, max(s) FROM a GROUP BY k
  -- changed 4
SELECT * FROM summary
  -- (key int4, count int8, label text, max text) [1|2|lit|y, 2|1|lit|x, 3|2|lit|z, null|1|lit|null]
CREATE TABLE empty AS TABLE spots WITH NO DATA
  -- changed 0
INSERT INTO empty (geom) VALUES ('SRID=4326;LINESTRING(0 0, 1 1)')
  -- error 22023
CREATE TABLE twice AS SELECT id, id FROM a
  -- error 42701
CREATE TABLE twice (x int, X int)
  -- error 42701
TRUNCATE TABLE summary, empty
  -- changed 0
DROP TABLE IF EXISTS log, summary, empty, nope CASCADE
  -- changed 0
CREATE TABLE qualified (id int PRIMARY KEY, n int)
  -- changed 0
INSERT INTO public.qualified VALUES (1, 1), (2, 2) RETURNING public.qualified.id
  -- (id int4) [1, 2]
INSERT INTO public.qualified VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = public.qualified.n + excluded.n RETURNING public.qualified.*
  -- (id int4, n int4) [1|6]
UPDATE qualified SET n = public.qualified.n + 1 WHERE public.qualified.id = 2 RETURNING public.qualified.n
  -- (n int4) [3]
INSERT INTO qualified VALUES (3, 3) RETURNING pg_catalog.qualified.n
  -- error 42P01
UPDATE qualified SET n = 0 RETURNING pg_catalog.qualified.n
  -- error 42P01
DELETE FROM qualified q RETURNING public.q.n
  -- error 42P01
DELETE FROM public.qualified RETURNING public.qualified.n
  -- (n int4) [3, 6]
DROP TABLE qualified
  -- changed 0
