CREATE TABLE lot AS SELECT i AS id, ST_Point(i % 40, i / 40) AS geom FROM generate_series(1, 1600) i
  -- changed 1600
SELECT max(q) < 0.5 FROM (SELECT random() p, random() q FROM lot ORDER BY 2 LIMIT 100) t
  -- (?column? bool) [t]
SELECT max(p) < 0.5 FROM (SELECT random() p, random() q FROM lot ORDER BY random() LIMIT 100) t
  -- (?column? bool) [t]
SELECT max(r) < 0.5 FROM (SELECT DISTINCT random() p, random() q, random() r FROM lot ORDER BY r LIMIT 100) t
  -- (?column? bool) [t]
SELECT count(*), count(DISTINCT (p, q)) FROM (SELECT random() < 0.5 AS p, random() < 0.5 AS q FROM lot GROUP BY p, q ORDER BY q, p) t
  -- (count int8, count int8) [4|4]
SELECT count(*), bool_and(p = q) FROM (SELECT random() < 0.5 AS p, random() < 0.5 AS q FROM lot GROUP BY p) t
  -- (count int8, bool_and bool) [2|t]
SELECT count(*), count(DISTINCT (p, q)) FROM (SELECT DISTINCT ON (p, q) floor(4 * random()) p, floor(4 * random()) q FROM lot) t
  -- (count int8, count int8) [16|16]
SELECT count(*), count(DISTINCT p) FROM (SELECT DISTINCT ON (floor(20 * random())) floor(20 * random()) p, id FROM lot ORDER BY 1 DESC, id) t
  -- (count int8, count int8) [20|20]
SELECT array_agg(p) FROM (SELECT DISTINCT ON (p) floor(9 * random()) p, id FROM lot ORDER BY p DESC, id) t
  -- (array_agg _float8) [{8,7,6,5,4,3,2,1,0}]
SELECT count(*) FROM (SELECT DISTINCT ON (floor(20 * random())) id FROM lot) t
  -- (count int8) [20]
WITH d AS (SELECT random() AS x) SELECT count(DISTINCT (SELECT x + 0 * lot.id FROM d)) FROM lot
  -- (count int8) [1]
WITH d AS (SELECT random() + 1 AS x) SELECT count(DISTINCT (SELECT 1 / y FROM (SELECT 1 / x AS y FROM d) e WHERE lot.id > 0)) FROM lot
  -- (count int8) [1]
WITH d AS MATERIALIZED (SELECT random() AS x) SELECT count(DISTINCT x) FROM lot, LATERAL (SELECT x FROM d WHERE x < lot.id) l
  -- (count int8) [1]
WITH few AS (SELECT * FROM lot ORDER BY random() LIMIT 7) SELECT count(*) FROM lot WHERE EXISTS (SELECT FROM few WHERE ST_DWithin(few.geom, lot.geom, 0.5))
  -- (count int8) [7]
WITH few AS (SELECT * FROM lot ORDER BY random() LIMIT 7) SELECT count(DISTINCT n.id) FROM lot, LATERAL (SELECT id FROM few ORDER BY few.geom <-> lot.geom LIMIT 1) n
  -- (count int8) [7]
WITH d AS (SELECT id, random() AS x FROM lot WHERE id < 9) SELECT count(DISTINCT (SELECT max(x) FROM d WHERE d.id <= lot.id + 9)) FROM lot
  -- (count int8) [1]
SELECT count(DISTINCT (WITH d AS (SELECT random() AS x) SELECT x FROM d WHERE lot.id > 0)) FROM lot
  -- (count int8) [1]
SELECT count(DISTINCT (WITH d AS (SELECT random() + 0 * lot.id AS x) SELECT x FROM d)) > 1000 FROM lot
  -- (?column? bool) [t]
WITH RECURSIVE few AS (SELECT id FROM lot ORDER BY random() LIMIT 7), r(n, id) AS (SELECT 1, id FROM few UNION ALL SELECT n + 1, id FROM r JOIN few USING (id) WHERE n < 3) SELECT count(*) FROM r JOIN few USING (id)
  -- (count int8) [21]
WITH RECURSIVE d AS (SELECT random() AS x), e AS (SELECT x FROM d), r(n, x) AS (SELECT 1, x FROM e UNION ALL SELECT n + 1, e.x FROM r, e WHERE n < 4) SELECT count(*), count(DISTINCT r.x) FROM r JOIN d USING (x)
  -- (count int8, count int8) [4|1]
SELECT count(*) FROM lot WHERE id NOT IN (SELECT id FROM lot ORDER BY random() LIMIT 7)
  -- (count int8) [1593]
SELECT count(*) FILTER (WHERE drawn) FROM (SELECT id IN (SELECT id FROM lot ORDER BY random() LIMIT 7) AS drawn FROM lot) t
  -- (count int8) [7]
SELECT bool_and(a = b) FROM (SELECT row_number() OVER w a, rank() OVER w b FROM lot WINDOW w AS (ORDER BY random())) t
  -- (bool_and bool) [t]
SELECT bool_and(a = b) FROM (SELECT row_number() OVER (ORDER BY random()) a, rank() OVER (ORDER BY random()) b FROM lot) t
  -- (bool_and bool) [t]
SELECT count(*) FROM (SELECT lag(id) OVER w a, row_number() OVER w b FROM lot WINDOW w AS (PARTITION BY floor(3*random()) ORDER BY id)) t WHERE (a IS NULL) <> (b = 1)
  -- (count int8) [0]
SELECT count(DISTINCT x) > 300 FROM lot, LATERAL (WITH d AS (SELECT random() + lot.id AS x) SELECT x FROM d) l
  -- (?column? bool) [t]
CREATE VIEW noise AS SELECT random() AS x
  -- changed 0
WITH RECURSIVE d AS (SELECT x FROM noise), r(n, x) AS (SELECT 1, x FROM d UNION ALL SELECT n + 1, d.x FROM r, d WHERE n < 4) SELECT count(DISTINCT x) FROM r
  -- (count int8) [1]
DROP VIEW noise
  -- changed 0
DROP TABLE lot
  -- changed 0
