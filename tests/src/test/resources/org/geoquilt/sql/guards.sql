CREATE TABLE readings (id int, n int, t text, geom geometry)
  -- changed 0
INSERT INTO readings VALUES (1, 0, 'n/a', 'SRID=4326;POINT(1 1)'), (2, 2, '4', 'SRID=4326;POINT(1 1)'), (3, 3, '7', 'SRID=4326;POINT(3 3)'), (9, 0, 'none', 'SRID=4326;POINT(11 1)')
  -- changed 4
SELECT sum(6 / n) FILTER (WHERE n > 0) FROM generate_series(0, 3) n
  -- (sum int8) [11]
SELECT avg(t::int) FILTER (WHERE t <> 'n/a') FROM (VALUES ('4'), ('n/a')) v(t)
  -- (avg numeric) [4.0000000000000000]
SELECT count(DISTINCT 6 / n) FILTER (WHERE n > 0), sum(6 / n) FILTER (WHERE id = 3), count(*) FROM readings
  -- (count int8, sum int8, count int8) [2|2|4]
SELECT array_agg(id ORDER BY 6 / n) FILTER (WHERE n > 0), json_agg(t::int) FILTER (WHERE n > 0) FROM readings
  -- (array_agg _int4, json_agg json) [{3,2}|[4, 7]]
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY t::int) FILTER (WHERE n > 0) FROM readings
  -- (percentile_disc int4) [4]
SELECT id, sum(6 / n) FILTER (WHERE n > 0) OVER (ORDER BY id) FROM readings
  -- (id int4, sum int8) [1|null, 2|3, 3|5, 9|5]
SELECT sum(6 / n) FILTER (WHERE n > 0), sum(6 / n) FROM readings
  -- error 22012
SELECT sum(x) FILTER (WHERE n > 0) FROM (SELECT id, n, 6 / n x FROM readings) s
  -- (sum int8) [5]
SELECT z.name, count(*), sum(6 / r.n) FILTER (WHERE r.n > 0) FROM zones z JOIN readings r ON ST_Intersects(z.geom, r.geom) GROUP BY 1
  -- (name text, count int8, sum int8) [east|1|null, middle|1|2, west|3|5]
SELECT count(*), max(6 / (z.id - 1)) FILTER (WHERE z.id > 1) FROM zones z JOIN readings r ON ST_Intersects(z.geom, r.geom)
  -- (count int8, max int4) [5|6]
SELECT n, sum(6 / n) FILTER (WHERE n > 0) FROM readings GROUP BY ROLLUP (n)
  -- (n int4, sum int8) [0|null, 2|3, 3|2, null|5]
SELECT sum((SELECT sum(a.id / n) FROM a)) FILTER (WHERE n > 0) FROM readings
  -- (sum numeric) [12]
SELECT id, (SELECT sum(6 / n) FILTER (WHERE n > 0) FROM readings r WHERE r.id <= a.id) FROM a
  -- (id int4, sum int8) [1|null, 2|3, 3|5, 4|5, 5|5, 5|5]
SELECT id, CASE WHEN n > 0 THEN (SELECT count(*) FROM a WHERE a.id > 6 / n) END FROM readings
  -- (id int4, case int8) [1|null, 2|3, 3|4, 9|null]
SELECT id, CASE n WHEN 0 THEN false ELSE EXISTS (SELECT FROM a WHERE a.id = t::int) END FROM readings
  -- (id int4, exists bool) [1|f, 2|t, 3|f, 9|f]
SELECT id, coalesce(nullif(n = 0, false), 6 / n IN (SELECT id FROM a)) FROM readings
  -- (id int4, coalesce bool) [1|t, 2|t, 3|t, 9|t]
SELECT id, CASE WHEN n = 0 THEN 0 ELSE (SELECT sum(x::int) FROM unnest(ARRAY[t]) x) END FROM readings
  -- (id int4, sum int8) [1|0, 2|4, 3|7, 9|0]
