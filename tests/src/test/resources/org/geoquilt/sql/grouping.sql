SELECT count(*), count(v), sum(k), sum(v), avg(k), min(s), max(v), count(DISTINCT v), count(1) FROM a
  -- (count int8, count int8, sum int8, sum numeric, avg numeric, min text, max int8, count int8, count int8) [6|5|10|110|2.0000000000000000|x|40|3|6]
SELECT count(*), sum(k), max(k) FROM nothing
  -- (count int8, sum int8, max int4) [0|null|null]
SELECT k, count(*) FILTER (WHERE v > 10), sum(v) FILTER (WHERE s = 'x') FROM a GROUP BY k
  -- (k int4, count int8, sum numeric) [1|1|10, 2|0|null, 3|2|null, null|1|null]
SELECT string_agg(s, ',' ORDER BY id DESC), string_agg(DISTINCT s, '-' ORDER BY s), array_agg(v ORDER BY v NULLS FIRST, id) FROM a
  -- (string_agg text, string_agg text, array_agg _int8) [z,z,x,y,x|x-y-z|{NULL,10,20,20,20,40}]
SELECT string_agg(s, '') FROM (SELECT s FROM a ORDER BY id DESC) t
  -- (string_agg text) [zzxyx]
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY v), percentile_disc(0.25) WITHIN GROUP (ORDER BY v DESC) FROM a
  -- (percentile_cont float8, percentile_disc int8) [20|20]
SELECT k + 1 AS next, count(*) FROM a GROUP BY next
  -- (next int4, count int8) [2|2, 3|1, 4|2, null|1]
SELECT k % 2 AS k, count(*) FROM a GROUP BY k
  -- (k int4, count int8) [0|1, 1|2, 1|2, null|1]
SELECT k % 2, count(*) FROM a GROUP BY 1
  -- (?column? int4, count int8) [0|1, 1|4, null|1]
SELECT (a.k + 1) * 2, 'lit' AS l, count(*) FROM a GROUP BY k + 1, l
  -- (?column? int4, l text, count int8) [4|lit|2, 6|lit|1, 8|lit|2, null|lit|1]
SELECT k, k, count(*) FROM a GROUP BY k, 1, 2
  -- (k int4, k int4, count int8) [1|1|2, 2|2|1, 3|3|2, null|null|1]
SELECT *, count(*) FROM nothing GROUP BY 1
  -- (k int4, count int8) []
SELECT date_trunc('month', day)::date AS month, count(*) FROM c GROUP BY date_trunc('month', day) ORDER BY month
  -- (month date, count int8) [2020-01-01|2, 2020-02-01|1, null|1]
SELECT k FROM a GROUP BY k HAVING sum(v) > 25 AND count(*) > 1
  -- (k int4) [1, 3]
SELECT 1 FROM a HAVING count(*) > 100
  -- (?column? int4) []
SELECT 1 FROM a HAVING true
  -- (?column? int4) [1]
SELECT count(*) FROM a GROUP BY ()
  -- (count int8) [6]
SELECT k, s, count(*) FROM a GROUP BY ROLLUP (k, s)
  -- (k int4, s text, count int8) [1|null|2, 1|x|1, 1|y|1, 2|null|1, 2|x|1, 3|null|2, 3|z|2, null|null|1, null|null|1, null|null|6]
SELECT k, s, sum(v) FROM a GROUP BY GROUPING SETS ((k), (s), ())
  -- (k int4, s text, sum numeric) [1|null|30, 2|null|null, 3|null|40, null|null|110, null|null|40, null|null|40, null|x|10, null|y|20, null|z|40]
SELECT k, s, count(*) FROM a WHERE id < 3 GROUP BY k, CUBE (s)
  -- (k int4, s text, count int8) [1|null|2, 1|x|1, 1|y|1]
SELECT k, s, count(*) FROM a GROUP BY (k, s)
  -- (k int4, s text, count int8) [1|x|1, 1|y|1, 2|x|1, 3|z|2, null|null|1]
SELECT k, sum(v) AS v FROM a GROUP BY k ORDER BY sum(v) DESC, k
  -- (k int4, v numeric) [2|null, 3|40, null|40, 1|30]
SELECT id, -v AS v FROM a ORDER BY v, id
  -- (id int4, v int8) [4|-40, 2|-20, 5|-20, 5|-20, 1|-10, 3|null]
SELECT id, -v AS v FROM a ORDER BY v + 0, id
  -- (id int4, v int8) [1|-10, 2|-20, 5|-20, 5|-20, 4|-40, 3|null]
SELECT id, -v AS v FROM a ORDER BY a.v DESC, id
  -- (id int4, v int8) [3|null, 4|-40, 2|-20, 5|-20, 5|-20, 1|-10]
