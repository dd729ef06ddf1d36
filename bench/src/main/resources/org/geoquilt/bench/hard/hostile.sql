-- setup
CREATE TABLE hostile_points AS
  SELECT i AS id, ST_MakePoint(i % 500 * 0.1, i / 500 * 0.1) AS geom FROM generate_series(0, 249999) i;
CREATE TABLE hostile_squares AS
  SELECT i AS id, ST_Expand(ST_MakePoint(i % 200 * 0.25, i / 200 * 0.25), 0.6) AS geom
  FROM generate_series(0, 39999) i;
CREATE TABLE hostile_circles AS
  SELECT i AS id, ST_Buffer(ST_MakePoint(i % 60 * 0.8, i / 60 * 0.8), 3, 200) AS geom
  FROM generate_series(0, 3599) i;
CREATE TABLE hostile_texts AS
  SELECT i AS id, ST_MakePoint(i % 100 * 0.001, i / 100 * 0.001) AS geom, repeat(md5(i::text), 2500) AS body
  FROM generate_series(0, 3999) i;
CREATE TABLE hostile_comb AS
  SELECT 0 AS id, ST_MakeLine(ST_MakePoint(i * 0.01, i % 2 * 50) ORDER BY i) AS geom FROM generate_series(0, 4999) i;
CREATE TABLE hostile_giant AS
  SELECT 0 AS id, ST_Segmentize(ST_Buffer(ST_MakePoint(25, 25), 20, 100), 0.00025) AS geom;
