CREATE TABLE nest (id int PRIMARY KEY, code varchar(4) UNIQUE, n int NOT NULL DEFAULT 0 CHECK (n < 1000), twice int GENERATED ALWAYS AS (2 * n) STORED, geom geometry)
  -- changed 0
INSERT INTO nest (id, code) VALUES (1, 'a'), (2, 'b'), (3, NULL) ON CONFLICT DO NOTHING RETURNING *
  -- (id int4, code varchar, n int4, twice int4, geom geometry) [1|a|0|0|null, 2|b|0|0|null, 3|null|0|0|null]
INSERT INTO nest (id, code) VALUES (1, 'x'), (4, 'a'), (4, 'd'), (5, 'd'), (5, NULL), (4, 'e') ON CONFLICT DO NOTHING RETURNING id, code
  -- (id int4, code varchar) [4|d, 5|null]
INSERT INTO nest (id, code) VALUES (9, 'a') ON CONFLICT (id) DO NOTHING
  -- error 23505
INSERT INTO nest (id, code) VALUES (9, 'a') ON CONFLICT ON CONSTRAINT nest_code_key DO NOTHING
  -- changed 0
INSERT INTO nest (id) VALUES (1) ON CONFLICT ON CONSTRAINT missing DO NOTHING
  -- error 42704
INSERT INTO nest (id) VALUES (1) ON CONFLICT (n) DO NOTHING
  -- error 42P10
INSERT INTO nest (id) VALUES (1) ON CONFLICT (id, code) DO NOTHING
  -- error 42P10
INSERT INTO nest (id) VALUES (1) ON CONFLICT (missing) DO NOTHING
  -- error 42703
INSERT INTO nest (id) VALUES (1) ON CONFLICT (id) WHERE n > 0 DO NOTHING
  -- changed 0
INSERT INTO nest (id) VALUES (1) ON CONFLICT DO UPDATE SET n = 1
  -- error 42601
INSERT INTO nest (id, n) VALUES (1, 1000) ON CONFLICT DO NOTHING
  -- error 23514
INSERT INTO nest (id, n) VALUES (1, NULL) ON CONFLICT DO NOTHING
  -- error 23502
INSERT INTO nest (id, n, geom) VALUES (6, 6, 'POINT(6 6)'), (1, 7, 'POINT(100 -40)') ON CONFLICT (id) DO UPDATE SET n = nest.n + excluded.twice, geom = excluded.geom RETURNING id, code, n, twice, ST_AsText(geom)
  -- (id int4, code varchar, n int4, twice int4, st_astext text) [1|a|14|28|POINT(100 -40), 6|null|6|12|POINT(6 6)]
INSERT INTO nest AS old (id, n) VALUES (1, 3), (2, 3) ON CONFLICT (id) DO UPDATE SET (n, id) = (excluded.n, excluded.id) WHERE old.n < excluded.n RETURNING old.id, n AS eggs, n + 1 more
  -- (id int4, eggs int4, more int4) [2|3|4]
INSERT INTO nest (id, n) VALUES (1, 1), (1, 20) ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE nest.n < excluded.n RETURNING n
  -- (n int4) [20]
INSERT INTO nest (id, n) VALUES (1, 30), (1, 1) ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE nest.n < excluded.n
  -- error 21000
INSERT INTO nest (id) VALUES (70), (70) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE false
  -- error 21000