SELECT id, (SELECT t::int FROM readings r WHERE r.id = b.id) FROM b WHERE id > 1
  -- (id int8, t int4) [2|4, 3|7, 6|null, 7|null]
SELECT id, (SELECT sum(6 / n) FROM readings r WHERE r.id = b.id) FROM b WHERE id > 1
  -- (id int8, sum int8) [2|3, 3|2, 6|null, 7|null]
SELECT id, (SELECT sum(6 / n) FROM readings r WHERE r.id = b.id) FROM b
  -- error 22012
SELECT id, (SELECT t::int FROM readings r WHERE r.id = b.id) FROM b
  -- error 22P02
SELECT id, ARRAY(SELECT t::int FROM readings r WHERE r.id = b.id), (SELECT 6 / n FROM readings r WHERE r.id = b.id LIMIT 1) FROM b WHERE id > 1
  -- (id int8, array _int4, ?column? int4) [2|{4}|3, 3|{7}|2, 6|{}|null, 7|{}|null]
SELECT b.id, x FROM b LEFT JOIN (SELECT id, 6 / n x FROM readings) s ON s.id = b.id WHERE b.id > 1
  -- (id int8, x int4) [2|3, 3|2, 6|null, 7|null]
SELECT b.id, x FROM b JOIN (SELECT id, 6 / n x FROM readings) s ON s.id = b.id WHERE b.id > 1
  -- (id int8, x int4) [2|3, 3|2]
SELECT * FROM (SELECT t::int x FROM readings WHERE n > 0) s WHERE x > 4
  -- (x int4) [7]
SELECT * FROM (SELECT r.t FROM readings r JOIN b ON b.id = r.id AND b.k = 2 OFFSET 0) s WHERE t::int > 4
  -- (t text) [7]
WITH s AS MATERIALIZED (SELECT r.t FROM readings r JOIN b ON b.id = r.id AND b.k = 2) SELECT * FROM s WHERE t::int > 4
  -- (t text) [7]
SELECT 6 / (3 - n) FROM generate_series(1, 5) n LIMIT 2
  -- (?column? int4) [3, 6]
SELECT count(DISTINCT a) BETWEEN 400 AND 900 AND count(DISTINCT b) BETWEEN 400 AND 900 FROM generate_series(1, 1000) a JOIN generate_series(1, 1000) b ON random() < 0.001
  -- (?column? bool) [t]
CREATE TABLE many AS SELECT i AS id, i % 2 AS k, ST_MakeEnvelope(i % 20, 0, i % 20 + 50, 50) AS geom FROM generate_series(1, 200) i
  -- changed 200
SELECT count(DISTINCT x.id), count(DISTINCT y.id), count(*) BETWEEN 19000 AND 21000 FROM many x JOIN many y ON random() < 0.5
  -- (count int8, count int8, ?column? bool) [200|200|t]
SELECT count(DISTINCT x.id), count(DISTINCT y.id), count(*) BETWEEN 19000 AND 21000 FROM many x LEFT JOIN many y ON ST_Intersects(x.geom, y.geom) AND random() < 0.5
  -- (count int8, count int8, ?column? bool) [200|200|t]
SELECT max(n) < 190 FROM (SELECT count(*) n FROM many x JOIN many y ON x.k + floor(random() * 2) * 2 = y.k * 3 % 3 GROUP BY x.id) s
  -- (?column? bool) [t]
SELECT count(*) BETWEEN 50 AND 150 FROM many x WHERE EXISTS (SELECT FROM c WHERE c.value = x.k + 1 AND random() < 0.5)
  -- (?column? bool) [t]
SELECT count(*) BETWEEN 50 AND 150 FROM many x WHERE NOT EXISTS (SELECT FROM many y WHERE y.id = 1 AND ST_Intersects(x.geom, y.geom) AND random() < 0.5)
  -- (?column? bool) [t]
SELECT count(DISTINCT (SELECT sum(random()) FROM c WHERE c.value = x.k + 1)) FROM many x
  -- (count int8) [200]
SELECT count(DISTINCT (SELECT max(r) FROM (SELECT random() r FROM c) s WHERE x.k = x.k)) FROM many x
  -- (count int8) [200]
