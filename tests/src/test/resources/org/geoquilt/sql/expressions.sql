SELECT 7 / 2::double precision, 1.5::int, -2 ^ 2, 2 ^ 3 ^ 2, 2 + 3 * 4, -2147483648, - 5 % 3, 1 - -1, 2*-3
  -- (?column? float8, int4 int4, ?column? float8, ?column? float8, ?column? int4, ?column? int4, ?column? int4, ?column? int4, ?column? int4) [3.5|2|4|64|14|-2147483648|-2|2|-6]
SELECT 'a' || 1 + 2, NOT 1 = 2 IS NULL, 1 < 2 = true
  -- error 42601
SELECT 'a' || 1 + 2, NOT 1 = 2 IS NULL, true OR true AND false, 1 BETWEEN 0 AND 2 AND true, 5 NOT BETWEEN SYMMETRIC 9 AND 1
  -- (?column? text, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [a3|t|t|t|f]
SELECT E'a\'b\\c\x41\101\u00e9\303\251', $$it's$$, $t$ $$ $t$, 'one''s', /* a /* nested */ comment */ 1e3, .5, 5.
  -- (?column? text, ?column? text, ?column? text, ?column? text, ?column? numeric, ?column? numeric, ?column? numeric) [a'b\cAAéé|it's| $$ |one's|1000|0.5|5]
SELECT 1 one, 2 AS "Two", 3 AS select, 4 value, 5 name, 6 "a""b", id::text, id + 1, abs(id), (id), CAST(1 AS real), 1::int8::text, CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE id END FROM a WHERE id = 1
  -- (one int4, Two int4, select int4, value int4, name int4, a"b int4, id text, ?column? int4, abs int4, id int4, float4 float4, text text, case int4, id int4) [1|2|3|4|5|6|1|2|1|1|1|1|1|1]
SELECT true, NULL, 'x', DATE '2020-01-01' + 1, INTERVAL '2' day, timestamp with time zone '2020-01-01 00:00+02' AT TIME ZONE 'UTC', double precision '1.5', ARRAY[1, 2], (ARRAY[4, 5])[2], EXISTS (SELECT), (SELECT 1 AS z)
  -- (?column? bool, ?column? text, ?column? text, ?column? date, interval interval, timezone timestamp, float8 float8, array _int4, array int4, exists bool, z int4) [t|null|x|2020-01-02|2 days|2019-12-31 22:00:00|1.5|{1,2}|5|t|1]
SELECT extract(year FROM day), substring('hello' FROM 2 FOR 3), substring('hello', 2), position('l' IN 'hello'), trim(both 'x' FROM 'xax'), trim(leading FROM ' a'), trim(' b '), left('abc', 2), coalesce(NULL, 2), nullif(1, 1), greatest(1, 2.5), pg_catalog.upper('a') FROM c WHERE k = 1
  -- (extract numeric, substring text, substring text, position int4, btrim text, ltrim text, btrim text, left text, coalesce int4, nullif int4, greatest numeric, upper text) [2020|ell|ello|3|a|a|b|ab|2|null|2.5|A]
SELECT CASE k WHEN 1 THEN 'one' WHEN 2 THEN 'two' ELSE 'many' END, k IS NULL, k ISNULL, k IS DISTINCT FROM 1, k IN (1, NULL), k NOT IN (1, 2), (k > 1) IS NOT TRUE, (k > 1) IS UNKNOWN FROM a
  -- (case text, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [many|f|f|t|null|t|f|f, many|f|f|t|null|t|f|f, many|t|t|t|null|null|t|t, one|f|f|f|t|f|t|f, one|f|f|f|t|f|t|f, two|f|f|t|null|f|f|f]
SELECT 'abc' LIKE 'a%', 'abc' NOT ILIKE 'A_C', 'a%' LIKE 'a!%' ESCAPE '!', 'abc' ~ '^a', 'abc' OPERATOR(pg_catalog.~) 'z' COLLATE pg_catalog.default, 'abc' LIKE ANY (ARRAY['x%', 'a%']), 1 != 2
  -- (?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [t|f|t|t|f|t|t]
SELECT id, k = ANY (ARRAY[1, 3]), k <> ALL ('{1,2}'), k > ALL (ARRAY[1, id]), k < ANY (ARRAY[]::int[]) FROM a
  -- (id int4, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [1|t|f|f|f, 2|t|f|f|f, 3|f|f|f|f, 4|null|null|null|f, 5|t|t|f|f, 5|t|t|f|f]
SELECT id, (k, v) = (1, 10), (k, v) <> (1, 10), (k, v) < (2, 0), (k, v) >= (1, 20), (k, s) IN ((1, 'x'), (3, 'z')), (k, s) IS NULL FROM a
  -- (id int4, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [1|t|f|t|f|t|f, 2|f|t|t|t|f|f, 3|f|t|null|t|f|f, 4|f|t|null|null|null|t, 5|f|t|f|t|t|f, 5|f|t|f|t|t|f]
SELECT 'abcd'::varchar(2), 1.255::numeric(4, 2), 1::float(10), 1::float, '1'::pg_catalog.int2, date('2020-01-02'::timestamp), text(1), '{1,2}'::int[]
  -- (varchar varchar, numeric numeric, float4 float4, float8 float8, int2 int2, date date, text text, int4 _int4) [ab|1.26|1|1|1|2020-01-02|1|{1,2}]
SELECT "Mixed Case", C.VALUE, public.c.day FROM PUBLIC.c WHERE value = 1
  -- (Mixed Case text, value int4, day date) [p|1|2020-01-01]
SELECT id AS pi, k AS year, v AS position, s AS rank FROM a WHERE id = 1
  -- (pi int4, year int4, position int8, rank text) [1|1|10|x]
SELECT pi, year, position, rank, "user" FROM (VALUES (1, 2, 3, 4, 5)) t(pi, year, position, rank, "user")
  -- (pi int4, year int4, position int4, rank int4, user int4) [1|2|3|4|5]
SELECT * FROM (VALUES (1, 'a'), (2.5, NULL)) t
  -- (column1 numeric, column2 text) [1|a, 2.5|null]
VALUES (2, 'b'), (1, 'a') ORDER BY 1
  -- (column1 int4, column2 text) [1|a, 2|b]
VALUES (1), ((SELECT max(id) FROM a))
  -- (column1 int4) [1, 5]
TABLE nothing
  -- (k int4) []
SELECT ((SELECT 1) + 2), ((SELECT 1) UNION (SELECT 1)), 1 IN ((SELECT 1)), 2 IN ((SELECT 1), 2)
  -- (?column? int4, ?column? int4, ?column? bool, ?column? bool) [3|1|t|t]
SELECT g, g * g FROM generate_series(1, 3) g
  -- (g int4, ?column? int4) [1|1, 2|4, 3|9]
SELECT * FROM generate_series(10, 1, -4)
  -- (generate_series int4) [10, 2, 6]
SELECT count(*), sum(n) FROM generate_series(1, 10000) AS t(n)
  -- (count int8, sum int8) [10000|50005000]
SELECT generate_series(0.5, 2), 'x'
  -- (generate_series numeric, ?column? text) [0.5|x, 1.5|x]
SELECT d::date FROM generate_series(DATE '2020-01-31', DATE '2020-04-01', INTERVAL '1 month') d
  -- (d date) [2020-01-31, 2020-02-29, 2020-03-29]
SELECT generate_series(9223372036854775806, 9223372036854775807)
  -- (generate_series int8) [9223372036854775806, 9223372036854775807]
SELECT id, n FROM a, generate_series(1, k) n WHERE id < 5
  -- (id int4, n int4) [1|1, 2|1, 3|1, 3|2]
SELECT id, n FROM a LEFT JOIN generate_series(2, k) n ON true WHERE id < 5
  -- (id int4, n int4) [1|null, 2|null, 3|2, 4|null]
SELECT unnest(ARRAY['a', NULL, 'b'])
  -- (unnest text) [a, b, null]
SELECT x FROM unnest(ARRAY[3, 1]) AS x ORDER BY x
  -- (x int4) [1, 3]
SELECT nope FROM a
  -- error 42703
SELECT a.nope FROM a
  -- error 42703
SELECT z.id FROM a
  -- error 42P01
SELECT z.* FROM a
  -- error 42P01
SELECT * FROM nope
  -- error 42P01
SELECT * FROM other.a
  -- error 42P01
SELECT id FROM a, b
  -- error 42702
SELECT 1 FROM a, a
  -- error 42712
SELECT nope(1)
  -- error 42883
SELECT 1::nope
  -- error 42704
SELECT 1 + 'x'
  -- error 22P02
SELECT s + 1 FROM a
  -- error 42883
SELECT 1 FROM a WHERE id
  -- error 42804
SELECT 1 +
  -- error 42601
SELECT * FROM a WHERE
  -- error 42601
SELECT order FROM a
  -- error 42601
SELECT *
  -- error 42601
SELECT 1x
  -- error 42601
SELECT 1 / 0
  -- error 22012
SELECT generate_series(1, 2, 0)
  -- error 22023
VALUES (1), (1, 2)
  -- error 42601
SELECT ST_AsEWKT((ST_Dump('SRID=4326;GEOMETRYCOLLECTION(POINT(1 1), MULTILINESTRING((0 0, 1 1), (2 2, 3 3)), POINT EMPTY)'::geometry)).geom)
  -- (st_asewkt text) [SRID=4326;LINESTRING(0 0,1 1), SRID=4326;LINESTRING(2 2,3 3), SRID=4326;POINT EMPTY, SRID=4326;POINT(1 1)]
SELECT id, ST_AsEWKT(geom) FROM (SELECT id, (ST_Dump(geom)).geom FROM zones) t
  -- (id int4, st_asewkt text) [1|SRID=4326;POLYGON((0 0,0 4,4 4,4 0,0 0)), 2|SRID=4326;POLYGON((2 2,2 8,8 8,8 2,2 2)), 3|SRID=4326;POLYGON((10 0,10 2,12 2,12 0,10 0)), 4|SRID=4326;POLYGON((-50 -50,-50 -40,-40 -40,-40 -50,-50 -50)), 4|SRID=4326;POLYGON((-50 -50,-50 -40,-40 -40,-40 -50,-50 -50))]
SELECT k, generate_series(1, count(*)) FROM a GROUP BY k
  -- (k int4, generate_series int8) [1|1, 1|2, 2|1, 3|1, 3|2, null|1]
SELECT count(DISTINCT x), count(*) FILTER (WHERE x = y) FROM (SELECT random() x, random() y FROM generate_series(1, 100)) t
  -- (count int8, count int8) [100|0]
SELECT ARRAY[1.25, NULL]::numeric(4,1)[] AS n, (ARRAY['abcdef']::varchar(3)[])[1] AS v, 1.25 = ANY (ARRAY[1.25]::numeric(4,1)[]) AS found
  -- (n _numeric, v varchar, found bool) [{1.3,NULL}|abc|f]
SELECT ARRAY[1]::numeric(4,1)[] AS n UNION SELECT ARRAY[1.04]::numeric(4,1)[]
  -- (n _numeric) [{1.0}]
SELECT ARRAY[1000]::numeric(4,1)[]
  -- error 22003
SELECT ARRAY[]::int4(3)[]
  -- error 42601
