SELECT id, (SELECT count(*) FROM b WHERE b.k IN (a.k, a.id)) FROM a
  -- (id int4, count int8) [1|1, 2|3, 3|2, 4|1, 5|0, 5|0]
SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.id IN (a.id + 1, 6, 7) AND b.k NOT IN (a.k, 4))
  -- (id int4) [1, 2]
SELECT a.id, l.* FROM a, LATERAL (SELECT b.id FROM b WHERE a.k IN (b.k, a.id, 3, 9)) l
  -- (id int4, id int8) [1|1, 1|2, 1|3, 1|6, 1|7, 2|1, 3|2, 3|3, 5|1, 5|1, 5|2, 5|2, 5|3, 5|3, 5|6, 5|6, 5|7, 5|7]
SELECT id, (SELECT count(*) FROM b WHERE (b.id, b.k) IN ((a.id, a.k), (3, 2))) FROM a
  -- (id int4, count int8) [1|2, 2|1, 3|1, 4|1, 5|1, 5|1]
SELECT id, (WITH mine AS (SELECT v) SELECT count(*) FROM a WHERE v < (SELECT v FROM mine)) FROM a
  -- (id int4, count int8) [1|0, 2|1, 3|0, 4|4, 5|1, 5|1]
SELECT id, (WITH mine AS (SELECT a.id AS n) SELECT count(*) FROM b a WHERE EXISTS (SELECT FROM mine WHERE n > a.id)) FROM a
  -- (id int4, count int8) [1|0, 2|1, 3|2, 4|3, 5|3, 5|3]
SELECT t.id, l.* FROM a t, LATERAL (WITH mine AS (SELECT t.id AS n) SELECT sum(m) FROM b t, LATERAL (SELECT n + t.id AS m FROM mine) o) l
  -- (id int4, sum numeric) [1|24, 2|29, 3|34, 4|39, 5|44, 5|44]
SELECT id, (WITH mine AS (SELECT t.*), again AS (SELECT * FROM mine) SELECT max((SELECT id FROM again)) + min(t.id) FROM b t) FROM a t
  -- (id int4, ?column? int8) [1|2, 2|3, 3|4, 4|5, 5|6, 5|6]
SELECT id, (WITH mine AS (SELECT t::text AS whole) SELECT min((SELECT whole FROM mine) || t.id) FROM b t) FROM a t
  -- (id int4, min text) [1|(1,1,10,x)1, 2|(2,1,20,y)1, 3|(3,2,,x)1, 4|(4,,40,)1, 5|(5,3,20,z)1, 5|(5,3,20,z)1]
SELECT k, (WITH mine AS (SELECT t.k AS n) SELECT count(*) FROM b t WHERE t.k = (SELECT n FROM mine)) FROM a t GROUP BY k
  -- (k int4, count int8) [1|1, 2|2, 3|0, null|0]
SELECT id, (SELECT count(*) FROM b a WHERE a.id < public.a.id) FROM a
  -- (id int4, count int8) [1|0, 2|1, 3|2, 4|3, 5|3, 5|3]
SELECT id, (SELECT count(*) FROM a a WHERE a.id < public.a.id) FROM a
  -- (id int4, count int8) [1|0, 2|1, 3|2, 4|3, 5|4, 5|4]
SELECT id, (SELECT count(*) FROM a WHERE a.id <= public.a.id) FROM public.a
  -- (id int4, count int8) [1|6, 2|6, 3|6, 4|6, 5|6, 5|6]
SELECT id, (WITH a AS (SELECT 9 AS id) SELECT public.a.id + a.id FROM a) FROM a
  -- (id int4, ?column? int4) [1|10, 2|11, 3|12, 4|13, 5|14, 5|14]
SELECT id, (SELECT ROW(public.a.*)::text FROM (SELECT 1) a) FROM a
  -- (id int4, row text) [1|(1,1,10,x), 2|(2,1,20,y), 3|(3,2,,x), 4|(4,,40,), 5|(5,3,20,z), 5|(5,3,20,z)]
SELECT a.id, l.* FROM a, LATERAL (SELECT public.a.* FROM (SELECT 1) a) l
  -- (id int4, id int4, k int4, v int8, s text) [1|1|1|10|x, 2|2|1|20|y, 3|3|2|null|x, 4|4|null|40|null, 5|5|3|20|z, 5|5|3|20|z]
