CREATE SCHEMA maps
  -- changed 0
CREATE TABLE maps.fixes (id int PRIMARY KEY, animal int, geom geometry(Point, 4326), place geography(Point, 4326))
  -- changed 0
INSERT INTO maps.fixes SELECT i, least(i / 2, 2), ST_Point(i, 1, 4326), ST_Point(i, 1, 4326) FROM generate_series(1, 6) i
  -- changed 6
CREATE INDEX ON maps.fixes USING gist (geom)
  -- changed 0
CREATE INDEX ON maps.fixes USING gist (place)
  -- changed 0
CREATE INDEX ON maps.fixes USING brin (geom)
  -- changed 0
CREATE INDEX ON maps.fixes USING gist (geom gist_geometry_ops_nd)
  -- changed 0
SELECT indkey[0], opcname, opcdefault, amname FROM pg_index JOIN pg_opclass o ON o.oid = indclass[0] JOIN pg_am a ON a.oid = opcmethod WHERE indrelid = 'maps.fixes'::regclass
  -- (indkey int2, opcname name, opcdefault bool, amname name) [1|int4_ops|t|btree, 3|brin_geometry_inclusion_ops_2d|t|brin, 3|gist_geometry_ops_2d|t|gist, 3|gist_geometry_ops_nd|f|gist, 4|gist_geography_ops|t|gist]
SELECT relfilenode = oid FROM pg_class WHERE oid = 'maps.fixes'::regclass
  -- (?column? bool) [t]
SELECT count(*) FROM pg_collation WHERE NOT collisdeterministic
  -- (count int8) [0]
SELECT spcname, pg_tablespace_location(t.oid), pg_has_role('pg_read_all_stats', 'USAGE') FROM pg_database JOIN pg_tablespace t ON t.oid = dattablespace WHERE datname = current_database()
  -- (spcname name, pg_tablespace_location text, pg_has_role bool) [pg_default||t]
SELECT array_agg(ARRAY[attname, typname] ORDER BY attnum), array_agg(ARRAY[attname, NULL, 'a "b"']::text[] ORDER BY attnum) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = 'maps.fixes'::regclass AND attnum > 0
  -- (array_agg _name, array_agg _text) [{{id,int4},{animal,int4},{geom,geometry},{place,geography}}|{{id,NULL,"a \"b\""},{animal,NULL,"a \"b\""},{geom,NULL,"a \"b\""},{place,NULL,"a \"b\""}}]
SELECT animal, array_agg(ARRAY[id, -id] ORDER BY id) m, to_json(array_agg(ARRAY[ST_X(geom)] ORDER BY id)), pg_typeof(array_agg(ARRAY[id]))::text FROM maps.fixes GROUP BY 1 ORDER BY m DESC
  -- (animal int4, m _int4, to_json json, pg_typeof text) [2|{{4,-4},{5,-5},{6,-6}}|[[4],[5],[6]]|integer[], 1|{{2,-2},{3,-3}}|[[2],[3]]|integer[], 0|{{1,-1}}|[[1]]|integer[]]
SELECT id, (SELECT array_agg(ARRAY[f.id, g.id]) FROM maps.fixes g WHERE g.id = f.id + 5), array_agg(ARRAY[id]) OVER (ORDER BY id) FROM maps.fixes f WHERE id < 3
  -- (id int4, array_agg _int4, array_agg _int4) [1|{{1,6}}|{{1}}, 2|null|{{1},{2}}]
SELECT replace(json_agg(ARRAY[id, animal] ORDER BY id)::text, E'\n', '~') FROM maps.fixes WHERE id < 3
  -- (replace text) [[[1,0], ~ [2,1]]]
SELECT array_agg(x) FROM (VALUES (ARRAY[1]), (ARRAY[1, 2])) v (x)
  -- error 2202E
SELECT array_agg(x) FROM (VALUES (NULL::int[])) v (x)
  -- error 22004
SELECT regexp_matches('ab ab cd', '(a)(x)?(b)', 'g')
  -- (regexp_matches _text) [{a,NULL,b}, {a,NULL,b}]
SELECT * FROM regexp_matches('a1b22', '\d+', 'g') WITH ORDINALITY
  -- (regexp_matches _text, ordinality int8) [{1}|1, {22}|2]