SELECT id AS k, k AS id FROM a ORDER BY id NULLS FIRST, k DESC
  -- (k int4, id int4) [4|null, 2|1, 1|1, 3|2, 5|3, 5|3]
SELECT a.* FROM a JOIN b ON a.id = b.id ORDER BY id DESC
  -- (id int4, k int4, v int8, s text) [3|2|null|x, 2|1|20|y, 1|1|10|x]
SELECT s FROM a ORDER BY v DESC NULLS LAST, id
  -- (s text) [null, y, z, z, x, x]
SELECT k FROM a GROUP BY k ORDER BY count(*) DESC, max(v), k
  -- (k int4) [1, 3, null, 2]
SELECT id, id FROM a ORDER BY id, 1, 2 DESC
  -- (id int4, id int4) [1|1, 2|2, 3|3, 4|4, 5|5, 5|5]
SELECT id FROM a ORDER BY id OFFSET 1 LIMIT 1 + 1
  -- (id int4) [2, 3]
SELECT id FROM a ORDER BY id OFFSET 4 ROWS FETCH FIRST ROW ONLY
  -- (id int4) [5]
SELECT id FROM a ORDER BY id LIMIT NULL OFFSET '3'
  -- (id int4) [4, 5, 5]
SELECT id FROM a LIMIT 0
  -- (id int4) []
SELECT count(*) FROM (SELECT id FROM a LIMIT ALL) t
  -- (count int8) [6]
SELECT * FROM (SELECT id FROM a ORDER BY v DESC, id) t LIMIT 1
  -- (id int4) [3]
SELECT DISTINCT k, s FROM a ORDER BY s, 1
  -- (k int4, s text) [1|x, 2|x, 1|y, 3|z, null|null]
SELECT DISTINCT k, k FROM a ORDER BY 1
  -- (k int4, k int4) [1|1, 2|2, 3|3, null|null]
SELECT DISTINCT k % 2 FROM a ORDER BY k % 2 DESC
  -- (?column? int4) [null, 1, 0]
SELECT DISTINCT count(*) FROM a GROUP BY k ORDER BY 1
  -- (count int8) [1, 2]
SELECT DISTINCT * FROM a
  -- (id int4, k int4, v int8, s text) [1|1|10|x, 2|1|20|y, 3|2|null|x, 4|null|40|null, 5|3|20|z]
SELECT DISTINCT ST_AsText(geom) FROM (SELECT DISTINCT geom FROM spots) t
  -- (st_astext text) [POINT(1 1), POINT(11 1.5), POINT(3 3), POINT(30 30), POINT(4 1), null]
SELECT DISTINCT ON (k) k, id FROM a ORDER BY k, id DESC
  -- (k int4, id int4) [1|2, 2|3, 3|5, null|4]
SELECT DISTINCT ON (1) k % 2 AS parity, id FROM a ORDER BY parity DESC, id LIMIT 2
  -- (parity int4, id int4) [null|4, 1|1]
SELECT count(*) FROM (SELECT DISTINCT ON (s) id FROM a) t
  -- (count int8) [4]
SELECT DISTINCT ON (count(*)) count(*), k FROM a GROUP BY k ORDER BY count(*), k
  -- (count int8, k int4) [1|2, 2|1]
SELECT DISTINCT ON (s.id) s.id, z.name FROM spots s JOIN zones z ON ST_Intersects(z.geom, s.geom) ORDER BY s.id, ST_Area(z.geom) DESC
  -- (id int4, name text) [1|west, 2|middle, 3|middle, 4|east, 7|west]
SELECT id, row_number() OVER (ORDER BY id), rank() OVER (ORDER BY v), dense_rank() OVER (ORDER BY v), sum(v) OVER (PARTITION BY k), count(*) OVER () FROM a WHERE id < 5
  -- (id int4, row_number int8, rank int8, dense_rank int8, sum numeric, count int8) [1|1|1|1|30|4, 2|2|2|2|30|4, 3|3|4|4|null|4, 4|4|3|3|40|4]
SELECT id, sum(v) OVER (ORDER BY v), sum(v) OVER (ORDER BY id ROWS 1 PRECEDING), avg(v) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), count(*) OVER (ORDER BY v DESC RANGE BETWEEN 10 PRECEDING AND CURRENT ROW) FROM a WHERE id < 5
  -- (id int4, sum numeric, sum numeric, avg numeric, count int8) [1|10|10|15.0000000000000000|2, 2|30|30|15.0000000000000000|1, 3|70|20|30.0000000000000000|1, 4|70|40|40.0000000000000000|1]