SELECT count(DISTINCT r), bool_and(r = s.r), count(*) FILTER (WHERE r < 0.5) FROM many x, LATERAL (SELECT random() * 0.5 + 0.5 + 0 * x.id r) s
  -- (count int8, bool_and bool, count int8) [200|t|0]
SELECT bool_and(p = q), max(p) < 0.5 FROM many x, LATERAL (SELECT r p, r q FROM (SELECT random() r FROM many y WHERE y.k = x.k) u ORDER BY r LIMIT 1) s
  -- (bool_and bool, ?column? bool) [t|t]
SELECT count(CASE floor(random() * 2) WHEN 0 THEN 'a' WHEN 1 THEN 'b' END), count(*) FILTER (WHERE nullif(floor(random() * 2), 0) = 0) FROM many
  -- (count int8, count int8) [200|0]
SELECT bool_and(floor(random() * 2) NOT IN (SELECT 2)), bool_and(floor(random() * 2) IN (SELECT k FROM many y WHERE y.id <> x.id)) FROM many x
  -- (bool_and bool, bool_and bool) [t|t]
SELECT corr(random(), random()) < 0.9, count(6 / k) FILTER (WHERE k > 0 AND random() < 0.5) BETWEEN 20 AND 80, count(*) FROM many
  -- (?column? bool, ?column? bool, count int8) [t|t|200]
SELECT count(*) FROM (SELECT array_agg(1 / k) FILTER (WHERE k > 0 AND random() < 0.5) x FROM many) s, unnest(x) e WHERE e IS NULL
  -- (count int8) [0]
SELECT count(*) FROM (SELECT floor(random() * 2) FROM many GROUP BY floor(random() * 2)) s
  -- (count int8) [2]
SELECT count(*) FROM generate_series(1, 3) GROUP BY GROUPING SETS ((), GROUPING SETS ((), GROUPING SETS (())))
  -- (count int8) [3, 3, 3]
SELECT k, s, count(*), grouping(k, s) FROM a GROUP BY GROUPING SETS ((k), (k), GROUPING SETS (ROLLUP (s), CUBE (k, s)))
  -- (k int4, s text, count int8, grouping int4) [1|null|2|1, 1|null|2|1, 1|null|2|1, 1|x|1|0, 1|y|1|0, 2|null|1|1, 2|null|1|1, 2|null|1|1, 2|x|1|0, 3|null|2|1, 3|null|2|1, 3|null|2|1, 3|z|2|0, null|null|1|0, null|null|1|1, null|null|1|1, null|null|1|1, null|null|1|2, null|null|1|2, null|null|6|3, null|null|6|3, null|x|2|2, null|x|2|2, null|y|1|2, null|y|1|2, null|z|2|2, null|z|2|2]
SELECT (SELECT max((SELECT y FROM generate_series(1, 3) y WHERE y = x))) FROM generate_series(1, 3) x
  -- (max int4) [3]
SELECT k, (SELECT s FROM b WHERE b.id = max(a.id)) FROM a GROUP BY k
  -- (k int4, s varchar) [1|q, 2|y, 3|null, null|null]
SELECT k FROM a GROUP BY k HAVING EXISTS (SELECT FROM b WHERE w = sum(v))
  -- (k int4) []
SELECT (SELECT sum(a.id + b.id) FROM b), (SELECT count(*) FROM b WHERE EXISTS (SELECT FROM c WHERE value = a.id)) FROM a
  -- (sum numeric, count int8) [24|5, 29|5, 34|5, 39|5, 44|0, 44|0]
SELECT k, (SELECT (SELECT count(v) + count(*) + max(w) FROM c) FROM b), (SELECT min(v)) FROM a GROUP BY k ORDER BY (SELECT max(a.id)), 1
  -- (k int4, ?column? numeric, min int8) [1|26.0|10, 2|24.0|null, null|25.0|40, 3|26.0|20]
