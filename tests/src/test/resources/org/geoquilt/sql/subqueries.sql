SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k)
  -- (id int4) [1, 2, 3]
SELECT id FROM a WHERE NOT EXISTS (SELECT * FROM b WHERE b.k = a.k AND w > v / 10 LIMIT 1)
  -- (id int4) [2, 3, 4, 5, 5]
SELECT id FROM a WHERE EXISTS (SELECT FROM nothing) OR id = 1
  -- (id int4) [1]
SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE w > 3) AND NOT EXISTS (SELECT FROM nothing)
  -- (id int4) [1, 2, 3, 4, 5, 5]
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE b.k = a.k)
  -- (id int4) [1, 2, 3, 4, 5, 5]
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k HAVING count(*) > 1)
  -- (id int4) [3]
SELECT id FROM a WHERE NOT EXISTS (SELECT s FROM b WHERE b.k <= a.k GROUP BY k, s HAVING count(w) = 0)
  -- (id int4) [1, 2, 4]
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k <= a.k OFFSET 1)
  -- (id int4) [3, 5, 5]
SELECT id FROM a WHERE EXISTS (SELECT k FROM b WHERE b.k = a.k UNION SELECT k FROM c WHERE c.value = a.id)
  -- (id int4) [1, 2, 3, 4]
SELECT id FROM a WHERE EXISTS (SELECT FROM b LEFT JOIN c ON c.k = b.k AND c.value = a.id WHERE c.k IS NOT NULL)
  -- (id int4) [1, 2]
SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.k = a.k AND EXISTS (SELECT FROM c WHERE c.value = a.id AND c.k <= b.id))
  -- (id int4) [1]
SELECT id FROM a WHERE NOT EXISTS (SELECT FROM c WHERE value < 3 AND NOT EXISTS (SELECT FROM b WHERE b.id = c.value AND b.k <= a.k))
  -- (id int4) [3, 5, 5]
SELECT id FROM a WHERE EXISTS (SELECT FROM a WHERE a.id = 1)
  -- (id int4) [1, 2, 3, 4, 5, 5]
SELECT id FROM a WHERE EXISTS (SELECT FROM c WHERE value = id)
  -- (id int4) [1, 2, 3, 4]
SELECT id FROM a WHERE EXISTS (WITH t AS (SELECT k FROM b WHERE b.id = a.id) SELECT FROM t WHERE t.k = a.k)
  -- (id int4) [1, 3]
SELECT id FROM a WHERE EXISTS (SELECT FROM b JOIN (SELECT k FROM c WHERE value = a.id) t ON t.k = b.k)
  -- (id int4) [1, 2]
SELECT id FROM a WHERE k IN (SELECT k FROM b)
  -- (id int4) [1, 2, 3]
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b)
  -- (id int4) []
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b WHERE k IS NOT NULL)
  -- (id int4) [5, 5]
SELECT id FROM a WHERE k NOT IN (SELECT k FROM nothing)
  -- (id int4) [1, 2, 3, 4, 5, 5]
SELECT id FROM a WHERE NOT (v IN (SELECT w FROM b WHERE b.id > a.id))
  -- (id int4) [4]
SELECT id FROM a WHERE (k, s) IN (SELECT k, s FROM b)
  -- (id int4) [1]
SELECT id FROM a WHERE (k, s) NOT IN (SELECT k, s FROM b WHERE id < 6)
  -- (id int4) [2, 3, 5, 5]
SELECT id FROM a WHERE k IN (SELECT k FROM b GROUP BY k HAVING count(*) > 1)
  -- (id int4) [3]
SELECT id FROM a WHERE k IN (SELECT k FROM b WHERE b.id >= a.id ORDER BY id LIMIT 1)
  -- (id int4) [1, 3]
SELECT id FROM a WHERE k IN (VALUES (1), (3))
  -- (id int4) [1, 2, 5, 5]
SELECT id FROM a WHERE '2' IN (SELECT k FROM b WHERE b.id = a.id)
  -- (id int4) [2, 3]
SELECT id FROM a WHERE k > ALL (SELECT k FROM b WHERE k < 3)
  -- (id int4) [5, 5]
SELECT id FROM a WHERE NOT k >= ANY (SELECT k FROM b WHERE k > 1)
  -- (id int4) [1, 2]
