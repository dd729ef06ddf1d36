-- nothing: 0 repeating
-- nearest_in_metres: 12 repeating
SELECT n.category, count(*), avg(n.metres) FROM sightings s
CROSS JOIN LATERAL (SELECT r.category, ST_Distance(r.geom::geography, s.geom::geography) AS metres
                    FROM reserves r ORDER BY r.geom::geography <-> s.geom::geography, r.id LIMIT 1) n
WHERE s.species = 20 GROUP BY n.category
-- strpos: 12 repeating
SELECT sum(strpos(repeat('a', 4000000 + individuals), repeat('a', 2000000) || 'b')) FROM sightings
-- replace: 12 repeating
SELECT sum(length(replace(repeat('a', 4000000 + individuals), repeat('a', 2000000) || 'b', 'c'))) FROM sightings
-- snap: 12 repeating
SELECT sum(ST_NPoints(ST_Snap(ST_Buffer(geom, 1, 20000), ST_Buffer(geom, 1.001, 19999), 0.01))) FROM sightings
-- offset_curve: 12 repeating
SELECT ST_NPoints(ST_OffsetCurve(ST_MakeLine(geom ORDER BY seen_on), 0.01)) FROM sightings WHERE id < 24000
-- buffers: 12 repeating
SELECT sum(ST_Area(ST_Buffer(geom::geography, 500))) FROM sightings
-- cross_joins: 100 repeating
SELECT count(*) FROM sightings s, reserves r WHERE s.id + r.id < s.individuals * r.id
-- large_cross_joins: 100 repeating
SELECT count(*) FROM sightings s, parcels p WHERE s.id + p.id < s.individuals * p.assessed
-- gateway_cross_joins: 100 repeating
SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE md5((a + b)::text) < '1'
-- short_scans: 100 repeating
SELECT count(*) FROM sightings WHERE individuals = 1 + id % 7
-- large_groupings: 40 repeating
SELECT max(n) FROM (SELECT count(*) AS n FROM sightings GROUP BY id, md5(id::text)) g
-- large_sorts: 40 repeating
SELECT md5(id::text) FROM sightings ORDER BY 1 OFFSET 2000000000
-- tiny_queries: 400 repeating
SELECT count(*) FROM reserves WHERE id = -1
-- huge_values: 40 repeating
SELECT max(length(repeat(species::text, 4000000) || 'x')) FROM sightings
-- gateway_huge_values: 40 repeating
SELECT length(repeat('x', 15000000 + i) || 'y') FROM generate_series(1, 1000) i
-- huge_arrays: 40 repeating
SELECT max(n) FROM (SELECT cardinality(array_agg(md5(id::text))) AS n FROM sightings GROUP BY species % 8) a
-- tangles: 40 repeating
SELECT sum(ST_NPoints(ST_Buffer(ST_Points(ST_Buffer(geom, 1, 500)), 1, 100))) FROM sightings
-- gateway_tangles: 40 repeating
SELECT sum(ST_NPoints(ST_Buffer(ST_Points(ST_Buffer(ST_MakePoint(i, 0), 1, 500)), 1, 100))) FROM generate_series(1, 1000) i
-- doubling_texts: 120 repeating
SELECT length(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW(ROW('"' || id))))))))))))))))))))))))))))))))::text) FROM sightings
-- gateway_strpos: 400 repeating
SELECT strpos(repeat('a', 4000000), repeat('a', 2000000) || 'b')
-- gateway_json: 100 repeating
SELECT jsonb_array_length(('[' || repeat('{},', 4000000) || '1]')::jsonb)
-- gateway_numerics: 400 repeating
SELECT repeat('987654321', 14000)::numeric > 0
-- unread_values: 100 stalling
COPY (SELECT repeat('x', 15000000 + i) FROM generate_series(1, 3) i) TO STDOUT
-- cursors: 100 holding
BEGIN;
DECLARE c CURSOR FOR SELECT * FROM sightings s JOIN parcels p ON ST_DWithin(s.geom, p.geom, 0.1);
FETCH 10 FROM c
-- held_cursors: 100 holding
BEGIN;
DECLARE c CURSOR WITH HOLD FOR SELECT * FROM sightings s, reserves r;
FETCH 1000 FROM c;
COMMIT
-- unread_copies: 100 stalling
COPY (SELECT * FROM sightings s JOIN parcels p ON ST_DWithin(s.geom, p.geom, 0.1)) TO STDOUT
-- unread_shards: 100 stalling
SET geoquilt.result_shard = '1/1';
COPY (SELECT * FROM sightings s JOIN parcels p ON ST_DWithin(s.geom, p.geom, 0.1)) TO STDOUT
