SELECT ST_Intersects('POINT(0 0)'::geometry, 'POINT(-0 0)'::geometry) a, ST_Covers('MULTIPOINT(1 1,0 0)'::geometry, 'POINT(0 -0)'::geometry) b, ST_Touches('LINESTRING(0 0,4 0)'::geometry, 'POINT(0 -0)'::geometry) c
  -- (a bool, b bool, c bool) [t|t|t]
SELECT ST_Relate('MULTILINESTRING((-1 0,0 0),(-0 0,1 0))'::geometry, 'POINT(0 -0)'::geometry)
  -- (st_relate text) [0F1FF0FF2]
SELECT ST_Equals('POINT(0 0)'::geometry, ST_Scale('POINT(0 0)'::geometry, -1, -1)) a, ST_Equals('POINT(0 0)'::geometry, ST_SnapToGrid('POINT(-0.1 -0.1)'::geometry, 1)) b, ST_Equals('POINT(0 0)'::geometry, ST_SetSRID(ST_GeomFromGeoJSON('{"type":"Point","coordinates":[-0.0,0]}'), 0)) c
  -- (a bool, b bool, c bool) [t|t|t]
SELECT ST_NumGeometries(u), ST_Area(u) FROM ST_Union('POLYGON((0 0,0 1,-1 0,0 0))'::geometry, 'POLYGON((-0 -0,1 0,-0 1,-0 -0))'::geometry) u
  -- (st_numgeometries int4, st_area float8) [1|1]
SELECT ST_IsEmpty(ST_Intersection('POINT(0 0)'::geometry, 'POINT(-0 0)'::geometry)) a, ST_IsEmpty(ST_Difference('MULTIPOINT(0 0)'::geometry, 'POINT(-0 0)'::geometry)) b, ST_IsSimple('MULTIPOINT(0 0,-0 0)'::geometry) c, ST_NPoints(ST_UnaryUnion('MULTIPOINT(0 0,-0 0)'::geometry)) d
  -- (a bool, b bool, c bool, d int4) [f|t|f|1]
SELECT ST_Intersects('POINT(0 0)'::geography, 'POINT(-0 -0)'::geography) a, ST_Distance('POINT(0 0)'::geography, 'POINT(-0 -0)'::geography) b
  -- (a bool, b float8) [t|0]
CREATE TABLE zeros AS SELECT id, x, ST_Point(x, 0) AS g FROM (VALUES (1, 0::float8), (2, '-0'), (3, 1)) v(id, x)
  -- changed 3
SELECT id, x::text, g::text, ST_X(g)::text, ST_AsText(g) FROM zeros ORDER BY id
  -- (id int4, x text, g text, st_x text, st_astext text) [1|0|010100000000000000000000000000000000000000|0|POINT(0 0), 2|-0|010100000000000000000000800000000000000000|-0|POINT(0 0), 3|1|0101000000000000000000F03F0000000000000000|1|POINT(1 0)]
SELECT count(DISTINCT x) a, count(DISTINCT g) b, count(*) FILTER (WHERE x = 0) c, count(*) FILTER (WHERE x IN (0, 5, 6)) d FROM zeros
  -- (a int8, b int8, c int8, d int8) [2|3|2|2]
SELECT count(*) FROM zeros GROUP BY x ORDER BY 1
  -- (count int8) [1, 2]
SELECT count(*) FROM zeros a JOIN zeros b ON a.x = b.x
  -- (count int8) [5]
SELECT count(*) FROM zeros a JOIN zeros b ON a.g = b.g
  -- (count int8) [3]
SELECT count(*) FROM zeros a JOIN zeros b ON ST_Equals(a.g, b.g)
  -- (count int8) [5]
SELECT count(*) FROM zeros a JOIN zeros b ON ST_Equals(ST_Multi(a.g), ST_Multi(b.g))
  -- (count int8) [5]
SELECT count(*) FROM zeros a JOIN zeros b ON ST_Intersects(a.g, b.g)
  -- (count int8) [5]
SELECT id, rank() OVER (ORDER BY x), count(*) OVER (PARTITION BY x) FROM zeros ORDER BY x, id
  -- (id int4, rank int8, count int8) [1|1|2, 2|1|2, 3|3|1]
INSERT INTO zeros VALUES (4, NULL, 'POINT EMPTY'), (5, NULL, 'POLYGON EMPTY')
  -- changed 2
SELECT a.id, b.id FROM zeros a JOIN zeros b ON a.g ~= b.g AND a.id < b.id ORDER BY 1, 2
  -- (id int4, id int4) [1|2, 4|5]