INSERT INTO nest (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 21 WHERE 100 / nest.n > 0
  -- changed 1
INSERT INTO nest (id) VALUES (70) ON CONFLICT (id) DO UPDATE SET n = n + 1
  -- error 42702
INSERT INTO nest (id) VALUES (70) ON CONFLICT (id) DO UPDATE SET missing = 1
  -- error 42703
INSERT INTO nest (id) VALUES (70) ON CONFLICT (id) DO UPDATE SET twice = 1
  -- error 428C9
INSERT INTO nest (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1000
  -- error 23514
INSERT INTO nest (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET code = 'b'
  -- error 23505
INSERT INTO nest (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET code = 'too long'
  -- error 22001
INSERT INTO nest (id, code) VALUES (7, 'b') ON CONFLICT (code) DO UPDATE SET id = excluded.id RETURNING id, n
  -- (id int4, n int4) [7|3]
INSERT INTO nest (id) VALUES (8), (3) ON CONFLICT (id) DO UPDATE SET n = (SELECT count(*) FROM nest) RETURNING id, n, (SELECT max(id) FROM nest)
  -- (id int4, n int4, max int4) [3|6|7, 8|0|7]
WITH more AS (SELECT id + 1 AS id FROM nest) INSERT INTO nest (id) SELECT id FROM more ON CONFLICT (id) DO UPDATE SET n = nest.n + (SELECT max(id) FROM more)
  -- changed 7
INSERT INTO nest (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING excluded.n
  -- error 42P01
SELECT id, code, n, twice, ST_AsText(geom) FROM nest
  -- (id int4, code varchar, n int4, twice int4, st_astext text) [1|a|21|42|POINT(100 -40), 2|null|0|0|null, 3|null|6|12|null, 4|d|9|18|null, 5|null|9|18|null, 6|null|15|30|POINT(6 6), 7|b|12|24|null, 8|null|9|18|null, 9|null|0|0|null]
CREATE TABLE visit (day date, place char(3), cost numeric, id serial, UNIQUE (day, place, cost))
  -- changed 0
INSERT INTO visit VALUES ('2026-01-01', 'a', 1.0), ('2026-01-01', 'a ', 1.00), ('2026-01-01', NULL, 1), ('2026-01-01', NULL, 1) ON CONFLICT DO NOTHING RETURNING id
  -- (id int4) [1, 3, 4]
INSERT INTO visit VALUES ('2026-01-01', 'a  ', 1), ('2026-01-02', 'a', 1) ON CONFLICT (cost, place, day) DO UPDATE SET id = excluded.id RETURNING visit.*
  -- (day date, place bpchar, cost numeric, id int4) [2026-01-01|a  |1.0|5, 2026-01-02|a  |1|6]
CREATE TABLE unkeyed (n int)
  -- changed 0
INSERT INTO unkeyed VALUES (1), (1) ON CONFLICT DO NOTHING
  -- changed 2
UPDATE nest SET n = n + 1 WHERE id < 4 RETURNING id, twice, 'x', NULL, nest.code || '!'
  -- (id int4, twice int4, ?column? text, ?column? text, ?column? text) [1|44|x|null|a!, 2|2|x|null|null, 3|14|x|null|null]
UPDATE nest SET n = 0 WHERE id = 99 RETURNING *
  -- (id int4, code varchar, n int4, twice int4, geom geometry) []
UPDATE nest t SET n = v.n FROM (VALUES (1, 5), (99, 6)) v (id, n) WHERE t.id = v.id RETURNING t.id, t.n
  -- (id int4, n int4) [1|5]
UPDATE nest SET n = 0 RETURNING count(*)
  -- error 42803
UPDATE nest SET n = 0 RETURNING row_number() OVER ()
  -- error 42P20
UPDATE nest SET n = 0 RETURNING missing
  -- error 42703
UPDATE nest SET n = 0 RETURNING 1 / n
  -- error 22012
UPDATE nest SET n = 0 RETURNING n FROM unkeyed
  -- error 42601
UPDATE nest SET n = 0 RETURNING
  -- error 42601
DELETE FROM nest WHERE id = 1 RETURNING id, code, ST_X(geom), (SELECT count(*) FROM nest other WHERE other.id >= nest.id)
  -- (id int4, code varchar, st_x float8, count int8) [1|a|100|9]
DELETE FROM nest t USING unkeyed u WHERE t.id = u.n + 8 RETURNING t.*
  -- (id int4, code varchar, n int4, twice int4, geom geometry) [9|null|0|0|null]
DELETE FROM unkeyed RETURNING *
  -- (n int4) [1, 1]
SELECT id, code, n FROM nest
  -- (id int4, code varchar, n int4) [2|null|1, 3|null|7, 4|d|9, 5|null|9, 6|null|15, 7|b|12, 8|null|9]
MERGE INTO nest t USING (VALUES (3, 1), (4, NULL), (5, 0), (20, 2), (21, 0)) s (id, n) ON t.id = s.id WHEN MATCHED AND s.n = 0 THEN DO NOTHING WHEN MATCHED AND s.n IS NULL THEN DELETE WHEN NOT MATCHED AND n > 0 THEN INSERT (id, n) VALUES (id, 10 / n) WHEN MATCHED THEN UPDATE SET n = t.n + 10 / s.n WHEN NOT MATCHED THEN INSERT (id, code, n) VALUES (s.id, 'new', DEFAULT)
  -- changed 4
SELECT id, code, n, twice FROM nest
  -- (id int4, code varchar, n int4, twice int4) [20|null|5|10, 21|new|0|0, 2|null|1|2, 3|null|17|34, 5|null|9|18, 6|null|15|30, 7|b|12|24, 8|null|9|18]
MERGE INTO nest t USING (VALUES (3), (3)) s (id) ON t.id = s.id WHEN MATCHED THEN DELETE
  -- error 21000
MERGE INTO nest t USING (VALUES (3, 1), (3, 2)) s (id, n) ON t.id = s.id WHEN MATCHED AND s.n = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET n = 1
  -- error 21000
MERGE INTO nest t USING (VALUES (3, 1), (3, 2)) s (id, n) ON t.id = s.id WHEN MATCHED AND s.n = 2 THEN UPDATE SET n = s.n
  -- changed 1
MERGE INTO nest t USING (VALUES (30), (30)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (id)
  -- error 23505
MERGE INTO nest t USING (VALUES (30)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (t.id)
  -- error 42P01
MERGE INTO nest t USING (VALUES (30)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (count(*))
  -- error 42803
MERGE INTO nest t USING (VALUES (30)) s (id) ON id = 30 WHEN NOT MATCHED THEN INSERT VALUES (30)
  -- error 42702
MERGE INTO nest t USING (VALUES (30)) s (id) ON true WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING
  -- error 42601
MERGE INTO nest t USING (VALUES (30)) s (id) ON true WHEN MATCHED THEN DO NOTHING
  -- changed 0
MERGE INTO nest t USING unkeyed ON true
  -- error 42601
MERGE INTO nest t USING unkeyed WHEN MATCHED THEN DELETE
  -- error 42601
MERGE INTO nest t USING nest s ON t.id = s.id + 1 WHEN MATCHED THEN UPDATE SET n = s.n WHEN NOT MATCHED THEN INSERT (id, n) VALUES (s.id + 1, '7')
  -- changed 8
MERGE INTO nest USING nest a JOIN nest b ON a.id = b.id - 1 ON nest.id = a.id WHEN MATCHED AND b.n > 5 THEN UPDATE SET n = a.n + b.n
  -- changed 7
WITH s AS (SELECT DISTINCT ON (id) * FROM (VALUES (3, 1), (3, 2), (40, 1)) v (id, n) ORDER BY id, n DESC) MERGE INTO nest t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = s.n WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)
  -- changed 2
MERGE INTO nest t USING (SELECT id FROM nest WHERE id = (SELECT max(id) FROM nest)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET id = 41
  -- changed 1
MERGE INTO nest t USING (VALUES (50, ST_MakeEnvelope(5, 5, 7, 7)), (51, ST_MakeEnvelope(0, 0, 1, 1))) s (id, area) ON ST_Intersects(t.geom, s.area) WHEN MATCHED THEN UPDATE SET code = 'in' WHEN NOT MATCHED THEN INSERT (id, geom) VALUES (id, ST_Centroid(area))
  -- changed 2
SELECT id, code, n, ST_AsText(geom) FROM nest
  -- (id int4, code varchar, n int4, st_astext text) [20|null|5|null, 21|new|12|null, 22|null|7|null, 2|null|1|null, 3|null|2|null, 41|null|0|null, 4|null|16|null, 51|null|0|POINT(0.5 0.5), 5|null|18|null, 6|in|24|POINT(6 6), 7|b|27|null, 8|null|19|null, 9|null|7|null]
MERGE INTO visit USING generate_series(1, 2) i ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
  -- changed 2
SELECT * FROM visit
  -- (day date, place bpchar, cost numeric, id int4) [2026-01-01|a  |1.0|5, 2026-01-01|null|1|3, 2026-01-01|null|1|4, 2026-01-02|a  |1|6, null|null|null|7, null|null|null|8]
CREATE TABLE big (id int PRIMARY KEY, n int)
  -- changed 0
INSERT INTO big SELECT 2 * i, 1 FROM generate_series(1, 40000) i
  -- changed 40000
INSERT INTO big SELECT i, 2 FROM generate_series(1, 70000) i ON CONFLICT (id) DO UPDATE SET n = big.n + (SELECT max(n) FROM big) + 5
  -- changed 70000
INSERT INTO big SELECT 70001 + i % 66000, 3 FROM generate_series(1, 70000) i ON CONFLICT DO NOTHING
  -- changed 61000
MERGE INTO big t USING (SELECT id + 100000 AS id FROM big) s ON t.id = s.id WHEN MATCHED AND t.id % 3 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET n = 4 WHEN NOT MATCHED THEN INSERT VALUES (id, 5)
  -- changed 136000
SELECT n, count(*), sum(id) FROM big GROUP BY n
  -- (n int4, count int8, sum int8) [1|5000|375005000, 2|35000|1225000000, 3|25000|2175010000, 4|24000|2832012000, 5|100000|18600050000, 7|35000|1225035000]
DROP TABLE nest, visit, unkeyed, big
  -- changed 0
CREATE ROLE ringer
  -- changed 0
CREATE TABLE ring (id int PRIMARY KEY, n int, secret text)
  -- changed 0
INSERT INTO ring VALUES (1, 1, 'own'), (2, 1, 'visible'), (3, 0, 'hidden')
  -- changed 3
GRANT INSERT, UPDATE, DELETE ON ring TO ringer
  -- changed 0
SET ROLE ringer
  -- changed 0
DELETE FROM ring RETURNING id
  -- error 42501
UPDATE ring SET n = 1 RETURNING secret
  -- error 42501
INSERT INTO ring VALUES (1) ON CONFLICT DO NOTHING
  -- changed 0
INSERT INTO ring VALUES (1) ON CONFLICT (id) DO NOTHING
  -- error 42501
MERGE INTO ring USING (VALUES (1)) s (id) ON ring.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)
  -- error 42501
RESET ROLE
  -- changed 0
GRANT SELECT (id, n) ON ring TO ringer
  -- changed 0
SET ROLE ringer
  -- changed 0
UPDATE ring SET n = 1 WHERE id = 1 RETURNING id, n + 1
  -- (id int4, ?column? int4) [1|2]
UPDATE ring SET n = 1 WHERE id = 1 RETURNING *
  -- error 42501
UPDATE ring SET n = 1 WHERE id = 1 RETURNING ring
  -- error 42501
INSERT INTO ring VALUES (9) ON CONFLICT (id) DO UPDATE SET n = length(ring.secret)
  -- error 42501
MERGE INTO ring USING (VALUES (1)) s (id) ON ring.id = s.id WHEN MATCHED AND secret = 'own' THEN DELETE
  -- error 42501
RESET ROLE
  -- changed 0
GRANT SELECT ON ring TO ringer
  -- changed 0
ALTER TABLE ring ENABLE ROW LEVEL SECURITY
  -- changed 0
CREATE POLICY seen ON ring FOR SELECT USING (id <> 3)
  -- changed 0
CREATE POLICY added ON ring FOR INSERT WITH CHECK (true)
  -- changed 0
CREATE POLICY changed ON ring FOR UPDATE USING (id <> 2) WITH CHECK (n < 10)
  -- changed 0
CREATE POLICY removed ON ring FOR DELETE USING (true)
  -- changed 0
SET ROLE ringer
  -- changed 0
UPDATE ring SET n = 2 RETURNING secret
  -- (secret text) [own]
INSERT INTO ring VALUES (1), (4) ON CONFLICT (id) DO UPDATE SET n = 6 / ring.n RETURNING *
  -- (id int4, n int4, secret text) [1|3|own, 4|null|null]
INSERT INTO ring VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 10
  -- error 42501
INSERT INTO ring VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 10 WHERE false
  -- changed 0
INSERT INTO ring VALUES (2) ON CONFLICT (id) DO UPDATE SET n = 5
  -- error 42501
INSERT INTO ring VALUES (3) ON CONFLICT (id) DO UPDATE SET n = 5 RETURNING secret
  -- error 42501
MERGE INTO ring USING (VALUES (2)) s (id) ON ring.id = s.id WHEN MATCHED THEN UPDATE SET n = 5
  -- error 42501
MERGE INTO ring USING (VALUES (1), (3)) s (id) ON ring.id = s.id WHEN MATCHED THEN UPDATE SET n = 5
  -- changed 1
MERGE INTO ring USING (VALUES (3)) s (id) ON ring.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)
  -- error 23505
DELETE FROM ring RETURNING secret
  -- (secret text) [null, own, visible]
RESET ROLE
  -- changed 0
REVOKE UPDATE ON ring FROM ringer
  -- changed 0
SET ROLE ringer
  -- changed 0
INSERT INTO ring VALUES (8) ON CONFLICT (id) DO UPDATE SET n = 5
  -- error 42501
RESET ROLE
  -- changed 0
SELECT * FROM ring
  -- (id int4, n int4, secret text) [3|0|hidden]
DROP TABLE ring
  -- changed 0
DROP ROLE ringer
  -- changed 0