SELECT (regexp_matches('3.3.2 r1', '^(\d+\.\d+)'))[1], generate_series(1, 2)
  -- (regexp_matches text, generate_series int4) [3.3|1, null|2]
SELECT id FROM maps.fixes, regexp_matches(id::text, '[25]')
  -- (id int4) [2, 5]
SELECT ST_AsEWKT(ST_Transform(ST_Point(111000, 222000, 3857), s), 4) FROM (VALUES ('OGC:CRS84'), ('urn:ogc:def:crs:EPSG::3395'), ('http://www.opengis.net/def/crs/OGC/1.3/CRS84')) v (s)
  -- (st_asewkt text) [POINT(0.9971 1.9939), POINT(0.9971 1.9939), POINT(111000 220514.4435)]
SELECT ST_AsText(ST_SnapToGrid(g, 1)) AS a, ST_AsText(ST_RemoveRepeatedPoints(g)) AS b, ST_AsText(ST_RemoveRepeatedPoints(g, 0.1)) AS c FROM (SELECT ST_MakeLine(ARRAY[ST_Point(1.2, 3)])) l (fix), LATERAL (VALUES (fix), (ST_Multi(fix)), (ST_Collect(fix, 'LINESTRING(0 0,5 5)')), (ST_Collect(ST_Multi(fix), 'POINT(2 2)'))) v (g)
  -- (a text, b text, c text) [GEOMETRYCOLLECTION(POINT(2 2))|GEOMETRYCOLLECTION(POINT(2 2))|GEOMETRYCOLLECTION(POINT(2 2)), LINESTRING EMPTY|LINESTRING EMPTY|LINESTRING EMPTY, MULTILINESTRING EMPTY|MULTILINESTRING EMPTY|MULTILINESTRING EMPTY, MULTILINESTRING((0 0,5 5))|MULTILINESTRING((0 0,5 5))|MULTILINESTRING((0 0,5 5))]
SELECT ST_AsText(ST_GeometryN(ST_SimplifyPreserveTopology(ST_Collect(ST_MakeLine(ARRAY[ST_Point(1, 9)]), 'LINESTRING(0 0,3 3.1,5 5)'), 1), 2)) AS a
  -- (a text) [LINESTRING(0 0,5 5)]
CREATE FUNCTION maps.label(n int, word text DEFAULT 'it''s', day date = '2020-02-01', at timestamptz DEFAULT '2020-01-01 10:00+02', yes bool DEFAULT true, nothing int DEFAULT NULL, far float8 DEFAULT -1e3) RETURNS text RETURN concat_ws('/', n, word, day, extract(epoch FROM at)::int, yes, nothing, far)
  -- changed 0
CREATE FUNCTION maps.tile(z integer, x integer, y integer, least_id integer DEFAULT 3) RETURNS bytea LANGUAGE sql STABLE AS 'SELECT ST_AsMVT(t) FROM (SELECT maps.label(n => id), ST_AsMVTGeom(ST_Transform(geom, 3857), ST_TileEnvelope(z, x, y)) FROM maps.fixes WHERE id >= least_id ORDER BY id) t'
  -- changed 0
CREATE FUNCTION maps.ids(most int DEFAULT 2) RETURNS TABLE (found int) LANGUAGE sql STABLE AS 'SELECT id FROM maps.fixes WHERE id <= most'
  -- changed 0
COMMENT ON FUNCTION maps.tile IS 'Fixes'
  -- changed 0
SELECT maps.label(1), maps.label(word => 'q', n => 2), maps.label(length(maps.label(3, far => 2)), nothing := id) FROM maps.fixes WHERE id = 2
  -- (label text, label text, label text) [1/it's/2020-02-01/1577865600/t/-1000|2/q/2020-02-01/1577865600/t/-1000|32/it's/2020-02-01/1577865600/t/2/-1000]