SELECT id, k IN (SELECT k FROM b), k NOT IN (SELECT k FROM b WHERE k > 0), k IN (SELECT k FROM nothing), NULL IN (SELECT k FROM b), 4 IN (SELECT k FROM b) FROM a
  -- (id int4, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [1|t|f|f|null|t, 2|t|f|f|null|t, 3|t|f|f|null|t, 4|null|null|f|null|t, 5|null|t|f|null|t, 5|null|t|f|null|t]
SELECT id, k IN (SELECT k FROM b WHERE b.id >= a.id), k < ALL (SELECT k FROM b WHERE b.id > a.id + 3), k > SOME (SELECT k FROM c), v <> ALL (SELECT w FROM b WHERE id > 3) FROM a
  -- (id int4, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [1|t|null|null|t, 2|null|null|null|f, 3|t|t|t|null, 4|null|t|null|t, 5|null|t|t|f, 5|null|t|t|f]
SELECT id, EXISTS (SELECT FROM b WHERE b.k = a.k), NOT EXISTS (SELECT FROM b WHERE b.k < a.k) FROM a
  -- (id int4, exists bool, ?column? bool) [1|t|t, 2|t|t, 3|t|f, 4|f|t, 5|f|f, 5|f|f]
SELECT id FROM a WHERE id = 4 OR k IN (SELECT k FROM c) OR EXISTS (SELECT FROM b WHERE b.w = a.v)
  -- (id int4) [1, 2, 4, 5, 5]
SELECT id, (SELECT max(id) FROM b), (SELECT k FROM nothing), (SELECT w FROM b WHERE id = 2) FROM a
  -- (id int4, max int8, k int4, w numeric) [1|7|null|2.5, 2|7|null|2.5, 3|7|null|2.5, 4|7|null|2.5, 5|7|null|2.5, 5|7|null|2.5]
SELECT id, (SELECT w FROM b WHERE b.id = a.id), (SELECT a.k + 1), (SELECT 1 WHERE a.k = 1), (SELECT 'lit' FROM b WHERE b.id = a.id) FROM a
  -- (id int4, w numeric, ?column? int4, ?column? int4, ?column? text) [1|1.5|2|1|lit, 2|2.5|2|1|lit, 3|null|3|null|lit, 4|null|null|null|null, 5|null|4|null|null, 5|null|4|null|null]
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k), (SELECT sum(w) FROM b WHERE b.k = a.k), (SELECT count(*) + a.id FROM b WHERE a.k = b.k AND b.s <> 'q') FROM a
  -- (id int4, count int8, sum numeric, ?column? int8) [1|1|1.5|2, 2|1|1.5|3, 3|2|2.5|4, 4|0|null|4, 5|0|null|5, 5|0|null|5]
SELECT id, (SELECT count(*) FROM b WHERE b.k < a.k), (SELECT count(1) FROM b WHERE b.k < a.k), (SELECT sum(coalesce(w, 7)) FROM b WHERE b.k < a.k), (SELECT array_agg(w ORDER BY id) FROM b WHERE b.k < a.k) FROM a
  -- (id int4, count int8, count int8, sum numeric, array_agg _numeric) [1|0|0|null|null, 2|0|0|null|null, 3|1|1|1.5|{1.5}, 4|0|0|null|null, 5|3|3|11.0|{1.5,2.5,NULL}, 5|3|3|11.0|{1.5,2.5,NULL}]
SELECT id, (SELECT sum(w * a.id) FROM b), (SELECT count(*) FILTER (WHERE b.k = a.k) FROM b), (SELECT count(DISTINCT k) FROM b WHERE b.id > a.id) FROM a
  -- (id int4, sum numeric, count int8, count int8) [1|28.0|1|2, 2|56.0|1|2, 3|84.0|2|1, 4|112.0|0|1, 5|140.0|0|1, 5|140.0|0|1]
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k GROUP BY k), (SELECT count(*) FROM b WHERE b.k = a.k HAVING count(*) < 2) FROM a
  -- (id int4, count int8, count int8) [1|1|1, 2|1|1, 3|2|null, 4|null|0, 5|null|0, 5|null|0]
SELECT id, (SELECT s FROM b WHERE b.k >= a.k ORDER BY w DESC NULLS LAST, id LIMIT 1), (SELECT id FROM b WHERE b.k >= a.k ORDER BY id LIMIT 1 OFFSET 1) FROM a
  -- (id int4, s varchar, id int8) [1|z|2, 2|z|2, 3|z|3, 4|null|null, 5|z|null, 5|z|null]