SELECT (SELECT sum(public.a.id) FROM (SELECT 1 AS id) a) FROM a
  -- (sum int8) [20]
SELECT public.a.k, sum(public.a.id), count(public.b.*) FROM a LEFT JOIN public.b ON public.b.id = public.a.id GROUP BY a.k
  -- (k int4, sum int8, count int8) [1|3|2, 2|3|1, 3|10|0, null|4|0]
SELECT id, (SELECT count(*) FROM (SELECT id AS other FROM b) t WHERE other < id) FROM a t
  -- (id int4, count int8) [1|0, 2|1, 3|2, 4|3, 5|3, 5|3]
SELECT id, (SELECT count(*) FROM (SELECT id AS other FROM b) t JOIN c ON c.k = other AND other < id) FROM a t
  -- (id int4, count int8) [1|0, 2|1, 3|1, 4|1, 5|1, 5|1]
SELECT id, (SELECT (SELECT v + w) FROM b t WHERE t.id = 1) FROM a t
  -- (id int4, ?column? numeric) [1|11.5, 2|21.5, 3|null, 4|41.5, 5|21.5, 5|21.5]
SELECT (SELECT t.id FROM c, LATERAL (SELECT t.id + c.value AS id) t WHERE c.k = 4) FROM a t
  -- (id int4) [3, 4, 5, 6, 7, 7]
SELECT (SELECT sum(t) FROM generate_series(1, t.id) t) FROM a t
  -- (sum int8) [1, 10, 15, 15, 3, 6]
SELECT id, (SELECT DISTINCT v FROM (SELECT k FROM b) t ORDER BY v) FROM a t
  -- (id int4, v int8) [1|10, 2|20, 3|null, 4|40, 5|20, 5|20]
SELECT id, (SELECT v + count(*) FROM (SELECT k FROM b) t GROUP BY v) FROM a t
  -- (id int4, ?column? int8) [1|15, 2|25, 3|null, 4|45, 5|25, 5|25]
SELECT (SELECT t.v FROM b t LIMIT 1) FROM a t
  -- error 42703
SELECT (SELECT id FROM c LIMIT 1) FROM a, b
  -- error 42702
SELECT (SELECT nope FROM c LIMIT 1) FROM a
  -- error 42703
SELECT (SELECT v FROM c LIMIT 1) FROM a GROUP BY k
  -- error 42803
SELECT k, v, count(*), grouping(k, v) FROM a GROUP BY ROLLUP ((k, v), k)
  -- (k int4, v int8, count int8, grouping int4) [1|10|1|0, 1|10|1|0, 1|20|1|0, 1|20|1|0, 2|null|1|0, 2|null|1|0, 3|20|2|0, 3|20|2|0, null|40|1|0, null|40|1|0, null|null|6|3]
SELECT k, s, count(*) FROM a GROUP BY CUBE (k, k, (k, s))
  -- (k int4, s text, count int8) [1|null|2, 1|null|2, 1|null|2, 1|x|1, 1|x|1, 1|x|1, 1|x|1, 1|y|1, 1|y|1, 1|y|1, 1|y|1, 2|null|1, 2|null|1, 2|null|1, 2|x|1, 2|x|1, 2|x|1, 2|x|1, 3|null|2, 3|null|2, 3|null|2, 3|z|2, 3|z|2, 3|z|2, 3|z|2, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|6]
SELECT k, s, count(*) FROM a GROUP BY GROUPING SETS (ROLLUP (k, k), s, CUBE (s, (k, s)), ())
  -- (k int4, s text, count int8) [1|null|2, 1|null|2, 1|x|1, 1|x|1, 1|y|1, 1|y|1, 2|null|1, 2|null|1, 2|x|1, 2|x|1, 3|null|2, 3|null|2, 3|z|2, 3|z|2, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|6, null|null|6, null|null|6, null|x|2, null|x|2, null|y|1, null|y|1, null|z|2, null|z|2]