SELECT id, lag(v) OVER w, lead(v, 2, 0) OVER w, first_value(s) OVER w, ntile(2) OVER w, last_value(s) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING), count(*) FILTER (WHERE k = 1) OVER w FROM a WHERE id < 5 WINDOW w AS (ORDER BY id)
  -- (id int4, lag int8, lead int8, first_value text, ntile int4, last_value text, count int8) [1|null|null|x|1|null|1, 2|10|40|x|1|null|2, 3|20|0|x|2|null|2, 4|null|0|x|2|null|2]
SELECT value, sum(value) OVER (ORDER BY day RANGE INTERVAL '2 days' PRECEDING) FROM c
  -- (value int4, sum int8) [1|1, 2|3, 3|3, 4|4]
SELECT k, count(*), round(100.0 * count(*) / sum(count(*)) OVER (), 1), rank() OVER (ORDER BY sum(v) DESC) FROM a GROUP BY k
  -- (k int4, count int8, round numeric, rank int8) [1|2|33.3|4, 2|1|16.7|1, 3|2|33.3|2, null|1|16.7|2]
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY k ORDER BY id DESC) AS n FROM a) t WHERE n = 1
  -- (id int4) [2, 3, 4, 5]
SELECT id FROM a ORDER BY rank() OVER (ORDER BY v DESC), id
  -- (id int4) [3, 4, 2, 5, 5, 1]
SELECT id, count(*) FROM a
  -- error 42803
SELECT s FROM a GROUP BY k
  -- error 42803
SELECT 1 FROM a WHERE count(*) > 1
  -- error 42803
SELECT sum(count(*)) FROM a
  -- error 42803
SELECT count(*) FROM a GROUP BY 1
  -- error 42803
SELECT id FROM a ORDER BY 2
  -- error 42P10
SELECT id FROM a ORDER BY 'x'
  -- error 42601
SELECT id AS x, k AS x FROM a ORDER BY x
  -- error 42702
SELECT DISTINCT k FROM a ORDER BY id
  -- error 42P10
SELECT id FROM a WHERE rank() OVER () = 1
  -- error 42P20
SELECT rank() OVER nope FROM a
  -- error 42704
SELECT id FROM a LIMIT -1
  -- error 2201W
SELECT sum(s) FROM a
  -- error 42883
SELECT DISTINCT x FROM (VALUES (1), (1), (2)) t(x)
  -- (x int4) [1, 2]
SELECT g % 2 FROM generate_series(1, 5) g GROUP BY 1
  -- (?column? int4) [0, 1]
SELECT DISTINCT unnest(ARRAY[1, 1])
  -- (unnest int4) [1]
SELECT count(*), 1 FROM (SELECT 1 FROM (VALUES (1), (2)) v) t
  -- (count int8, ?column? int4) [2|1]
SELECT 1 FROM (SELECT generate_series(1, count(*)) FROM a) t
  -- (?column? int4) [1, 1, 1, 1, 1, 1]
SELECT DISTINCT x FROM (SELECT k, generate_series(1, 2) / 3 AS x FROM a GROUP BY k) t
  -- (x int4) [0]
SELECT coalesce(s, 'all'), grouping(s, k), count(*) FROM a GROUP BY ROLLUP (s, k) HAVING grouping(k) = 1 ORDER BY grouping(s), 1
  -- (coalesce text, grouping int4, count int8) [all|1|1, x|1|2, y|1|1, z|1|2, all|3|6]
SELECT count(*) FROM nothing GROUP BY ROLLUP (k)
  -- (count int8) [0]
SELECT grouping(id) FROM a GROUP BY k
  -- error 42803
SELECT z.name, count(s.*), count(s) FROM zones z LEFT JOIN spots s ON ST_Intersects(z.geom, s.geom) GROUP BY 1
  -- (name text, count int8, count int8) [east|1|1, far|0|0, middle|2|2, unmapped|0|0, west|4|4]
SELECT floor(ST_X(geom) / 2) x, floor(ST_Y(geom) / 2) y, count(*) c FROM spots GROUP BY x, y ORDER BY c DESC, x, y
  -- (x float8, y float8, c int8) [1|1|2, 0|0|1, 2|0|1, 5|0|1, 15|15|1, null|null|1]
SELECT z.name, ST_AsText(z.geom), count(*) FROM zones z JOIN spots s ON ST_Intersects(z.geom, s.geom) GROUP BY z.name, z.geom
  -- (name text, st_astext text, count int8) [east|POLYGON((10 0,10 2,12 2,12 0,10 0))|1, middle|POLYGON((2 2,2 8,8 8,8 2,2 2))|2, west|POLYGON((0 0,0 4,4 4,4 0,0 0))|4]