SELECT id, (SELECT count(*) FROM (SELECT DISTINCT k FROM b WHERE b.id >= a.id) t), (SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY id) AS n FROM b WHERE b.k > a.k) t) FROM a
  -- (id int4, count int8, max int8) [1|4|3, 2|3|3, 3|3|1, 4|2|null, 5|2|1, 5|2|1]
SELECT id, (SELECT (SELECT max(value) + a.id FROM c WHERE c.k <= b.k) FROM b WHERE b.id = a.id) FROM a
  -- (id int4, ?column? int4) [1|2, 2|3, 3|4, 4|null, 5|null, 5|null]
SELECT id, ARRAY(SELECT s::text FROM b WHERE b.k <= a.k ORDER BY id DESC) FROM a
  -- (id int4, array _text) [1|{x}, 2|{x}, 3|{y,q,x}, 4|{}, 5|{y,q,x}, 5|{y,q,x}]
SELECT id FROM a WHERE v > (SELECT avg(v) FROM a)
  -- (id int4) [4]
SELECT id FROM a x WHERE v = (SELECT max(v) FROM a WHERE k = x.k)
  -- (id int4) [2, 5, 5]
SELECT id FROM a ORDER BY (SELECT count(*) FROM b WHERE b.k = a.k) DESC, id
  -- (id int4) [3, 1, 2, 4, 5, 5]
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k) AS n FROM a ORDER BY n DESC, id
  -- (id int4, n int8) [3|2, 1|1, 2|1, 4|0, 5|0, 5|0]
SELECT (SELECT count(*) FROM b WHERE b.k = a.k) AS n, count(*) FROM a GROUP BY 1
  -- (n int8, count int8) [0|3, 1|2, 2|1]
SELECT k, count(*), (SELECT count(*) FROM b WHERE b.k = a.k) FROM a GROUP BY k
  -- (k int4, count int8, count int8) [1|2|1, 2|1|2, 3|2|0, null|1|0]
SELECT s, k FROM a GROUP BY s, k HAVING count(*) >= (SELECT count(*) FROM b WHERE b.k = a.k) AND EXISTS (SELECT FROM b WHERE b.s = a.s)
  -- (s text, k int4) [x|1, y|1, z|3]
SELECT k FROM a GROUP BY k HAVING sum(v) IN (SELECT value * 10 FROM c)
  -- (k int4) [1, 3, null]
SELECT sum((SELECT count(*) FROM b WHERE b.k = a.k)), count(*) FILTER (WHERE EXISTS (SELECT FROM c WHERE c.k = a.k)) FROM a
  -- (sum numeric, count int8) [4|2]
SELECT x.id, y.id, (SELECT count(*) FROM c WHERE value BETWEEN x.id AND y.id) FROM a x LEFT JOIN b y ON x.k = y.k
  -- (id int4, id int8, count int8) [1|1|1, 2|1|0, 3|2|0, 3|3|1, 4|null|0, 5|null|0, 5|null|0]
SELECT k, (SELECT count(*) FROM b WHERE b.k < t.k) FROM (SELECT k FROM a UNION ALL SELECT k FROM c) t
  -- (k int4, count int8) [1|0, 1|0, 1|0, 2|1, 3|3, 3|3, 4|3, 5|4, null|0, null|0]
SELECT n, (SELECT count(*) FROM b WHERE b.id < n) FROM (SELECT count(*) AS n FROM a) t WHERE n > 100
  -- (n int8, count int8) []
SELECT k, (SELECT count(*) FROM c WHERE c.value > k) FROM a JOIN b USING (k)
  -- (k int4, count int8) [1|0, 1|0, 2|0, 2|0]
SELECT id FROM b JOIN a USING (id) WHERE EXISTS (SELECT FROM c WHERE value = a.id)
  -- (id int8) [1, 2, 3]
SELECT (SELECT id FROM b WHERE b.k = a.k) FROM a
  -- error 21000
SELECT (SELECT id FROM b)
  -- error 21000
SELECT (SELECT id, k FROM b)
  -- error 42601
SELECT id FROM a WHERE k IN (SELECT id, k FROM b)
  -- error 42601
SELECT k, (SELECT count(*) FROM b WHERE b.id = a.id) FROM a GROUP BY k
  -- error 42803