SELECT k + 1 AS n, s, count(*) FROM a GROUP BY s, ROLLUP (n, (s, n)), CUBE (2, 2)
  -- (n int4, s text, count int8) [2|x|1, 2|x|1, 2|x|1, 2|x|1, 2|x|1, 2|x|1, 2|x|1, 2|x|1, 2|y|1, 2|y|1, 2|y|1, 2|y|1, 2|y|1, 2|y|1, 2|y|1, 2|y|1, 3|x|1, 3|x|1, 3|x|1, 3|x|1, 3|x|1, 3|x|1, 3|x|1, 3|x|1, 4|z|2, 4|z|2, 4|z|2, 4|z|2, 4|z|2, 4|z|2, 4|z|2, 4|z|2, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|null|1, null|x|2, null|x|2, null|x|2, null|x|2, null|y|1, null|y|1, null|y|1, null|y|1, null|z|2, null|z|2, null|z|2, null|z|2]
SELECT (SELECT max(w) FROM b WHERE b.k = a.k) AS most, s, count(*) FROM a GROUP BY CUBE (1, s)
  -- (most numeric, s text, count int8) [1.5|null|2, 1.5|x|1, 1.5|y|1, 2.5|null|1, 2.5|x|1, null|null|1, null|null|1, null|null|3, null|null|6, null|x|2, null|y|1, null|z|2, null|z|2]
SELECT k::int, k, grouping(k), count(*) FROM a GROUP BY GROUPING SETS (k::int, k)
  -- (k int4, k int4, grouping int4, count int8) [1|1|0|2, 1|1|0|2, 2|2|0|1, 2|2|0|1, 3|3|0|2, 3|3|0|2, null|null|0|1, null|null|0|1]
SELECT n, n::int AS label FROM (VALUES (1)) t(n) GROUP BY ROLLUP (n, label)
  -- (n int4, label int4) [1|1, 1|null, null|null]
SELECT n::int, n, count(*) FROM (VALUES (1)) t(n) GROUP BY CUBE (1, 2)
  -- (n int4, n int4, count int8) [1|1|1, 1|null|1, null|1|1, null|null|1]
SELECT n::bigint, n, grouping(n::bigint) FROM (VALUES (1)) t(n) GROUP BY CUBE (1, 2) HAVING n::bigint > 0
  -- (n int8, n int4, grouping int4) [1|1|0, 1|null|0]
SELECT k::bigint, k, count(*) FROM a GROUP BY GROUPING SETS (k::bigint, k)
  -- (k int8, k int4, count int8) [1|null|2, 2|null|1, 3|null|2, null|1|2, null|2|1, null|3|2, null|null|1, null|null|1]
SELECT id, count(*) OVER (ORDER BY v RANGE BETWEEN 9223372036854775807 FOLLOWING AND UNBOUNDED FOLLOWING) FROM a
  -- (id int4, count int8) [1|1, 2|1, 3|1, 4|1, 5|1, 5|1]
SELECT id, count(*) OVER (ORDER BY v RANGE BETWEEN 9223372036854775807 PRECEDING AND CURRENT ROW) FROM a
  -- (id int4, count int8) [1|1, 2|4, 3|1, 4|5, 5|4, 5|4]
WITH RECURSIVE n AS (SELECT count(*) FROM b), b AS (SELECT 1) SELECT * FROM n
  -- (count int8) [1]
WITH RECURSIVE r(i) AS (SELECT k FROM c UNION ALL SELECT i + 1 FROM r, a WHERE i < a.top), c AS (SELECT top - 2 AS k FROM a), a AS (SELECT 5 AS top) SELECT * FROM r
  -- (i int4) [3, 4, 5]
WITH RECURSIVE doubled AS (SELECT 2 * i AS j FROM a), a(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM a WHERE i < 3) SELECT * FROM doubled
  -- (j int4) [2, 4, 6]
WITH RECURSIVE a AS (SELECT k FROM b), b AS (SELECT k FROM a) SELECT * FROM a
  -- error 0A000
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 3 ORDER BY 1) SELECT * FROM r
  -- error 0A000
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 3 LIMIT 2) SELECT * FROM r
  -- error 0A000
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 3 EXCEPT SELECT 2) SELECT * FROM r
  -- error 42P19
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL (SELECT i + 1 AS limit FROM r WHERE i < 3 ORDER BY 1 LIMIT 2)) SELECT * FROM r
  -- (i int4) [1, 2, 3]
WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 AS limit FROM r WHERE i < 3) SELECT * FROM r
  -- (i int4) [1, 2, 3]
SELECT statement_timestamp() = statement_timestamp(), clock_timestamp() >= statement_timestamp()
  -- (?column? bool, ?column? bool) [t|t]
WITH w AS (SELECT id, statement_timestamp() AS seen, clock_timestamp() AS read FROM b) SELECT count(*) FROM w x JOIN w y USING (id, seen, read)
  -- (count int8) [5]
SELECT id, ntile(nullif(id, 1)::int) OVER (ORDER BY id), ntile(k) OVER (PARTITION BY id > 3 ORDER BY id), ntile(NULL) OVER () FROM b
  -- (id int8, ntile int4, ntile int4, ntile int4) [1|null|1|null, 2|1|1|null, 3|1|1|null, 6|1|null|null, 7|2|1|null]
SELECT (SELECT ARRAY["N", n, u.n] FROM c GROUP BY "N", u.n) FROM (SELECT 1 AS "N") t, (SELECT 2 AS n) u
  -- (array _int4) [{1,2,2}]
SELECT (SELECT ARRAY["N", n] FROM c GROUP BY n) FROM (SELECT 1 AS "N", 2 AS n) t
  -- (array _int4) [{1,2}]
SELECT (SELECT (SELECT k) FROM (SELECT 7 k, 8 k) t) FROM a
  -- error 42702
SELECT (SELECT count(*) FROM b, c JOIN LATERAL (SELECT c.k) n ON n.k = id) FROM a
  -- (count int8) [0, 0, 5, 5, 5, 5]
SELECT (SELECT count(*) FROM b, generate_series(1,1) o JOIN c n ON n.k = id) FROM a
  -- (count int8) [0, 0, 5, 5, 5, 5]
WITH RECURSIVE p AS (WITH q AS (SELECT 1 i) SELECT * FROM q), q AS (SELECT * FROM p) SELECT * FROM q
  -- (i int4) [1]
WITH RECURSIVE p AS (WITH p AS (SELECT 1 i) SELECT * FROM p) SELECT * FROM p
  -- (i int4) [1]
SELECT (SELECT ROW(t.*)::text) FROM (SELECT 1 q, 2 q) t
  -- (row text) [(1,2)]
SELECT (SELECT count(*) FROM b, unnest(ARRAY[1]) o JOIN c ON EXISTS (SELECT WHERE c.k = id)) FROM a
  -- (count int8) [0, 0, 5, 5, 5, 5]
SELECT count(*) FROM a, unnest(ARRAY[a.id]) o JOIN c ON k = o
  -- (count int8) [4]
SELECT count(*) FROM a, (b CROSS JOIN LATERAL (SELECT k AS n FROM c WHERE value = b.id) l)
  -- (count int8) [18]
CREATE TABLE scoped AS SELECT id, k FROM b
  -- changed 5
UPDATE scoped SET k = (SELECT count(*) FROM a scoped WHERE scoped.id < public.scoped.id)
  -- changed 5
DELETE FROM public.scoped WHERE EXISTS (SELECT FROM a scoped WHERE scoped.id = public.scoped.id + 3)
  -- changed 2
SELECT * FROM scoped
  -- (id int8, k int4) [3|2, 6|6, 7|6]
DROP TABLE scoped
  -- changed 0
SELECT count(*) FROM nothing value, c CROSS JOIN generate_series(1, value)
  -- (count int8) [0]
SELECT (SELECT n + t.n), (SELECT t::text), (SELECT ROW(t.*)::text) FROM (SELECT 1 AS n UNION SELECT 2) t
  -- (?column? int4, t text, row text) [2|(1)|(1), 4|(2)|(2)]
SELECT (SELECT max((SELECT t.id)) FROM (SELECT 8 AS id UNION ALL SELECT 9) t) FROM a t
  -- (max int4) [9, 9, 9, 9, 9, 9]
SELECT (SELECT n + t.n) FROM (WITH w AS (SELECT 1 AS n) TABLE w) t
  -- (?column? int4) [2]
