CREATE ROLE warden
  -- changed 0
CREATE ROLE ida
  -- changed 0
CREATE ROLE jon
  -- changed 0
CREATE ROLE auditor BYPASSRLS
  -- changed 0
CREATE SCHEMA birds AUTHORIZATION warden
  -- changed 0
SET search_path = birds, public
  -- changed 0
SET ROLE warden
  -- changed 0
GRANT USAGE ON SCHEMA birds TO PUBLIC
  -- changed 0
CREATE TABLE nests (id int PRIMARY KEY, finder text, region int, rare boolean, geom geometry(Point, 4326))
  -- changed 0
CREATE TABLE staff (who text, region int)
  -- changed 0
INSERT INTO nests SELECT i, CASE WHEN i % 2 = 0 THEN 'ida' ELSE 'jon' END, i % 3, i > 4, ST_Point(i, i, 4326) FROM generate_series(1, 8) i
  -- changed 8
INSERT INTO staff VALUES ('ida', 1), ('jon', 2)
  -- changed 2
GRANT ALL ON nests TO ida, jon, auditor
  -- changed 0
CREATE POLICY common ON nests FOR SELECT USING (NOT nests.rare)
  -- changed 0
CREATE POLICY common ON nests USING (true)
  -- error 42710
CREATE POLICY bad ON nests USING (nothing)
  -- error 42703
CREATE POLICY bad ON nests USING (id)
  -- error 42804
CREATE POLICY bad ON nests USING (count(*) > 0)
  -- error 42803
CREATE POLICY bad ON nests FOR INSERT USING (true)
  -- error 42601
CREATE POLICY bad ON nests FOR SELECT WITH CHECK (true)
  -- error 42601
DROP POLICY bad ON nests
  -- error 42704
DROP POLICY IF EXISTS bad ON nests
  -- changed 0
SET ROLE ida
  -- changed 0
SELECT count(*), row_security_active('nests') FROM nests
  -- (count int8, row_security_active bool) [8|f]
CREATE POLICY mine ON nests USING (true)
  -- error 42501
DROP POLICY common ON nests
  -- error 42501
SET ROLE warden
  -- changed 0
ALTER TABLE nests ENABLE ROW LEVEL SECURITY
  -- changed 0
SELECT count(*), row_security_active('nests') FROM nests
  -- (count int8, row_security_active bool) [8|f]
SET ROLE auditor
  -- changed 0
SELECT count(*) FROM nests
  -- (count int8) [8]
SET ROLE ida
  -- changed 0
SELECT count(*), row_security_active('nests'), ST_Extent(geom)::text FROM nests
  -- (count int8, row_security_active bool, st_extent text) [4|t|BOX(1 1,4 4)]
SELECT id FROM nests WHERE 1 / (id - 6) < 9
  -- (id int4) [1, 2, 3, 4]
SELECT a.id FROM nests a JOIN nests b ON ST_DWithin(a.geom, b.geom, 1.5) AND a.id < b.id
  -- (id int4) [1, 2, 3]
SELECT n, id FROM generate_series(3, 6) n LEFT JOIN nests ON id = n
  -- (n int4, id int4) [3|3, 4|4, 5|null, 6|null]
SELECT id FROM nests ORDER BY geom <-> ST_Point(9, 9, 4326) LIMIT 1
  -- (id int4) [4]
SELECT 6 IN (SELECT id FROM nests), EXISTS (SELECT FROM nests WHERE rare)
  -- (?column? bool, exists bool) [f|f]
INSERT INTO nests VALUES (9, 'ida', 1, false)
  -- error 42501
UPDATE nests SET region = 0
  -- changed 0
DELETE FROM nests
  -- changed 0
SET row_security = off
  -- changed 0
SELECT count(*) FROM nests
  -- error 42501
RESET row_security
  -- changed 0
SET ROLE warden
  -- changed 0
CREATE POLICY adds ON nests FOR INSERT TO ida WITH CHECK (finder = current_user)
  -- changed 0
CREATE POLICY edits ON nests FOR UPDATE TO ida USING (finder = current_user)
  -- changed 0
CREATE POLICY removes ON nests FOR DELETE TO ida USING (id > 8)
  -- changed 0
SET ROLE ida
  -- changed 0
INSERT INTO nests VALUES (9, 'ida', 1, false), (10, 'ida', 1, true)
  -- changed 2
INSERT INTO nests VALUES (11, 'ida', 1, false), (12, 'jon', 1, true)
  -- error 42501
INSERT INTO nests VALUES (11, NULL, 1, false)
  -- error 42501
INSERT INTO nests SELECT id + 20, finder, region, rare FROM nests
  -- error 42501
INSERT INTO nests VALUES (11, 'ida', 1, true) RETURNING id
  -- error 42501
INSERT INTO nests VALUES (11, 'ida', 1, false) RETURNING id
  -- (id int4) [11]
INSERT INTO nests VALUES (7, 'ida', 1, false)
  -- error 23505
UPDATE nests SET geom = ST_Point(0, 0, 4326)
  -- changed 7
UPDATE nests SET region = region
  -- changed 4
UPDATE nests SET finder = 'jon' WHERE id = 2
  -- error 42501
UPDATE nests SET rare = true WHERE id = 2
  -- error 42501
UPDATE birds.nests SET region = o.region FROM birds.nests o WHERE o.id = nests.id - 1
  -- changed 2
DELETE FROM nests USING generate_series(1, 10) n WHERE id = n
  -- changed 1
DELETE FROM nests
  -- changed 2
SET ROLE warden
  -- changed 0