SELECT a.id, t.* FROM a, LATERAL (SELECT a.k * 2 AS twice, a.s) t
  -- (id int4, twice int4, s text) [1|2|x, 2|2|y, 3|4|x, 4|null|null, 5|6|z, 5|6|z]
SELECT a.id, t.id FROM a CROSS JOIN LATERAL (SELECT id FROM b WHERE b.k = a.k) t
  -- (id int4, id int8) [1|1, 2|1, 3|2, 3|3]
SELECT a.id, t.* FROM a LEFT JOIN LATERAL (SELECT id, 1 AS one, a.v FROM b WHERE b.k = a.k) t ON t.id > 1
  -- (id int4, id int8, one int4, v int8) [1|null|null|null, 2|null|null|null, 3|2|1|null, 3|3|1|null, 4|null|null|null, 5|null|null|null, 5|null|null|null]
SELECT a.id, t.* FROM a LEFT JOIN LATERAL (SELECT count(*), max(w) FROM b WHERE b.k <= a.k) t ON t.count <> 1
  -- (id int4, count int8, max numeric) [1|null|null, 2|null|null, 3|3|2.5, 4|0|null, 5|3|2.5, 5|3|2.5]
SELECT a.id, t.* FROM a LEFT JOIN LATERAL (SELECT k, count(*) FROM b WHERE b.k < a.k GROUP BY k) t ON true
  -- (id int4, k int4, count int8) [1|null|null, 2|null|null, 3|1|1, 4|null|null, 5|1|1, 5|1|1, 5|2|2, 5|2|2]
SELECT a.id, t.* FROM a JOIN LATERAL (SELECT k, count(*) FROM b WHERE b.k < a.k GROUP BY k) t ON true
  -- (id int4, k int4, count int8) [3|1|1, 5|1|1, 5|1|1, 5|2|2, 5|2|2]
SELECT a.id, t.id FROM a LEFT JOIN LATERAL (SELECT id FROM b WHERE b.k >= a.k ORDER BY id DESC LIMIT 2) t ON true
  -- (id int4, id int8) [1|3, 1|7, 2|3, 2|7, 3|3, 3|7, 4|null, 5|7, 5|7]
SELECT a.id, t.id FROM a LEFT JOIN LATERAL (SELECT id FROM b WHERE b.k >= a.k ORDER BY id DESC LIMIT 2) t ON t.id < 7
  -- (id int4, id int8) [1|3, 2|3, 3|3, 4|null, 5|null, 5|null]
SELECT a.id, t.* FROM a, LATERAL (VALUES (a.k, 'k'), (a.id, 'id')) t(n, what) WHERE id < 3
  -- (id int4, n int4, what text) [1|1|id, 1|1|k, 2|1|k, 2|2|id]
SELECT a.id, c.value, t.n, u.m FROM a, c, LATERAL (SELECT a.id + c.value AS n) t, LATERAL (SELECT max(id) AS m FROM b WHERE b.id < t.n) u WHERE a.k = c.k
  -- (id int4, value int4, n int4, m int8) [1|1|2|1, 2|1|3|2]
SELECT a.id, t.* FROM a, LATERAL (SELECT b.id, x.value FROM b FULL JOIN (SELECT * FROM c WHERE value = a.id) x ON b.k = x.k WHERE b.id IS NULL OR x.value > 0) t
  -- (id int4, id int8, value int4) [1|1|1, 2|7|2, 3|null|3, 4|null|4]
SELECT a.id, t.n FROM c, a JOIN LATERAL (SELECT a.id + c.value AS n) t ON t.n = 2
  -- (id int4, n int4) [1|2]
SELECT a.id FROM a, (SELECT a.k) t
  -- error 42P01
SELECT z.name, (SELECT count(*) FROM spots s WHERE ST_Intersects(z.geom, s.geom)), (SELECT sum(n) FROM spots s WHERE ST_DWithin(z.geom, s.geom, 1) AND kind = 'owl') FROM zones z
  -- (name text, count int8, sum int8) [east|1|null, far|0|null, far|0|null, middle|2|5, unmapped|0|null, west|4|7]
SELECT s.id, ST_AsText(s.geom), (SELECT string_agg(name, ',' ORDER BY name) FROM zones z WHERE ST_Covers(z.geom, s.geom)) FROM spots s
  -- (id int4, st_astext text, string_agg text) [1|POINT(1 1)|west, 2|POINT(3 3)|middle,west, 3|POINT(3 3)|middle,west, 4|POINT(11 1.5)|east, 5|POINT(30 30)|null, 6|null|null, 7|POINT(4 1)|west]