SELECT count(*) FROM zeros a JOIN zeros b ON a.g ~= b.g OR a.g ~ b.g
  -- (count int8) [9]
DROP TABLE zeros
  -- changed 0
SELECT 'POINT EMPTY'::geometry ~= 'LINESTRING EMPTY'::geometry a, 'POINT EMPTY'::geometry ~= 'POINT(0 0)'::geometry b
  -- (a bool, b bool) [t|f]
SELECT ST_Intersects(m, 'POINT(5 2)'::geometry) a, ST_Crosses(m, 'LINESTRING(2 -1,2 5)'::geometry) b, ST_Relate(m, 'LINESTRING Z(2 -1 7,2 5 8)'::geometry), ST_Distance(m, 'POINT Z(0 -3 1)'::geometry) FROM (SELECT 'LINESTRING M(0 0 0,5 2 10,9 9 30)'::geometry m) s
  -- (a bool, b bool, st_relate text, st_distance float8) [t|t|0F1FF0102|3]
SELECT ST_Overlaps('POLYGON Z((0 0 1,6 0 1,7 5 1,0 6 1,0 0 1))'::geometry, ST_MakeEnvelope(2, -1, 4, 3))
  -- (st_overlaps bool) [t]
SELECT ST_Relate(a, b) ab, ST_Relate(b, a) ba FROM (SELECT 'LINESTRING(7 7,8 8)'::geometry a, 'MULTILINESTRING((1 0,2 0),(2 0,3 0),(0 0,1 0))'::geometry b) s
  -- (ab text, ba text) [FF1FF0102|FF1FF0102]
SELECT ST_Relate('POLYGON((7 7,8 8,7 8,7 7))'::geometry, 'MULTILINESTRING((0 0,1 0,1 1,0 0),(2 0,3 0))'::geometry)
  -- (st_relate text) [FF2FF1102]
SELECT ST_Relate('GEOMETRYCOLLECTION(POLYGON((0 0,-2 -2,2 -2,0 0)),POLYGON((0 0,2 -2,0 3,0 0)),POLYGON((0 0,0 3,-2 -2,0 0)))'::geometry, 'POLYGON((8 8,9 8,9 9,8 8))'::geometry)
  -- (st_relate text) [FF2FF1212]
SELECT count(*) FROM (VALUES (NULL::geometry, NULL::float8), ('POINT(0 0)', 1)) a(g, r) JOIN (VALUES (NULL::geometry, NULL::float8), ('POINT(5 5)', 'Infinity')) b(g, r) ON ST_DWithin(a.g, b.g, a.r + b.r)
  -- (count int8) [1]
SELECT x::text, (SELECT x::text || i FROM generate_series(1, 2) i WHERE i > x ORDER BY i OFFSET 1 LIMIT 1) FROM (VALUES (0::float8), ('-0')) v(x) ORDER BY x::text
  -- (x text, ?column? text) [-0|-02, 0|02]
SELECT n::text, s.* FROM (VALUES (1.0, '{"a": 1}'::json), (1.00, '{"a":1}')) v(n, j), LATERAL (SELECT n::text || j::text t FROM generate_series(1, 3) UNION ALL SELECT n::text LIMIT 9) s ORDER BY n::text, t
  -- (n text, t text) [1.0|1.0, 1.0|1.0{"a": 1}, 1.0|1.0{"a": 1}, 1.0|1.0{"a": 1}, 1.00|1.00, 1.00|1.00{"a":1}, 1.00|1.00{"a":1}, 1.00|1.00{"a":1}]
SELECT '{1,2}'::_int4 a, NULL::_text b
  -- (a _int4, b _text) [{1,2}|null]
SELECT ST_StartPoint(g) = p a, ST_PointN(g, 1) = p b, ST_MakeLine(p, ST_EndPoint(g)) = g c, ST_SetPoint(g, 0, p) = g d, ST_LineFromMultiPoint(ST_Points(g)) = g e, ST_FlipCoordinates(ST_FlipCoordinates(g)) = g f, ST_Segmentize(g, 9) = g h, (SELECT geom = p FROM ST_DumpPoints(g) WHERE path[1] = 1) i FROM (SELECT 'LINESTRING(-0 1,2 -0)'::geometry g, 'POINT(-0 1)'::geometry p) s
  -- (a bool, b bool, c bool, d bool, e bool, f bool, h bool, i bool) [t|t|t|t|t|t|t|t]
