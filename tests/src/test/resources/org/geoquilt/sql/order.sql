CREATE TABLE tracks (id int, tags text, g geometry)
  -- changed 0
INSERT INTO tracks VALUES (2, 'z,a,m', 'LINESTRING(9 9,1 1,5 0,0 7)'), (1, 'q,b', 'LINESTRING(70 7,-30 3,20 2)'), (3, NULL, NULL)
  -- changed 3
SELECT (SELECT ST_AsText(ST_MakeLine(geom)) FROM ST_DumpPoints(g)) FROM tracks
  -- (st_astext text) [LINESTRING(70 7,-30 3,20 2), LINESTRING(9 9,1 1,5 0,0 7), null]
SELECT ST_AsText(ST_Collect(d.geom)) FROM tracks, ST_DumpPoints(g) d
  -- (st_astext text) [MULTIPOINT((9 9),(1 1),(5 0),(0 7),(70 7),(-30 3),(20 2))]
SELECT ARRAY(SELECT upper(x) FROM unnest(string_to_array(tags, ',')) x) FROM tracks
  -- (array _text) [{Q,B}, {Z,A,M}, {}]
UPDATE tracks SET g = (SELECT ST_MakeLine(ST_SnapToGrid(geom, 1)) FROM ST_DumpPoints(g)) WHERE id = 1
  -- changed 1
SELECT id, ST_AsText(g) FROM tracks
  -- (id int4, st_astext text) [1|LINESTRING(70 7,-30 3,20 2), 2|LINESTRING(9 9,1 1,5 0,0 7), 3|null]
SELECT string_agg(tags, ';') FROM tracks
  -- (string_agg text) [z,a,m;q,b]
SELECT string_agg(x, '' ORDER BY id) FROM tracks, unnest(string_to_array(tags, ',')) x
  -- (string_agg text) [qbzam]
SELECT id, json_agg(x) FROM tracks LEFT JOIN LATERAL unnest(string_to_array(tags, ',')) x ON x <> 'a' GROUP BY id
  -- (id int4, json_agg json) [1|["q", "b"], 2|["z", "m"], 3|[null]]
SELECT array_agg(x) FROM (SELECT generate_series(n, 1, -1) x FROM (SELECT unnest(ARRAY[3, 1, 2]) n FROM tracks WHERE id = 1) s) t
  -- (array_agg _int4) [{3,2,1,1,2,1}]
SELECT array_agg(x) FROM (SELECT generate_series(generate_series(id, 1, -1), 0, -1) x FROM tracks WHERE id = 3) t
  -- (array_agg _int4) [{3,2,1,0,2,1,0,1,0}]
SELECT array_agg(x), array_agg(y) FROM (SELECT unnest(string_to_array(tags, ',')) x, generate_series(9, 8, -1) y FROM tracks WHERE id = 2) t
  -- (array_agg _text, array_agg _int4) [{z,a,m}|{9,8,NULL}]
SELECT array_agg(z.name) FROM ST_DumpPoints('SRID=4326;LINESTRING(11 1,1 1,7 7)'::geometry) d JOIN zones z ON ST_Intersects(z.geom, d.geom)
  -- (array_agg _text) [{east,west,middle}]
SELECT array_agg(id * (SELECT count(*) FROM b WHERE b.k >= s.k)) FROM (SELECT * FROM a ORDER BY id DESC) s
  -- (array_agg _int8) [{5,5,0,9,8,4}]
WITH s AS (SELECT * FROM spots ORDER BY n DESC, id) SELECT kind, array_agg(id) FROM s WHERE id IN (SELECT id FROM a) GROUP BY kind
  -- (kind text, array_agg _int4) [elk|{4,3}, fox|{5}, owl|{1,2}]
WITH s AS (SELECT * FROM spots ORDER BY id DESC) SELECT (SELECT array_agg(id) FROM s), (SELECT string_agg(kind, '') FROM s)
  -- (array_agg _int4, string_agg text) [{7,6,5,4,3,2,1}|owlfoxfoxelkelkowlowl]
SELECT array_agg(x) FROM (SELECT 9 x UNION ALL (SELECT id FROM spots ORDER BY id DESC) UNION ALL SELECT unnest(ARRAY[8, 0])) u
  -- (array_agg _int4) [{9,7,6,5,4,3,2,1,8,0}]
