SELECT a.id, b.id FROM a JOIN b ON a.k = b.k
  -- (id int4, id int8) [1|1, 2|1, 3|2, 3|3]
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND b.w > 2
  -- (id int4, id int8) [1|null, 2|null, 3|2, 4|null, 5|null, 5|null]
SELECT a.id, b.id FROM a RIGHT OUTER JOIN b ON a.k = b.k AND a.v > 10
  -- (id int4, id int8) [2|1, null|2, null|3, null|6, null|7]
SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k WHERE a.id IS NULL OR b.id IS NULL
  -- (id int4, id int8) [4|null, 5|null, 5|null, null|6, null|7]
SELECT count(*) FROM a, b CROSS JOIN c WHERE a.id < b.id
  -- (count int8) [60]
SELECT count(*), count(a.id), count(b.id) FROM a, b RIGHT JOIN c ON b.k = c.k
  -- (count int8, count int8, count int8) [24|24|12]
SELECT count(*), count(c.k) FROM nothing, b FULL JOIN c ON b.k = c.k
  -- (count int8, count int8) [0|0]
SELECT * FROM a JOIN b USING (k)
  -- (k int4, id int4, v int8, s text, id int8, w numeric, s varchar) [1|1|10|x|1|1.5|x, 1|2|20|y|1|1.5|x, 2|3|null|x|2|2.5|q, 2|3|null|x|3|null|y]
SELECT * FROM b NATURAL JOIN a
  -- (id int8, k int4, s varchar, w numeric, v int8) [1|1|x|1.5|10]
SELECT * FROM a NATURAL JOIN (SELECT 1 AS z) t WHERE id = 1
  -- (id int4, k int4, v int8, s text, z int4) [1|1|10|x|1]
SELECT k, a.k, b.k, c.k FROM a FULL JOIN b USING (k) FULL JOIN c USING (k) WHERE k > 2 ORDER BY k
  -- error 42702
SELECT k, count(*) FROM a RIGHT JOIN b USING (k) GROUP BY k HAVING k > 1
  -- (k int4, count int8) [2|2, 4|1]
SELECT a.*, w FROM a JOIN b USING (id, k) JOIN (SELECT 1 AS one) t ON one = k
  -- (id int4, k int4, v int8, s text, w numeric) [1|1|10|x|1.5]
SELECT a.id, b.id, c.value FROM a LEFT JOIN (b JOIN c ON b.k = c.k) ON a.k = b.k
  -- (id int4, id int8, value int4) [1|1|1, 2|1|1, 3|null|null, 4|null|null, 5|null|null, 5|null|null]
SELECT a.id, b.id, c.value FROM a LEFT JOIN b JOIN c ON b.k = c.k ON a.k = b.k
  -- (id int4, id int8, value int4) [1|1|1, 2|1|1, 3|null|null, 4|null|null, 5|null|null, 5|null|null]
SELECT j.k, j.value FROM (a JOIN c USING (k)) j
  -- (k int4, value int4) [1|1, 1|1]
SELECT * FROM (SELECT * FROM a JOIN b ON a.id = b.id) t
  -- (id int4, k int4, v int8, s text, id int8, k int4, w numeric, s varchar) [1|1|10|x|1|1|1.5|x, 2|1|20|y|2|2|2.5|q, 3|2|null|x|3|2|null|y]
SELECT count(*) FROM (SELECT a.id, b.id FROM a, b) t
  -- (count int8) [30]
SELECT a.id, t.one FROM a LEFT JOIN (SELECT k, 1 AS one FROM b) t ON a.k = t.k
  -- (id int4, one int4) [1|1, 2|1, 3|1, 3|1, 4|null, 5|null, 5|null]
SELECT p, q FROM a AS t(p, q, r, u) WHERE r = 10
  -- (p int4, q int4) [1|1]
SELECT x.id, y.id FROM a x JOIN a y ON x.k = y.k AND x.id < y.id
  -- (id int4, id int4) [1|2]
SELECT * FROM a JOIN b USING (v)
  -- error 42703
SELECT a.id, b.id FROM a JOIN b ON a.k = b.k AND b.k IN (SELECT k FROM c)
  -- (id int4, id int8) [1|1, 2|1]
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND b.k NOT IN (SELECT k FROM c WHERE k > 0)
  -- (id int4, id int8) [1|null, 2|null, 3|2, 3|3, 4|null, 5|null, 5|null]
SELECT a.id, b.id FROM a LEFT JOIN b ON b.id = (SELECT max(id) FROM b m WHERE m.k = a.k)
  -- (id int4, id int8) [1|1, 2|1, 3|3, 4|null, 5|null, 5|null]
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND EXISTS (SELECT FROM c WHERE c.value = a.id + b.id)
  -- (id int4, id int8) [1|1, 2|1, 3|null, 4|null, 5|null, 5|null]