SELECT (SELECT max(y) FROM (SELECT a.id y) s), (WITH w(v) AS (SELECT 1) SELECT sum(v) FROM w) FROM a
  -- (max int4, sum int8) [1|1, 2|1, 3|1, 4|1, 5|1, 5|1]
SELECT (SELECT count(*) FILTER (WHERE a.k = 1) FROM b LIMIT 1) FROM a
  -- (count int8) [2]
SELECT id FROM a WHERE 1 = (SELECT max(a.id))
  -- error 42803
SELECT * FROM a, LATERAL (SELECT max(a.id)) s
  -- error 42803
SELECT id, (SELECT max(a.v)) FROM a
  -- error 42803
SELECT k, max(id) IN (SELECT min(v) / 10 FROM c), (SELECT x FROM generate_series(1, max(id)) x ORDER BY x DESC LIMIT 1) FROM a GROUP BY k
  -- (k int4, ?column? bool, x int4) [1|f|2, 2|null|3, 3|f|5, null|t|4]
SELECT id, (SELECT sum(x) FROM (SELECT k x UNION SELECT 1) u) FROM a WHERE random() < 2
  -- (id int4, sum int8) [1|1, 2|1, 3|3, 4|1, 5|4, 5|4]
SELECT id, (SELECT to_jsonb(a)), (SELECT (SELECT a.*::text)) t, (SELECT ROW(0, a.*)) FROM a WHERE id < 3
  -- (id int4, to_jsonb jsonb, t text, row record) [1|{"k": 1, "s": "x", "v": 10, "id": 1}|(1,1,10,x)|(0,1,1,10,x), 2|{"k": 1, "s": "y", "v": 20, "id": 2}|(2,1,20,y)|(0,2,1,20,y)]
SELECT id, key, value FROM b, json_each_text(to_json(b)) WHERE id = 1
  -- (id int8, key text, value text) [1|id|1, 1|k|1, 1|s|x, 1|w|1.5]
SELECT s.* FROM a, LATERAL (SELECT a.*, 1 FROM b LIMIT 1) s
  -- (id int4, k int4, v int8, s text, ?column? int4) [1|1|10|x|1, 2|1|20|y|1, 3|2|null|x|1, 4|null|40|null|1, 5|3|20|z|1, 5|3|20|z|1]
SELECT x, (SELECT to_json(s)) FROM generate_series(1, 2) x LEFT JOIN (SELECT NULL::int y) s ON x = 1
  -- (x int4, to_json json) [1|{"y":null}, 2|null]
SELECT (SELECT max(x + id) FROM a x) FROM (VALUES (10)) v(x)
  -- (max int4) [15]
SELECT k AS one, k AS two, count(*) FROM a GROUP BY one, ROLLUP (two)
  -- (one int4, two int4, count int8) [1|1|2, 1|null|2, 2|2|1, 2|null|1, 3|3|2, 3|null|2, null|null|1, null|null|1]
SELECT k, k, k + 1 AS n, count(*) FROM a GROUP BY 1, 2, n ORDER BY 1
  -- (k int4, k int4, n int4, count int8) [1|1|2|2, 2|2|3|1, 3|3|4|2, null|null|null|1]
SELECT k, grouping(k), (SELECT grouping(a.k)), count(*) FROM a JOIN b USING (k) GROUP BY ROLLUP (k)
  -- (k int4, grouping int4, grouping int4, count int8) [1|0|0|2, 2|0|0|2, null|1|1|4]
SELECT count(*) FROM a JOIN b ON to_jsonb(a) -> 'k' = to_jsonb(b) -> 'k'
  -- (count int8) [5]
SELECT (SELECT a) IS NULL, (SELECT b) FROM a
  -- error 42703
SELECT k, k FROM a GROUP BY 1, 2 HAVING k > 1 ORDER BY k
  -- (k int4, k int4) [2|2, 3|3]
SELECT 'x', 'x', count(*) FROM a GROUP BY 1, 2
  -- (?column? text, ?column? text, count int8) [x|x|6]