SELECT (SELECT n + t.n + m + u.m) FROM (WITH w AS (SELECT 1 AS n) TABLE w UNION TABLE w) t, LATERAL (SELECT n AS m EXCEPT SELECT 5) u
  -- (?column? int4) [4]
SELECT (SELECT column1 + t.column1 + g + g.g) FROM (VALUES (1), (2)) t, generate_series(1, column1) g
  -- (?column? int4) [4, 6, 8]
SELECT (SELECT v + j.w) FROM (a JOIN b USING (id)) j
  -- (?column? numeric) [11.5, 22.5, null]
WITH w AS (SELECT 1 AS n UNION SELECT 2) SELECT (SELECT n + w.n + x.m) FROM w, w x(m)
  -- (?column? int4) [3, 4, 5, 6]
SELECT (SELECT n + m) FROM (SELECT 1 AS n INTERSECT SELECT 1) t FULL JOIN LATERAL (WITH w AS (SELECT 1 AS m) TABLE w) u ON n = m
  -- (?column? int4) [2]
SELECT ROW(x, y) r, count(*) n FROM (VALUES (1, 2)) v(x, y) GROUP BY ROLLUP (ROW(x, y)) ORDER BY 1
  -- (r record, n int8) [(1,2)|1, null|1]
SELECT k, again, count(*) FROM (SELECT k, k AS again FROM a) t GROUP BY GROUPING SETS (k, again)
  -- (k int4, again int4, count int8) [1|null|2, 2|null|1, 3|null|2, null|1|2, null|2|1, null|3|2, null|null|1, null|null|1]
SELECT p, q, count(*) FROM (SELECT 1 AS p, 1 AS q FROM a) t GROUP BY ROLLUP (p, q)
  -- (p int4, q int4, count int8) [1|1|6, 1|null|6, null|null|6]
SELECT p, q, sum(v) FROM (SELECT k::integer AS p, k AS q, v FROM a) t GROUP BY CUBE (p, q)
  -- (p int4, q int4, sum numeric) [1|1|30, 1|null|30, 2|2|null, 2|null|null, 3|3|40, 3|null|40, null|1|30, null|2|null, null|3|40, null|null|110, null|null|40, null|null|40, null|null|40]
SELECT k, GROUPING(k) FROM a GROUP BY ROLLUP (k) UNION ALL SELECT 9, 9
  -- (k int4, grouping int4) [1|0, 2|0, 3|0, 9|9, null|0, null|1]
WITH RECURSIVE r(n) AS (WITH a AS (SELECT 2 AS id) SELECT id FROM a UNION ALL SELECT n + 2 FROM r WHERE n < 6) SELECT * FROM r
  -- (n int4) [2, 4, 6]
SELECT (SELECT max(v) FROM b v WHERE v.id = 1) FROM a
  -- (max int8) [40]
SELECT (SELECT sum(v) FROM generate_series(1, 3) v(x) WHERE x = 1) FROM a
  -- (sum numeric) [110]
SELECT (SELECT count(v) FROM generate_series(1, 3) v), (SELECT count(v.*) FROM b v) FROM a
  -- (count int8, count int8) [3|5, 3|5, 3|5, 3|5, 3|5, 3|5]
SELECT (SELECT FROM a LIMIT 1)
  -- error 42601
SELECT ARRAY(SELECT FROM a)
  -- error 42601
SELECT true IN (SELECT FROM a)
  -- error 42601
SELECT true UNION SELECT FROM a
  -- error 42601
WITH RECURSIVE r(n) AS (SELECT true UNION SELECT FROM r) TABLE r
  -- error 42601
SELECT (SELECT k) AS n FROM a FULL JOIN b USING (k)
  -- (n int4) [1, 1, 2, 2, 3, 3, 4, null, null]
SELECT k, g FROM a JOIN b USING (k), generate_series(2, k) g
  -- (k int4, g int4) [2|2, 2|2]
SELECT (SELECT id) AS n FROM a RIGHT JOIN b USING (id) GROUP BY ROLLUP (id)
  -- (n int8) [1, 2, 3, 6, 7, null]
SELECT (SELECT k) FROM a JOIN b USING (k) JOIN c ON true
  -- error 42702
SELECT count(*) FROM c, a FULL JOIN b USING (k) JOIN zones z ON z.id = (SELECT k)
  -- (count int8) [32]