SELECT s.id, (SELECT name FROM zones z WHERE ST_Intersects(z.geom, s.geom) ORDER BY ST_Area(z.geom) LIMIT 1) FROM spots s
  -- (id int4, name text) [1|west, 2|west, 3|west, 4|east, 5|null, 6|null, 7|west]
SELECT id FROM spots s WHERE kind = 'fox' OR EXISTS (SELECT FROM zones z WHERE ST_Contains(z.geom, s.geom) AND name <> 'west')
  -- (id int4) [2, 3, 4, 5, 6]
SELECT id FROM spots s WHERE 'middle' IN (SELECT name FROM zones z WHERE ST_Intersects(z.geom, s.geom))
  -- (id int4) [2, 3]
SELECT id FROM spots s WHERE id NOT IN (SELECT s.id FROM spots s JOIN zones z ON ST_Intersects(z.geom, s.geom))
  -- (id int4) [5, 6]
SELECT id FROM spots WHERE ST_Intersects(geom, (SELECT geom FROM zones WHERE name = 'middle'))
  -- (id int4) [2, 3]
SELECT id FROM spots WHERE ST_Within(geom, (SELECT ST_Union(geom) FROM zones WHERE id < 3))
  -- (id int4) [1, 2, 3]
SELECT name FROM zones z WHERE (SELECT count(*) FROM spots s WHERE ST_Intersects(z.geom, s.geom)) >= 2
  -- (name text) [middle, west]
SELECT z.name, t.* FROM zones z LEFT JOIN LATERAL (SELECT kind, count(*) FROM spots s WHERE ST_Intersects(z.geom, s.geom) GROUP BY kind ORDER BY 2 DESC, 1 LIMIT 1) t ON true
  -- (name text, kind text, count int8) [east|elk|1, far|null|null, far|null|null, middle|elk|1, unmapped|null|null, west|owl|3]
SELECT z.name, t.* FROM zones z CROSS JOIN LATERAL (SELECT id, s.geom <-> z.geom AS distance FROM spots s ORDER BY s.geom <-> z.geom, id LIMIT 2) t WHERE z.id <> 4
  -- (name text, id int4, distance float8) [east|4|0, east|7|6, middle|2|0, middle|3|0, unmapped|1|null, unmapped|2|null, west|1|0, west|2|0]
SELECT s.id, t.id FROM spots s LEFT JOIN LATERAL (SELECT id FROM spots o WHERE o.kind = s.kind AND o.id <> s.id AND o.n > 1 ORDER BY s.geom <-> o.geom, id DESC LIMIT 1) t ON true
  -- (id int4, id int4) [1|7, 2|7, 3|null, 4|3, 5|6, 6|null, 7|1]
SELECT s.id, (SELECT name FROM zones z ORDER BY ST_Distance(z.geom, s.geom), name LIMIT 1) FROM spots s
  -- (id int4, name text) [1|west, 2|middle, 3|middle, 4|east, 5|middle, 6|east, 7|west]
SELECT id FROM spots ORDER BY geom <-> 'SRID=4326;POINT(5 0)', id LIMIT 2
  -- (id int4) [7, 2]
SELECT a.id, t.* FROM a LEFT JOIN LATERAL (SELECT k, count(*) FROM b WHERE b.id > ANY (SELECT count(*) FROM c WHERE c.value <= a.id) AND k > 0 GROUP BY k) t ON true
  -- (id int4, k int4, count int8) [1|2|2, 1|4|1, 2|2|1, 2|4|1, 3|4|1, 4|4|1, 5|4|1, 5|4|1]
SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.k = a.k AND NOT EXISTS (SELECT FROM c WHERE c.k = b.k AND c.value <= a.id))
  -- (id int4) [1, 2, 4, 5, 5]
SELECT id, CASE WHEN k <> 2 THEN (SELECT w FROM b WHERE b.k = a.k) END FROM a
  -- (id int4, case numeric) [1|1.5, 2|1.5, 3|null, 4|null, 5|null, 5|null]
SELECT coalesce(id, (SELECT k FROM b)) FROM a WHERE id < 3
  -- (coalesce int4) [1, 2]
SELECT CASE WHEN id = 3 THEN (SELECT k FROM b) END FROM a
  -- error 21000