SELECT count(DISTINCT r) FROM (SELECT ARRAY(SELECT random() FROM generate_series(1, 2 + k)) r FROM many) s
  -- (count int8) [200]
SELECT count(DISTINCT r) FROM (SELECT ARRAY(SELECT random() FROM generate_series(1, 2) WHERE k = k) r FROM many) s
  -- (count int8) [200]
SELECT max(c) FROM (SELECT count(*) c FROM (SELECT * FROM many LIMIT 10) s GROUP BY ROLLUP (k)) t
  -- (max int8) [10]
SELECT k FROM a WHERE k = 1 OR EXISTS (SELECT FROM b WHERE b.k < 6 / (a.k - 1))
  -- (k int4) [1, 1, 2, 3, 3]
SELECT k, k > 1 AND (SELECT count(*) > 0 FROM b WHERE b.k < 6 / (a.k - 1)) FROM a
  -- (k int4, ?column? bool) [1|f, 1|f, 2|t, 3|t, 3|t, null|f]
SELECT a.k, i FROM a, generate_series(1, 2 / (a.k - 1)) i WHERE a.k > 1
  -- (k int4, i int4) [2|1, 2|2, 3|1, 3|1]
SELECT a.k, x FROM a, LATERAL (SELECT 6 / (a.k - 1) x FROM b ORDER BY 1 LIMIT 1) l WHERE a.k > 1
  -- (k int4, x int4) [2|6, 3|3, 3|3]
SELECT * FROM (SELECT k, sum(6 / (k - 1)) OVER (PARTITION BY k) FROM a) s WHERE k > 1
  -- (k int4, sum int8) [2|6, 3|6, 3|6]
SELECT k FROM (SELECT k, 6 / (k - 1), sum(6 / (k - 1)) OVER () FROM a) s
  -- (k int4) [1, 1, 2, 3, 3, null]
SELECT id, e::text FROM (VALUES (1, '[2, 1]'::jsonb), (2, '{}')) v(id, j), jsonb_array_elements(j) e, generate_series(1, id) WHERE jsonb_typeof(j) = 'array' AND id > 0
  -- (id int4, e text) [1|1, 1|2]
SELECT * FROM (SELECT k, i FROM a, generate_series(1, 2 / (k - 1)) i) s WHERE k > 1
  -- (k int4, i int4) [2|1, 2|2, 3|1, 3|1]
SELECT k, n FROM a JOIN LATERAL (SELECT a.id k, 1 n) l USING (k) WHERE k > 0
  -- (k int4, n int4) [1|1]
SELECT to_json(x), (SELECT to_json(x)), to_json(y), to_json(z) FROM a x(p, q) LEFT JOIN b y(r) ON p = r, (SELECT * FROM c WHERE k = 1) z(u) WHERE p = 1
  -- (to_json json, to_json json, to_json json, to_json json) [{"id":1,"k":1,"v":10,"s":"x"}|{"id":1,"k":1,"v":10,"s":"x"}|{"id":1,"k":1,"w":1.5,"s":"x"}|{"u":1,"day":"2020-01-01","Mixed Case":"p","value":1}]
WITH w AS (SELECT k FROM c WHERE k = 1) SELECT to_json(x), to_json(y) FROM w x(p) LEFT JOIN (SELECT * FROM c) y(q) ON p = q
  -- (to_json json, to_json json) [{"p":1}|{"q":1,"day":"2020-01-01","Mixed Case":"p","value":1}]
SELECT CASE WHEN i > 1 THEN generate_series(1, 3) ELSE 0 END FROM generate_series(1, 2) i
  -- error 0A000
SELECT CASE i WHEN 1 THEN 0 ELSE 1 + unnest(ARRAY[1, 2]) END FROM generate_series(1, 2) i
  -- error 0A000
SELECT coalesce(i, generate_series(1, 3)) FROM generate_series(1, 2) i
  -- error 0A000
SELECT generate_series(1, CASE WHEN i > 1 THEN coalesce(i, 0) ELSE 0 END) AS n FROM generate_series(1, 2) i
  -- (n int4) [1, 2]