SELECT array_agg(n) FROM (SELECT id, ARRAY[3, 1, 2] list FROM tracks ORDER BY id LIMIT 2) s, unnest(list) n
  -- (array_agg _int4) [{3,1,2,3,1,2}]
SELECT array_agg(l.id) FROM (VALUES ('owl'), ('elk')) v(kind), LATERAL (SELECT id FROM spots s WHERE s.kind = v.kind ORDER BY id DESC LIMIT 2) l
  -- (array_agg _int4) [{7,2,4,3}]
SELECT array_agg(id) FROM (SELECT id, rank() OVER (ORDER BY id DESC) r FROM spots) s WHERE r > 1
  -- (array_agg _int4) [{6,5,4,3,2,1}]
SELECT json_object_agg(x, id) FROM tracks, unnest(string_to_array(tags, ',')) x
  -- (json_object_agg json) [{ "z" : 2, "a" : 2, "m" : 2, "q" : 1, "b" : 1 }]
CREATE VIEW latest_spots AS SELECT id, kind FROM spots ORDER BY id DESC
  -- changed 0
SELECT kind, array_agg(id) FROM latest_spots WHERE id > (SELECT min(id) FROM a) GROUP BY kind
  -- (kind text, array_agg _int4) [elk|{4,3}, fox|{6,5}, owl|{7,2}]
SELECT id, x, row_number() OVER (PARTITION BY id), string_agg(x, '') OVER (PARTITION BY id) FROM tracks, unnest(string_to_array(tags, ',')) x
  -- (id int4, x text, row_number int8, string_agg text) [1|b|2|qb, 1|q|1|qb, 2|a|2|zam, 2|m|3|zam, 2|z|1|zam]
SELECT id, row_number() OVER (), sum(id) OVER (ROWS 1 PRECEDING) FROM spots
  -- (id int4, row_number int8, sum int8) [1|1|1, 2|2|3, 3|3|5, 4|4|7, 5|5|9, 6|6|11, 7|7|13]
SELECT id, (SELECT count(*) FROM b WHERE b.k > s.k) FROM (SELECT * FROM a ORDER BY v DESC, id) s LIMIT 2 OFFSET 1
  -- (id int4, count int8) [2|3, 4|0]
SELECT id, (SELECT x FROM unnest(string_to_array(tags, ',')) x WHERE EXISTS (SELECT FROM a WHERE s >= x) LIMIT 1 OFFSET 1) FROM tracks
  -- (id int4, x text) [1|b, 2|a, 3|null]
SELECT * FROM generate_series(1, 100000000000) i, generate_series(i, 2) j LIMIT 0
  -- (i int8, j int8) []
SELECT DISTINCT ON (k) k, generate_series(1, 3) FROM (VALUES (1), (1)) t(k) ORDER BY k
  -- (k int4, generate_series int4) [1|1, 1|2, 1|3]
SELECT DISTINCT ON (k) k, generate_series(1, 3) FROM (VALUES (1), (1)) t(k)
  -- (k int4, generate_series int4) [1|1]
SELECT DISTINCT ON (k) k, generate_series(1, 3) n FROM (VALUES (1), (1)) t(k) ORDER BY k, n DESC
  -- (k int4, n int4) [1|3]
SELECT DISTINCT ON (id > 1) id, count(*) OVER (), ST_AsText((ST_DumpPoints(g)).geom) FROM tracks ORDER BY id > 1, id LIMIT 5
  -- (id int4, count int8, st_astext text) [1|3|POINT(70 7), 1|3|POINT(-30 3), 1|3|POINT(20 2), 2|3|POINT(9 9), 2|3|POINT(1 1)]
SELECT ROW(1, s.*), (s.*, 4), ROW(s.*) = ROW(2, 3), row_to_json(ROW(s.*, s)) FROM (SELECT 2 a, 3 b) s
  -- (row record, row record, ?column? bool, row_to_json json) [(1,2,3)|(2,3,4)|t|{"f1":2,"f2":3,"f3":{"a":2,"b":3}}]
SELECT count(DISTINCT *) FROM tracks
  -- error 42601