SELECT FROM c HAVING EXISTS (SELECT FROM b WHERE b.id = c.value)
  -- error 42803
SELECT id, k, s, grouping(k) FROM keyed GROUP BY id, ROLLUP (k)
  -- (id int4, k int4, s text, grouping int4) [1|1|x|0, 1|null|x|1, 2|1|y|0, 2|null|y|1, 3|null|x|0, 3|null|x|1]
SELECT * FROM keyed t GROUP BY t.id, GROUPING SETS ((k, s), ())
  -- (id int4, k int4, s text) [1|1|x, 1|null|null, 2|1|y, 2|null|null, 3|null|null, 3|null|x]
SELECT id, k::int FROM keyed GROUP BY id, ROLLUP (k::int)
  -- (id int4, k int4) [1|1, 1|null, 2|1, 2|null, 3|null, 3|null]
SELECT id, k, k::bigint AS wide FROM keyed GROUP BY id, ROLLUP (k::bigint)
  -- (id int4, k int4, wide int8) [1|1|1, 1|1|null, 2|1|1, 2|1|null, 3|null|null, 3|null|null]
SELECT id, k FROM keyed GROUP BY id, k::int
  -- (id int4, k int4) [1|1, 2|1, 3|null]
SELECT id, k FROM keyed GROUP BY (id, s)
  -- (id int4, k int4) [1|1, 2|1, 3|null]
SELECT id, k, s FROM keyed GROUP BY GROUPING SETS ((id, k), id)
  -- (id int4, k int4, s text) [1|1|x, 1|null|x, 2|1|y, 2|null|y, 3|null|x, 3|null|x]
SELECT id, k FROM keyed GROUP BY CUBE (id, s)
  -- error 42803
SELECT k, (percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY v))::text FROM a GROUP BY k
  -- (k int4, percentile_cont text) [1|{12.5,15}, 2|null, 3|{20,20}, null|{40,40}]
SELECT k, (percentile_disc(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY s) FILTER (WHERE id > 2))::text FROM a GROUP BY k
  -- (k int4, percentile_disc text) [1|null, 2|{x,x}, 3|{z,z}, null|null]
SELECT percentile_cont(k / 4.0) WITHIN GROUP (ORDER BY v) FROM a
  -- error 42803
SELECT percentile_cont(k / 4.0) WITHIN GROUP (ORDER BY v) FROM a GROUP BY k, ROLLUP (s)
  -- (percentile_cont float8) [10, 12.5, 20, 20, 20, null, null, null, null]
SELECT id, percentile_cont(k / 4.0) WITHIN GROUP (ORDER BY id) FROM keyed GROUP BY id
  -- (id int4, percentile_cont float8) [1|1, 2|2, 3|null]
SELECT w, w::numeric AS bare, count(*) FROM b GROUP BY ROLLUP (w, w::numeric)
  -- (w numeric, bare numeric, count int8) [1.5|1.5|1, 1.5|null|1, 2.5|2.5|1, 2.5|null|1, 20.0|20.0|1, 20.0|null|1, 4.0|4.0|1, 4.0|null|1, null|null|1, null|null|1, null|null|5]
SELECT s, s::varchar(3) AS same, count(*) FROM b GROUP BY ROLLUP (s, s::varchar(3))
  -- (s varchar, same varchar, count int8) [null|null|1, null|null|1, null|null|5, q|q|1, q|q|1, x|x|1, x|x|1, y|y|1, y|y|1, z|z|1, z|z|1]
SELECT id, k, grouping(k::int) FROM keyed GROUP BY id, CUBE (k::int, s)
  -- (id int4, k int4, grouping int4) [1|1|0, 1|1|0, 1|null|1, 1|null|1, 2|1|0, 2|1|0, 2|null|1, 2|null|1, 3|null|0, 3|null|0, 3|null|1, 3|null|1]
SELECT id, s FROM keyed GROUP BY id, ROLLUP (s COLLATE "default")
  -- (id int4, s text) [1|null, 1|x, 2|null, 2|y, 3|null, 3|x]
SELECT percentile_cont(k / 4.0) WITHIN GROUP (ORDER BY v) FROM a GROUP BY k, ROLLUP (k + 1)
  -- (percentile_cont float8) [12.5, 12.5, 20, 20, null, null, null, null]
SELECT n, ST_ClusterKMeans(g, 1) OVER () AS one, ST_ClusterKMeans(g, 0) OVER () AS zero FROM (VALUES (1, NULL::geometry), (2, 'POINT EMPTY'), (3, 'POINT(1 1)')) v (n, g)
  -- (n int4, one int4, zero int4) [1|-1|null, 2|-1|null, 3|0|null]
