SELECT array_position(ARRAY['a', NULL], NULL), array_position(ARRAY[1], NULL), array_to_string(ARRAY[1, NULL, 2], ',', NULL), array_to_string(ARRAY[1], NULL)
  -- (array_position int4, array_position int4, array_to_string text, array_to_string text) [2|null|1,2|null]
SELECT string_to_array('ab', NULL), string_to_array('', NULL), string_to_array('a,-,b', ',', '-'), string_to_array(NULL, ',')
  -- (string_to_array _text, string_to_array _text, string_to_array _text, string_to_array _text) [{a,b}|{}|{a,NULL,b}|null]
SELECT r = ANY (ARRAY[0.1]), r <> ALL (ARRAY[0.1]), r = ANY ('{0.1}'), r IN (0.1), r IN (0.1, 2), r IN (r + 1, 0.1, 2) FROM (VALUES (0.1::real)) t(r)
  -- (?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [f|t|t|f|t|t]
SELECT n IN (1.0, 16777216::real), n = ANY (ARRAY[16777216::real]), n IN (1.5, '0.5') FROM (VALUES (16777217)) t(n)
  -- (?column? bool, ?column? bool, ?column? bool) [f|f|f]
SELECT c = ANY ('{"a  "}'), c = ANY (ARRAY(SELECT c)), c IN ('a ', 'b'), nullif(c, 'b') FROM (VALUES ('a'::char(3))) t(c)
  -- (?column? bool, ?column? bool, ?column? bool, nullif bpchar) [t|t|t|a  ]
SELECT nullif(DATE '2020-01-01', TIMESTAMP '2020-01-01 10:00')
  -- (nullif date) [2020-01-01]
SELECT regexp_match('abc123', '(.*?)(\d+)'), 'São' ~ '\yo', regexp_replace('ab cd', '\m', '<', 'g'), E'a\nb' ~ '(?n)^b', '5' SIMILAR TO '[[:digit:]%]'
  -- (regexp_match _text, ?column? bool, regexp_replace text, ?column? bool, ?column? bool) [{abc,1}|f|<ab <cd|t|t]
SELECT regexp_like('a', 'a', 'g')
  -- error 22023
SELECT power(-1::float8, 'Infinity'), power(100.0, 0.999999999999), power(0.0, 0.5), power(0.1, 50000), exp(-7000.0) = 0
  -- (power float8, power numeric, power numeric, power numeric, ?column? bool) [1|99.99999999953948|0.0000000000000000|0.0000000000000000|t]
SELECT round(1.5e2500, -2500) = 2e2500, trunc(7e-3000, 3000) = 7e-3000, round(5, -200000), scale(1e-10000 * 1e-10000)
  -- (?column? bool, ?column? bool, round numeric, scale int4) [t|t|0|16383]
SELECT width_bucket(0.3, 0.1, 0.5, 4), width_bucket(1.1, 2, 0, 20), width_bucket(3.3::float8, 0, 3.3, 3)
  -- (width_bucket int4, width_bucket int4, width_bucket int4) [3|10|4]
SELECT degrees(1e308::float8)
  -- error 22003
SELECT '\102'::"char", 'xyz'::"char", length(repeat('é', 40)::name), true::name, 'a'::char(2)::bytea
  -- (char char, char char, length int4, name name, bytea bytea) [B|x|31|t|\x6120]
SELECT chr(55296)
  -- error 54000
SELECT '1'::jsonb::boolean
  -- error 22023
SELECT to_char(TIMESTAMP '2020-01-05', '"a\"week\"" \" Tz Mm FMOF DDSP fm')
  -- (to_char text) [a"week" " Tz Mm +0 05 ]
SELECT to_char(-0.001::float8, '0.9'), to_char(0.1::real, '0.999999999'), to_char(1234567890123.25::float8, 'FM9999999999999.00000')
  -- (to_char text, to_char text, to_char text) [-0.0| 0.10000|1234567890123.25]
SELECT to_date('12345-1-2', 'YYYY-MM-DD'), to_date('3rd May 2020', 'DDth Month YYYY'), to_timestamp('2020', 'YYYY-MM-DD'), to_date('-44 3', 'YYYY MM')
  -- (to_date date, to_date date, to_timestamp timestamptz, to_date date) [12345-01-02|2020-05-03|2020-01-01 00:00:00+00|0044-03-01 BC]
SELECT to_date('2020-01-123', 'YYYY-MM-DD')
  -- error 22008
SELECT to_date('2020-11 Jan', 'YYYY-MM Mon')
  -- error 22007
SELECT INTERVAL '1:30.5', INTERVAL '1.5 us', -INTERVAL '1000000000 hours 1 us', INTERVAL '1 hour' + TIME '23:30'
  -- (interval interval, interval interval, ?column? interval, ?column? time) [00:01:30.5|00:00:00.000001|-1000000000:00:00.000001|00:30:00]
SELECT INTERVAL '1 second 2 seconds'
  -- error 22007
SELECT '1999-12-31 23:59:59.5'::timestamp(0), '2000-01-01 00:00:00.5'::timestamp(0), '00:00:00.5'::time(0), TIMESTAMPTZ '2020-01-01 12:00 America/Lima'
  -- (timestamp timestamp, timestamp timestamp, time time, timestamptz timestamptz) [1999-12-31 23:59:59|2000-01-01 00:00:01|00:00:01|2020-01-01 17:00:00+00]
SELECT extract(day FROM TIME '10:00')
  -- error 0A000
SELECT '{a\ , \ b, " c " , null, N\ULL}'::text[]
  -- (text _text) [{"a "," b"," c ",NULL,"NULL"}]
SELECT '{a"b"}'::text[]
  -- error 22P02
SELECT '{a}}'::text[]
  -- error 22P02
SELECT format('%I', NULL)
  -- error 22004
SELECT format('%0$s', 1)
  -- error 22023
SELECT length(encode(repeat('x', 57)::bytea, 'base64')), decode('00 ff', 'hex')
  -- (length int4, decode bytea) [77|\x00ff]
SELECT decode('a,b=', 'base64')
  -- error 22023
SELECT '5'::jsonb -> 0, '5'::json -> 0, '[4, 5]'::json #> '{+1}', ' [1] '::json #>> '{}'
  -- (?column? jsonb, ?column? json, ?column? json, ?column? text) [5|null|5|[1]]
SELECT json_build_object(ARRAY[1], 2)
  -- error 22023
SELECT '"\u0000"'::jsonb
  -- error 22P05
SELECT '["\ud83d"]'::json ->> 0
  -- error 22P02
SELECT 'int'::regtype::oid a, 'varchar'::regtype::oid b, format_type(1042, -1) c
  -- (a oid, b oid, c text) [23|1043|bpchar]
SELECT quote_ident('int'), quote_ident('year')
  -- (quote_ident text, quote_ident text) ["int"|year]
SELECT current_setting('app.tenant', true) a, has_table_privilege(1, 'select') b, has_column_privilege('a', 99::int2, 'select') c, has_column_privilege('a', 'id', 'select') d
  -- (a text, b bool, c bool, d bool) [null|null|null|t]
SELECT has_table_privilege('nowhere', 'select')
  -- error 42P01
SELECT row_to_json(x), (SELECT to_json(x)) FROM a x(p, q) WHERE p = 1
  -- (row_to_json json, to_json json) [{"id":1,"k":1,"v":10,"s":"x"}|{"id":1,"k":1,"v":10,"s":"x"}]
SELECT row_to_json(x) FROM (VALUES (1), (9)) v(n) LEFT JOIN a x(p) ON p = n
  -- (row_to_json json) [null, {"id":1,"k":1,"v":10,"s":"x"}]
WITH w AS (SELECT id, k FROM a WHERE id = 1) SELECT row_to_json(x), row_to_json(y), row_to_json(z) FROM w x(p), (SELECT * FROM w) y(q), (SELECT * FROM a i(r) WHERE r = 1) z
  -- (row_to_json json, row_to_json json, row_to_json json) [{"p":1,"k":1}|{"q":1,"k":1}|{"r":1,"k":1,"v":10,"s":"x"}]
WITH RECURSIVE w(n) AS (SELECT 1 UNION SELECT n FROM w) SELECT row_to_json(x) FROM w x(p)
  -- (row_to_json json) [{"p":1}]
SELECT c = ANY (ARRAY['a ']), c = ANY ('{"a "}'::varchar[]), c >= ALL ('{"a "}'), c >= ALL (ARRAY['a ']), c LIKE ANY ('{"a  "}'), 'a '::varchar = ANY (ARRAY[c]) FROM (VALUES ('a'::char(3))) t(c)
  -- (?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool, ?column? bool) [f|t|t|f|t|t]
SELECT array_agg(c), 'a'::text = ANY (array_agg(c)), 'a  '::text = ANY (array_agg(c)), array_position(array_agg(c), 'a'), array_agg(c)::text[], array_to_string(array_agg(c), '|'), json_agg(c) FROM (VALUES ('a'::char(3))) t(c)
  -- (array_agg _bpchar, ?column? bool, ?column? bool, array_position int4, array_agg _text, array_to_string text, json_agg json) [{"a  "}|t|f|1|{a}|a  |["a  "]]
SELECT c || 'x', 'x' || c, c || c, ARRAY[c] || c, (ARRAY[c])[1] = 'a', length(unnest(ARRAY[c])) FROM (VALUES ('a'::char(3))) t(c)
  -- (?column? text, ?column? text, ?column? text, ?column? _bpchar, ?column? bool, length int4) [ax|xa|aa|{"a  ","a  "}|t|1]
SELECT s || 'x', s || s, s || 1, ARRAY[s], ARRAY[s] || s, ARRAY[s] || 'y'::text = '{q,y}', ARRAY['y'] || s, array_position(ARRAY['q'], s), s = ANY (ARRAY['q']), 'q' = ANY (ARRAY[s]) FROM b WHERE id = 2
  -- (?column? text, ?column? text, ?column? text, array _varchar, ?column? _varchar, ?column? bool, ?column? _text, array_position int4, ?column? bool, ?column? bool) [qx|qq|q1|{q}|{q,q}|t|{y,q}|1|t|t]
SELECT N'a ', N'a ' = 'a', length(n'a ')
  -- (bpchar bpchar, ?column? bool, length int4) [a |t|1]
SELECT upper(s) FROM (SELECT s FROM a ORDER BY s COLLATE "C" LIMIT 3) t WHERE lower(s) COLLATE "C" < 'y' ORDER BY lower(s) COLLATE "POSIX"
  -- (upper text) [X, X]
SELECT 'int4'::regtype::text a, 'a'::regclass::text b, pg_typeof(pg_typeof(0))::text c, pg_typeof('a'::regclass)::text d, 23 IN (SELECT 'int'::regtype) e
  -- (a text, b text, c text, d text, e bool) [integer|a|regtype|regclass|t]
SELECT has_column_privilege('a', 'nowhere', 'select')
  -- error 42703
SELECT has_column_privilege('a', 0::int2, 'select')
  -- (has_column_privilege bool) [null]
SELECT m, round(ST_Area(h)::numeric), ST_NRings(h), ST_NPoints(h) FROM (SELECT m, ST_ConcaveHull(ST_Collect(ST_Point(i * i * m % 1009, i * i * i * 91 % 997 + i / 100.0)), 0.15, true) h FROM generate_series(1, 90) i, generate_series(37, 41) m GROUP BY m) s ORDER BY m
  -- (m int4, round numeric, st_nrings int4, st_npoints int4) [37|330275|1|84, 38|387924|5|83, 39|399222|4|83, 40|347465|1|82, 41|412531|2|77]
SELECT 'POLYGON EMPTY'::geometry <#> 'POINT(0 0)'::geometry > 1e38 AS far
  -- (far bool) [t]
SELECT round(ST_Length(g)) AS length, round(ST_Perimeter(g)) AS perimeter FROM (VALUES ('GEOMETRYCOLLECTION(LINESTRING(0 0, 1 0), POLYGON((0 0, 1 0, 0 1, 0 0)))'::geography)) t (g)
  -- (length float8, perimeter float8) [490113|490113]