SELECT i, s, s IS NULL, to_json(s), ROW(s.*) FROM generate_series(1, 2) i LEFT JOIN (SELECT NULL::int x, NULL::text y) s ON i = 1
  -- (i int4, s record, ?column? bool, to_json json, row record) [1|(,)|t|{"x":null,"y":null}|(,), 2|null|t|null|(,)]
SELECT i, to_json(t) FROM generate_series(1, 2) i LEFT JOIN LATERAL (SELECT k, day FROM c WHERE value = i + 3) t ON true
  -- (i int4, to_json json) [1|{"k":null,"day":null}, 2|null]
WITH w AS (SELECT k FROM c WHERE k IS NULL) SELECT count(w), count(w.*), json_agg(w) FROM w RIGHT JOIN generate_series(1, 2) i ON i = 1
  -- (count int8, count int8, json_agg json) [1|1|[{"k":null}, null]]
CREATE VIEW unknown_days AS SELECT k, day FROM c WHERE k IS NULL
  -- changed 0
SELECT id, u::text FROM b LEFT JOIN unknown_days u ON id = 2
  -- (id int8, u text) [1|null, 2|(,), 3|null, 6|null, 7|null]
INSERT INTO nothing VALUES (NULL)
  -- changed 1
SELECT id, n::text, to_jsonb(n) FROM b LEFT JOIN nothing n ON id = 2
  -- (id int8, n text, to_jsonb jsonb) [1|null|null, 2|()|{"k": null}, 3|null|null, 6|null|null, 7|null|null]
DELETE FROM nothing
  -- changed 1
SELECT x, y FROM (SELECT NULL::int p) x FULL JOIN (SELECT NULL::int q) y ON p = q
  -- (x record, y record) [()|null, null|()]
SELECT id, (SELECT ST_AsText(ST_MakeLine(geom)) FROM ST_DumpPoints(g)) FROM tracks WHERE random() < 2
  -- (id int4, st_astext text) [1|LINESTRING(70 7,-30 3,20 2), 2|LINESTRING(9 9,1 1,5 0,0 7), 3|null]
SELECT id, x, n, seven FROM tracks LEFT JOIN LATERAL (SELECT *, 7 seven FROM unnest(string_to_array(tags, ',') || NULL::text) WITH ORDINALITY u(x, n) ) s ON true
  -- (id int4, x text, n int8, seven int4) [1|b|2|7, 1|null|3|7, 1|q|1|7, 2|a|2|7, 2|m|3|7, 2|null|4|7, 2|z|1|7, 3|null|1|7]
SELECT k, i FROM b LEFT JOIN generate_series(2, k) i ON true
  -- (k int4, i int4) [1|null, 2|2, 2|2, 4|2, 4|3, 4|4, null|null]
SELECT k, (SELECT count(*) FROM unnest(ARRAY[k, NULL]) e, generate_series(2, k) i), ARRAY(SELECT generate_series(k, 2, -1)) FROM b
  -- (k int4, count int8, array _int4) [1|0|{}, 2|2|{2}, 2|2|{2}, 4|6|{4,3,2}, null|0|{}]
CREATE TABLE stamped (n int, day date, seen boolean)
  -- changed 0
INSERT INTO stamped SELECT n, '2020-01-05', NULL FROM generate_series(1, 3) n ORDER BY n DESC LIMIT 2
  -- changed 2
INSERT INTO stamped SELECT n, NULL, 't' FROM generate_series(4, 5) n ORDER BY -n
  -- changed 2
SELECT array_agg(n), min(day) FROM stamped
  -- (array_agg _int4, min date) [{3,2,5,4}|2020-01-05]
SELECT n.year, n.place FROM (VALUES ('POINT(1 1)'::geometry)) h (g), LATERAL (SELECT b.year, row_number() OVER (ORDER BY b.g <-> h.g) AS place FROM (SELECT 2000 + i AS year, ST_MakeEnvelope(0, 0, 9 + i, 9) AS g FROM generate_series(1, 5) i) b ORDER BY b.g <-> h.g, b.year DESC LIMIT 2) n ORDER BY n.year
  -- (year int4, place int8) [2004|4, 2005|5]