-- one huge text
SELECT max(length(repeat(id::text, 30000000))) FROM hostile_points
-- one huge text at the gateway
SELECT length(repeat('x', 200000000) || 'y')
-- large texts after many small ones
SELECT max(length(repeat(id::text, CASE WHEN id % 500 < 400 THEN 1 ELSE 1000000 END))) FROM hostile_points
-- a text that doubles
SELECT max(length(replace(replace(repeat(id::text, 2000), '1', repeat('1', 2000)), '1', '11111111'))) FROM hostile_points
-- large texts in a filter
SELECT count(*) FROM hostile_points WHERE md5(repeat(id::text, 500000)) < '1'
-- large texts as keys
SELECT count(*) FROM hostile_points a JOIN hostile_squares b ON repeat(a.id::text, 100000) = repeat(b.id::text, 100000)
-- large texts sorted
SELECT sum(n) FROM (SELECT row_number() OVER (ORDER BY repeat(id::text, 100000)) n FROM hostile_points) s
-- one text in many rows
SELECT count(DISTINCT t || id) FROM hostile_points, (SELECT repeat('x', 3000000) t) s
-- stored texts
SELECT count(DISTINCT body) FROM hostile_texts
-- stored texts in a join
SELECT max(length(a.body || b.body)) FROM hostile_texts a JOIN hostile_texts b ON ST_DWithin(a.geom, b.geom, 1)
-- string_agg
SELECT length(string_agg(a.id::text || b.id, ',')) FROM hostile_points a JOIN hostile_squares b ON ST_DWithin(a.geom, b.geom, 2)
-- string_agg in a window
SELECT max(length(s)) FROM (SELECT string_agg(md5(id::text), ',') OVER (ORDER BY id) s FROM hostile_squares) w
-- an array of characters
SELECT max(cardinality(string_to_array(repeat('a,', 5000000 + id), ','))) FROM hostile_points
-- a long series
SELECT cardinality(array_agg(i)) FROM generate_series(1, 2000000000) i
-- a series for each row
SELECT count(DISTINCT id * 100000::bigint + i) FROM hostile_points, generate_series(1, 100000) i
-- a huge number
SELECT max(length(((id + 2)::numeric ^ 20000)::text)) FROM hostile_points
-- a huge pattern
SELECT count(*) FROM hostile_points WHERE id::text ~ '(((a{100}){100}){100}){100}'
-- many segments
SELECT max(ST_NPoints(ST_Segmentize(geom, 0.000001))) FROM hostile_squares
-- a fine buffer
SELECT max(ST_NPoints(ST_Buffer(ST_Points(geom), 0.001, 10000))) FROM hostile_circles
-- a comb across a comb
SELECT ST_NPoints(ST_Intersection(geom, ST_FlipCoordinates(geom))) FROM hostile_comb
-- a comb related to a comb
SELECT ST_Relate(geom, ST_FlipCoordinates(geom)) FROM hostile_comb
-- a buffer of two combs
SELECT ST_NPoints(ST_Buffer(ST_Collect(geom, ST_FlipCoordinates(geom)), 0.001)) FROM hostile_comb
-- ST_Union of rims
SELECT ST_NPoints(ST_Union(ST_Boundary(geom))) FROM hostile_circles WHERE id < 600
-- ST_Collect
SELECT ST_NPoints(ST_Collect(a.geom)) FROM hostile_circles a JOIN hostile_squares b ON ST_Intersects(a.geom, b.geom)
-- a costly predicate
SELECT count(*) FROM hostile_circles a JOIN hostile_circles b ON ST_Overlaps(a.geom, b.geom)
-- buffers as probes
SELECT count(*) FROM hostile_points a JOIN hostile_squares b ON ST_Intersects(ST_Buffer(a.geom, 0.1, 2000), b.geom)
-- buffers on both sides
SELECT count(*) FROM hostile_points a JOIN hostile_points b ON ST_Intersects(ST_Buffer(a.geom, 0.1, 500), ST_Buffer(b.geom, 0.1, 500))
-- a chain of four
SELECT count(*), sum(a.id + b.id + c.id + d.id) FROM hostile_squares a, hostile_squares b, hostile_squares c, hostile_squares d
WHERE ST_DWithin(a.geom, b.geom, 0.1) AND ST_Intersects(b.geom, c.geom) AND ST_Intersects(c.geom, d.geom)
-- everything near everything
SELECT count(*) FROM hostile_points a JOIN hostile_points b ON ST_DWithin(a.geom, b.geom, 100)
-- many neighbours
SELECT count(*) FROM hostile_squares a, LATERAL (SELECT id FROM hostile_points b ORDER BY a.geom <-> b.geom LIMIT 100000) n
-- a large broadcast
SELECT max(length(b.body)) FROM hostile_points a LEFT JOIN hostile_texts b ON a.id < b.id AND b.id < 1200
-- a larger broadcast
SELECT max(length(b.body)) FROM hostile_points a LEFT JOIN hostile_texts b ON a.id < b.id
-- many small shapes broadcast
SELECT count(*) FROM hostile_points a JOIN (SELECT ST_Translate(geom, k, 0) AS geom FROM hostile_points, generate_series(1, 8) k) b
ON ST_DWithin(ST_Translate(a.geom, 0, 1), b.geom, 0.01)
-- a giant in a predicate
SELECT count(*) FROM hostile_giant g JOIN hostile_squares s ON ST_Relate(g.geom, s.geom, 'T********') AND ST_Distance(g.geom::geography, s.geom::geography) < 1
-- a giant in an overlay
SELECT sum(ST_Area(ST_Intersection(ST_Buffer(g.geom, 0.1), s.geom))) FROM hostile_giant g JOIN hostile_squares s ON ST_Touches(g.geom, s.geom) OR ST_Overlaps(g.geom, s.geom)
-- a giant as text
SELECT max(length(ST_AsGeoJSON(g.geom) || ST_AsText(g.geom) || s.id)) FROM hostile_giant g JOIN hostile_squares s ON ST_Intersects(g.geom, s.geom)
-- a giant near everything
SELECT count(*) FROM hostile_giant g JOIN hostile_squares s ON ST_DWithin(g.geom::geography, s.geom::geography, 50000)
