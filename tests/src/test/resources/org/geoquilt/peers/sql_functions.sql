CREATE TABLE nests (id int, name text, geom geometry)
INSERT INTO nests SELECT i, 'n' || i, ST_Point(i, i) FROM generate_series(1, 9) i
CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n * 2;'
CREATE FUNCTION twice(text) RETURNS text AS $$ SELECT $1 || $1 AS both $$ LANGUAGE 'sql' PARALLEL SAFE
CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql RETURN 1
SELECT twice(4), twice('ab'), twice(NULL::int), public.twice(twice(id)), twice(name) FROM nests ORDER BY id
SELECT twice FROM (SELECT public.twice(1)) t
SELECT twice(1.5)
SELECT twice(count(*)::int), twice(id % 2) FROM nests GROUP BY twice(id % 2) ORDER BY 2
SELECT t FROM twice(3) t
CREATE FUNCTION near(a geometry, b geometry, reach double precision) RETURNS boolean STRICT RETURN ST_DWithin(a, b, near.reach)
SELECT count(*) FROM nests a JOIN nests b ON near(a.geom, b.geom, 1.5)
CREATE FUNCTION or_zero(n int) RETURNS bigint LANGUAGE sql STRICT AS 'SELECT coalesce(twice(n), 0)'
SELECT or_zero(NULL), or_zero(nullif(id, 2)), pg_typeof(or_zero(1))::text FROM nests WHERE id < 4 ORDER BY id
CREATE FUNCTION word() RETURNS varchar LANGUAGE sql AS $$SELECT 'owl'$$
CREATE FUNCTION inverse(n int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN n = 0 THEN 0 ELSE 10 / n END'
SELECT word(), inverse(0), inverse(id - 1) FROM nests ORDER BY id
CREATE FUNCTION name_after(low int) RETURNS text LANGUAGE sql STABLE AS 'SELECT name FROM nests WHERE id > low ORDER BY id'
CREATE FUNCTION last_before(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT nests.id FROM nests WHERE id < $1 ORDER BY id DESC'
SELECT name_after(3), name_after(99), name_after(last_before(twice(3)))
SELECT name_after FROM (SELECT name_after(3)) t
SELECT id, name_after(id), last_before(nests.id) FROM nests ORDER BY id
SELECT * FROM name_after(99)
SELECT name_after(1.5)
WITH nests AS (SELECT 7 AS id, 'other' AS name) SELECT name_after(1) FROM nests
CREATE FUNCTION how_many(low int) RETURNS bigint LANGUAGE sql STRICT AS 'SELECT count(*) FROM nests WHERE id > low'
CREATE FUNCTION shout(low int) RETURNS text RETURN upper(name_after(low))
SELECT how_many(NULL), how_many(nullif(id, 2)), shout(id) FROM nests ORDER BY id
CREATE FUNCTION around(place geometry, most int) RETURNS TABLE (nest bigint, label text) LANGUAGE sql AS 'SELECT id, name FROM nests ORDER BY geom <-> place, id LIMIT most'
SELECT nest, label FROM around(ST_Point(4, 4), 3) ORDER BY 1
SELECT n.id, a.nest FROM nests n, around(n.geom, 2) a ORDER BY 1, 2
SELECT n.id, a.k FROM nests n LEFT JOIN LATERAL around(n.geom, 2) AS a (k) ON k > n.id ORDER BY 1, 2
CREATE FUNCTION above(low int) RETURNS SETOF nests LANGUAGE sql AS 'SELECT * FROM nests WHERE id > low'
CREATE FUNCTION upto(n int) RETURNS SETOF int LANGUAGE sql AS 'SELECT generate_series(1, n)'
SELECT above.name, i FROM above(7), upto(2) i ORDER BY 1, 2
SELECT * FROM upto(3) WITH ORDINALITY WHERE upto > 1 ORDER BY 1
SELECT n.id, u.* FROM nests n, upto(n.id) WITH ORDINALITY AS u (i, place) WHERE n.id < 4 ORDER BY 1, 2
SELECT * FROM around(ST_Point(4.2, 4.2), 5) WITH ORDINALITY ORDER BY 1
SELECT * FROM name_after(3) WITH ORDINALITY AS n
SELECT how_many(pg_body.c0) FROM (SELECT nullif(id, 2) AS c0 FROM nests) AS pg_body ORDER BY 1
CREATE FUNCTION tile(z int, x int, y int) RETURNS bytea LANGUAGE sql STABLE STRICT AS $$WITH t AS (SELECT name, ST_AsMVTGeom(geom, ST_TileEnvelope(z, x, y)) AS geom FROM nests ORDER BY id) SELECT ST_AsMVT(t, 'nests') FROM t$$
SELECT tile(21, 1048576, 1048575)
UPDATE nests SET name = name_after(id) WHERE id = twice(1) RETURNING twice(name)
INSERT INTO nests VALUES (twice(10), name_after(8))
DELETE FROM nests WHERE id = last_before(2)
SELECT id, name FROM nests ORDER BY id
CREATE FUNCTION wrong() RETURNS date LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'SELECT $1'
CREATE FUNCTION later() RETURNS int LANGUAGE sql AS 'SELECT n FROM missing'
SET check_function_bodies = false
CREATE FUNCTION later() RETURNS int LANGUAGE sql AS 'SELECT n FROM missing'
RESET check_function_bodies
SELECT later()
CREATE TABLE chosen (id int)
INSERT INTO chosen VALUES (3)
CREATE FUNCTION chosen_ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM chosen'
CREATE FUNCTION first_chosen() RETURNS int LANGUAGE sql AS 'SELECT * FROM chosen_ids()'
ALTER TABLE chosen RENAME id TO nest
SELECT first_chosen() FROM nests
DELETE FROM nests WHERE id IN (SELECT * FROM chosen_ids())
CREATE VIEW doubled AS SELECT or_zero(id) FROM nests
CREATE OR REPLACE FUNCTION or_zero(n int) RETURNS bigint RETURN n + 100
CREATE OR REPLACE FUNCTION or_zero(n int) RETURNS text RETURN 'x'
SELECT max(or_zero) FROM doubled
DROP FUNCTION or_zero
DROP FUNCTION or_zero(integer) CASCADE
TABLE doubled
DROP FUNCTION or_zero(int)
DROP FUNCTION IF EXISTS or_zero(int)
DROP FUNCTION twice
COMMENT ON FUNCTION twice(int) IS 'doubles'
CREATE SCHEMA tools
CREATE FUNCTION tools.twice(n int) RETURNS int RETURN -n
SET search_path = tools, public
SELECT twice(1), public.twice(1), twice('a'::text)
RESET search_path
CREATE ROLE guest
REVOKE EXECUTE ON FUNCTION twice(text) FROM PUBLIC
SET ROLE guest
SELECT twice(1)
SELECT twice('a'::text)
SELECT tools.twice(1)
SELECT name_after(1)
DROP FUNCTION twice(int)
CREATE OR REPLACE FUNCTION twice(n int) RETURNS int RETURN 0
RESET ROLE
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO guest
GRANT SELECT ON nests TO guest
ALTER TABLE nests ENABLE ROW LEVEL SECURITY
CREATE POLICY few ON nests USING (twice(id) > 14)
DROP FUNCTION twice(int)
ALTER TABLE nests RENAME geom TO place
SET ROLE guest
SELECT twice('a'::text), name_after(1)
RESET ROLE
DROP ROLE guest
DROP FUNCTION twice(int) CASCADE
SELECT count(*) FROM pg_policy
DROP SCHEMA tools
DROP SCHEMA tools CASCADE
SELECT count(*) FROM pg_class WHERE relname LIKE 'twice%'