WITH t AS (SELECT k, sum(v) AS total FROM a GROUP BY k), u(n) AS MATERIALIZED (SELECT max(total) FROM t) SELECT t.k, u.n FROM t, u WHERE total = n
  -- (k int4, n numeric) [3|40, null|40]
WITH a AS (SELECT id + 100 AS id FROM a) SELECT min(x.id), min(y.id) FROM a x, public.a y
  -- (min int4, min int4) [101|1]
WITH t AS (SELECT k FROM a) SELECT count(*) FROM t x JOIN t y USING (k)
  -- (count int8) [9]
SELECT * FROM (WITH t AS (SELECT 1 AS n) SELECT n FROM t UNION ALL SELECT n + 1 FROM t) u
  -- (n int4) [1, 2]
WITH t AS (SELECT id FROM a ORDER BY id DESC LIMIT 3) SELECT * FROM t ORDER BY id
  -- (id int4) [4, 5, 5]
SELECT k FROM a UNION SELECT k FROM b ORDER BY 1 DESC
  -- (k int4) [null, 4, 3, 2, 1]
SELECT id, s FROM a UNION ALL SELECT w, 'lit' FROM b UNION ALL SELECT NULL, NULL
  -- (id numeric, s text) [1.5|lit, 1|x, 2.5|lit, 20.0|lit, 2|y, 3|x, 4.0|lit, 4|null, 5|z, 5|z, null|lit, null|null]
SELECT NULL AS n UNION SELECT 1
  -- (n int4) [1, null]
SELECT 'a' UNION SELECT 'b' ORDER BY 1
  -- (?column? text) [a, b]
SELECT k FROM a INTERSECT SELECT k FROM b
  -- (k int4) [1, 2, null]
SELECT k FROM a EXCEPT SELECT k FROM b
  -- (k int4) [3]
SELECT k FROM a EXCEPT ALL SELECT k FROM b
  -- (k int4) [1, 3, 3]
SELECT k FROM a INTERSECT ALL SELECT k FROM a WHERE id <> 2
  -- (k int4) [1, 2, 3, 3, null]
SELECT 9 AS k UNION SELECT k FROM a INTERSECT SELECT k FROM c
  -- (k int4) [1, 9, null]
(SELECT id FROM a ORDER BY id LIMIT 2) UNION ALL (SELECT id FROM b ORDER BY id DESC LIMIT 1) ORDER BY id LIMIT 2 OFFSET 1
  -- (id int8) [2, 7]
SELECT id FROM a UNION SELECT id, k FROM b
  -- error 42601
SELECT id FROM a UNION SELECT s FROM b
  -- error 42804
SELECT z.name, s.id FROM zones z JOIN spots s ON z.geom && s.geom AND s.n > 1
  -- (name text, id int4) [middle|3, west|1, west|3, west|7]
SELECT z.name, count(s.id) FROM spots s RIGHT JOIN zones z ON ST_Contains(z.geom, s.geom) GROUP BY 1
  -- (name text, count int8) [east|1, far|0, middle|2, unmapped|0, west|3]
WITH owls AS (SELECT * FROM spots WHERE kind = 'owl'), big AS (SELECT name, geom AS area FROM zones WHERE ST_Area(geom) > 10) SELECT name, count(*) FROM owls, big WHERE ST_Within(geom, area) GROUP BY name
  -- (name text, count int8) [middle|1, west|2]
SELECT z.name, s.id FROM (SELECT name, ST_Buffer(geom, 1.5) AS geom FROM zones) z JOIN spots s ON ST_Intersects(z.geom, s.geom)
  -- (name text, id int4) [east|4, middle|1, middle|2, middle|3, middle|7, west|1, west|2, west|3, west|7]
SELECT * FROM a NATURAL JOIN b
  -- (id int8, k int4, s text, v int8, w numeric) [1|1|x|10|1.5]
SELECT k / 2 FROM a JOIN (SELECT 1.0 AS k) t USING (k)
  -- (?column? numeric) [0.50000000000000000000, 0.50000000000000000000]
SELECT k, count(*) FROM a LEFT JOIN b USING (k) JOIN c USING (k) GROUP BY a.k
  -- (k int4, count int8) [1|2]
SELECT a.k, k + 1 FROM a JOIN b USING (k) GROUP BY k ORDER BY k
  -- (k int4, ?column? int4) [1|2, 2|3]
SELECT count(*) FROM ST_MakeEnvelope(0, 0, 4, 4, 4326) AS box JOIN spots ON ST_Intersects(box, geom)
  -- (count int8) [4]
SELECT * FROM a t(p) WHERE p = 1
  -- (p int4, k int4, v int8, s text) [1|1|10|x]
WITH t(p) AS (SELECT id, k FROM a) SELECT * FROM t
  -- (p int4, k int4) [1|1, 2|1, 3|2, 4|null, 5|3, 5|3]
SELECT * FROM nothing t(p, q)
  -- error 42P10