SELECT id, finder, region FROM nests
  -- (id int4, finder text, region int4) [1|jon|1, 2|ida|1, 3|jon|0, 4|ida|0, 5|jon|2, 6|ida|0, 7|jon|1, 8|ida|2]
CREATE POLICY local ON nests TO jon USING (region IN (SELECT region FROM staff WHERE who = current_user))
  -- changed 0
SET ROLE jon
  -- changed 0
SELECT id FROM nests
  -- error 42501
SET ROLE warden
  -- changed 0
GRANT SELECT ON staff TO jon
  -- changed 0
SET ROLE jon
  -- changed 0
SELECT id FROM nests WHERE 1 / (id - 6) < 9
  -- (id int4) [1, 2, 3, 4, 5, 8]
SELECT id FROM nests JOIN generate_series(6, 7) n ON 1 / (id - n) > 0
  -- (id int4) [8]
INSERT INTO nests VALUES (12, 'jon', 2, true)
  -- changed 1
INSERT INTO nests VALUES (13, 'jon', 1, true)
  -- error 42501
UPDATE nests SET region = 1 WHERE id = 12
  -- error 42501
CREATE TEMP TABLE staff AS SELECT 'jon' AS who, 0 AS region
  -- changed 1
WITH staff AS (SELECT 'jon' AS who, 1 AS region) SELECT id FROM nests
  -- (id int4) [1, 12, 2, 3, 4, 5, 8]
DROP TABLE pg_temp.staff
  -- changed 0
SET ROLE warden
  -- changed 0
CREATE POLICY small ON nests AS RESTRICTIVE USING (id < 6)
  -- changed 0
ALTER POLICY small ON nests RENAME TO early
  -- changed 0
ALTER POLICY early ON nests TO jon USING (id < 9)
  -- changed 0
ALTER TABLE nests RENAME rare TO endangered
  -- changed 0
ALTER TABLE nests ADD COLUMN rare boolean DEFAULT false
  -- changed 0
ALTER TABLE nests DROP COLUMN endangered
  -- error 2BP01
ALTER TABLE nests ALTER finder TYPE varchar
  -- error 0A000
ALTER TABLE nests RENAME TO eyries
  -- changed 0
ALTER TABLE staff RENAME who TO person
  -- changed 0
ALTER TABLE staff RENAME TO people
  -- changed 0
DROP TABLE people
  -- error 2BP01
SELECT policyname, permissive, roles::text, cmd FROM pg_policies WHERE tablename = 'eyries'
  -- (policyname name, permissive text, roles text, cmd text) [adds|PERMISSIVE|{ida}|INSERT, common|PERMISSIVE|{public}|SELECT, early|RESTRICTIVE|{jon}|ALL, edits|PERMISSIVE|{ida}|UPDATE, local|PERMISSIVE|{jon}|ALL, removes|PERMISSIVE|{ida}|DELETE]
SELECT polname, polcmd, polpermissive FROM pg_policy WHERE polrelid = 'eyries'::regclass
  -- (polname name, polcmd char, polpermissive bool) [adds|a|t, common|r|t, early|*|f, edits|w|t, local|*|t, removes|d|t]
CREATE VIEW coarse WITH (security_barrier) AS SELECT id, ST_SnapToGrid(geom, 5) AS geom FROM eyries WHERE endangered
  -- changed 0
CREATE VIEW seen WITH (security_invoker) AS SELECT id FROM eyries
  -- changed 0
CREATE POLICY bad ON coarse USING (true)
  -- error 42809
GRANT SELECT ON coarse, seen TO PUBLIC
  -- changed 0
SELECT relname, relrowsecurity, relforcerowsecurity, reloptions FROM pg_class WHERE relname IN ('eyries', 'coarse')
  -- (relname name, relrowsecurity bool, relforcerowsecurity bool, reloptions _text) [coarse|f|f|{security_barrier=true}, eyries|t|f|null]
SET ROLE jon
  -- changed 0
SELECT id FROM eyries
  -- (id int4) [1, 2, 3, 4, 5, 8]
SELECT id FROM seen
  -- (id int4) [1, 2, 3, 4, 5, 8]
SELECT id, ST_AsText(geom) FROM coarse
  -- (id int4, st_astext text) [12|null, 5|POINT(5 5), 6|POINT(0 0), 7|POINT(5 5), 8|POINT(0 0)]
SET ROLE warden
  -- changed 0
ALTER TABLE eyries FORCE ROW LEVEL SECURITY
  -- changed 0
SELECT id FROM eyries
  -- (id int4) [1, 2, 3, 4]
SELECT id FROM coarse
  -- (id int4) []
ALTER TABLE eyries ADD COLUMN eggs int
  -- changed 0
ALTER TABLE eyries NO FORCE ROW LEVEL SECURITY
  -- changed 0
SELECT id FROM eyries
  -- (id int4) [1, 12, 2, 3, 4, 5, 6, 7, 8]
CREATE POLICY circle ON eyries TO ida USING (id IN (SELECT id FROM eyries))
  -- changed 0
SET ROLE ida
  -- changed 0
SELECT id FROM eyries
  -- error 42P17
SET ROLE warden
  -- changed 0
DROP TABLE people CASCADE
  -- changed 0
SELECT policyname FROM pg_policies WHERE tablename = 'eyries'
  -- (policyname name) [adds, circle, common, early, edits, removes]
ALTER TABLE eyries DISABLE ROW LEVEL SECURITY
  -- changed 0
SET ROLE ida
  -- changed 0
SELECT count(*) FROM eyries
  -- (count int8) [9]
RESET ROLE
  -- changed 0
RESET search_path
  -- changed 0
DROP SCHEMA birds CASCADE
  -- changed 0
DROP ROLE warden, ida, jon, auditor
  -- changed 0