SELECT maps.label(animal), count(*) FROM maps.fixes GROUP BY maps.label(animal)
  -- (label text, count int8) [0/it's/2020-02-01/1577865600/t/-1000|1, 1/it's/2020-02-01/1577865600/t/-1000|2, 2/it's/2020-02-01/1577865600/t/-1000|3]
SELECT md5(maps.tile(y => 0, x => 1, z => 1)), md5(maps.tile(1, 1, 0, least_id => 6))
  -- (md5 text, md5 text) [0968db9299741833a35765559b0cae93|298bd37191ea55e7a46821522c68c346]
SELECT maps.label(word => 'q')
  -- error 42883
SELECT maps.label(1, n => 2)
  -- error 42883
SELECT maps.label(n => 1, n => 2)
  -- error 42601
SELECT maps.tile(1, 1, other => 0, least_id => 1)
  -- error 42883
SELECT maps.ids()
  -- (ids int4) [1, 2]
SELECT maps.ids(most => 1) AS one
  -- (one int4) [1]
SELECT id, found FROM maps.fixes, maps.ids(most => animal)
  -- (id int4, found int4) [2|1, 3|1, 4|1, 4|2, 5|1, 5|2, 6|1, 6|2]
CREATE FUNCTION maps.bad(a int DEFAULT 1, b int) RETURNS int RETURN 1
  -- error 42P13
SELECT proname, proargnames, proargmodes::text, proallargtypes, proargtypes[0:1], oidvectortypes(proargtypes), pronargdefaults, obj_description(oid, 'pg_proc') FROM pg_proc WHERE pronamespace = 'maps'::regnamespace
  -- (proname name, proargnames _text, proargmodes text, proallargtypes _oid, proargtypes _oid, oidvectortypes text, pronargdefaults int2, obj_description text) [ids|{most,found}|{i,t}|{23,23}|{23}|integer|1|null, label|{n,word,day,at,yes,nothing,far}|null|null|{23,25}|integer, text, date, timestamp with time zone, boolean, integer, double precision|6|null, tile|{z,x,y,least_id}|null|null|{23,23}|integer, integer, integer, integer|1|Fixes]
SELECT pg_get_function_arguments(oid), pg_get_function_identity_arguments(oid), pg_get_expr(proargdefaults, 0) FROM pg_proc WHERE proname = 'tile'
  -- (pg_get_function_arguments text, pg_get_function_identity_arguments text, pg_get_expr text) [z integer, x integer, y integer, least_id integer DEFAULT 3|z integer, x integer, y integer, least_id integer|3]
SELECT routine_name, r.data_type, ordinal_position, parameter_mode, parameter_name, p.data_type FROM information_schema.routines r JOIN information_schema.parameters p USING (specific_name) WHERE routine_schema = 'maps'
  -- (routine_name name, data_type varchar, ordinal_position int4, parameter_mode varchar, parameter_name name, data_type varchar) [ids|integer|1|IN|most|integer, ids|integer|2|OUT|found|integer, label|text|1|IN|n|integer, label|text|2|IN|word|text, label|text|3|IN|day|date, label|text|4|IN|at|timestamp with time zone, label|text|5|IN|yes|boolean, label|text|6|IN|nothing|integer, label|text|7|IN|far|double precision, tile|bytea|1|IN|z|integer, tile|bytea|2|IN|x|integer, tile|bytea|3|IN|y|integer, tile|bytea|4|IN|least_id|integer]
CREATE OR REPLACE FUNCTION maps.tile(z integer, x integer, y integer, least_id integer DEFAULT 4) RETURNS bytea LANGUAGE sql AS 'SELECT decode(lpad(least_id::text, 2, ''0''), ''hex'')'
  -- changed 0
SELECT maps.tile(1, 1, 1), description FROM pg_description JOIN pg_proc p ON p.oid = objoid WHERE proname = 'tile'
  -- (tile bytea, description text) [\x04|Fixes]
CREATE ROLE tile_server
  -- changed 0
GRANT USAGE ON SCHEMA maps TO tile_server
  -- changed 0
REVOKE EXECUTE ON FUNCTION maps.tile FROM PUBLIC
  -- changed 0
SELECT has_function_privilege('tile_server', 'maps.ids(int4)', 'execute')
  -- (has_function_privilege bool) [t]
SET ROLE tile_server
  -- changed 0
SELECT routine_name, routine_definition, pg_has_role('pg_read_all_stats', 'USAGE') FROM information_schema.routines WHERE routine_schema = 'maps'
  -- (routine_name name, routine_definition varchar, pg_has_role bool) [ids|null|f, label|null|f]
SELECT count(*) FROM information_schema.parameters WHERE specific_name LIKE 'tile%'
  -- (count int8) [0]
SELECT proname, has_function_privilege(oid, 'execute'), has_function_privilege(format('maps.%I(%s)', proname, oidvectortypes(proargtypes)), 'execute') FROM pg_proc WHERE pronamespace = 'maps'::regnamespace
  -- (proname name, has_function_privilege bool, has_function_privilege bool) [ids|t|t, label|t|t, tile|f|f]
SELECT maps.tile(z => 1, x => 1, y => 1)
  -- error 42501
RESET ROLE
  -- changed 0
CREATE MATERIALIZED VIEW maps.tracks AS SELECT animal, min(id) AS first, count(*) AS n, ST_MakeLine(geom ORDER BY id) AS geom FROM maps.fixes GROUP BY 1
  -- changed 3
SELECT animal, geom::text, ST_AsText(geom), ST_NPoints(geom), ST_Length(geom), ST_IsValid(geom), ST_AsGeoJSON(ST_Transform(geom, 3857), 0, 0) FROM maps.tracks
  -- (animal int4, geom text, st_astext text, st_npoints int4, st_length float8, st_isvalid bool, st_asgeojson text) [0|0102000020E610000001000000000000000000F03F000000000000F03F|LINESTRING(1 1)|1|0|f|{"type":"LineString","coordinates":[[111319,111325]]}, 1|0102000020E6100000020000000000000000000040000000000000F03F0000000000000840000000000000F03F|LINESTRING(2 1,3 1)|2|1|t|{"type":"LineString","coordinates":[[222639,111325],[333958,111325]]}, 2|0102000020E6100000030000000000000000001040000000000000F03F0000000000001440000000000000F03F0000000000001840000000000000F03F|LINESTRING(4 1,5 1,6 1)|3|2|t|{"type":"LineString","coordinates":[[445278,111325],[556597,111325],[667917,111325]]}]
SELECT ST_AsKML(geom), ST_AsText(ST_PointN(geom, 2)), ST_IsSimple(geom), ST_AsText(ST_Simplify(geom, 1)), ST_AsText(ST_AddPoint(geom, ST_Point(0, 0, 4326))), geom::text::geometry = geom, round(ST_Length(geom::geography)) FROM maps.tracks WHERE animal = 0
  -- (st_askml text, st_astext text, st_issimple bool, st_astext text, st_astext text, ?column? bool, round float8) [<LineString><coordinates>1,1</coordinates></LineString>|null|t|LINESTRING(1 1)|LINESTRING(1 1,0 0)|t|0]
SELECT ST_NPoints(ST_Collect(geom)), ST_AsText(ST_MakeLine(geom ORDER BY animal)), sum(ST_NPoints(geom)) FROM maps.tracks
  -- (st_npoints int4, st_astext text, sum int8) [6|LINESTRING(1 1,2 1,3 1,4 1,5 1,6 1)|6]
SELECT t.animal, f.id FROM maps.tracks t JOIN maps.fixes f ON ST_DWithin(t.geom, f.geom, 1)
  -- (animal int4, id int4) [0|1, 0|2, 1|1, 1|2, 1|3, 1|4, 2|3, 2|4, 2|5, 2|6]
CREATE UNIQUE INDEX ON maps.tracks (n)
  -- changed 0
CREATE UNIQUE INDEX ON maps.tracks (animal)
  -- changed 0
INSERT INTO maps.fixes VALUES (7, 3, ST_Point(7, 1, 4326), NULL)
  -- changed 1
REFRESH MATERIALIZED VIEW CONCURRENTLY maps.tracks
  -- error 23505
SELECT count(*) FROM maps.tracks
  -- (count int8) [3]
DROP INDEX maps.tracks_n_idx
  -- changed 0
REFRESH MATERIALIZED VIEW CONCURRENTLY maps.tracks WITH DATA
  -- changed 0
CREATE UNIQUE INDEX ON maps.tracks (n)
  -- error 23505
SELECT animal, n FROM maps.tracks
  -- (animal int4, n int8) [0|1, 1|2, 2|3, 3|1]
DROP SCHEMA maps CASCADE
  -- changed 0
DROP ROLE tile_server
  -- changed 0
