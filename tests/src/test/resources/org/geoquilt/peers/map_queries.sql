-- Queries on real maps. Corpus.java describes the format.
$world := countries ;; towns ;; coasts ;; borders ;; routes
$city := boroughs ;; islands ;; stops
$table := $world ;; $city
$predicate := ST_Intersects ;; ST_Contains ;; ST_ContainsProperly ;; ST_Within ;; ST_Covers ;; ST_CoveredBy ;; ST_Touches ;; ST_Overlaps ;; ST_Crosses ;; ST_Equals
$kind := INNER ;; LEFT ;; RIGHT

-- What was stored
SELECT * FROM $table ORDER BY id
SELECT id, md5(ST_AsText(geom)), md5(ST_AsGeoJSON(geom)), ST_NPoints(geom), ST_IsValid(geom), Box2D(geom) FROM $table ORDER BY id
~1e-9 SELECT id, ST_Area(geom), ST_Length(geom), ST_Perimeter(geom), ST_AsText(ST_Centroid(geom)), ST_Area(ST_ConvexHull(geom)) FROM $table ORDER BY id
~1 SELECT id, ST_Area(geom::geography), ST_Length(geom::geography), ST_Perimeter(geom::geography) FROM $world ORDER BY id
SELECT id, ST_Simplify(geom, 0.7) FROM $world ORDER BY id
SELECT id, ST_Simplify(geom, 100) FROM $city ORDER BY id
~1e-8 SELECT id, ST_AsText(ST_Transform(geom, 4326)) FROM stops ORDER BY id
SELECT id, ST_ConvexHull(geom), ST_PointOnSurface(geom) FROM countries ORDER BY id
~1e-9 SELECT id, ST_Area(ST_OrientedEnvelope(geom)), ST_AsText(ST_Centroid(geom::geography)) FROM countries ORDER BY id
~1e-9 SELECT id, ST_AsText(ST_Intersection(geom, ST_Expand(ST_PointOnSurface(geom), 2))), ST_AsText(ST_Difference(geom, ST_Expand(ST_PointOnSurface(geom), 2))) FROM countries ORDER BY id
-- Buffers of lines and polygons agree in area to a thousandth.
-- PostGIS leaves a false hole in those of two small islands' coasts, so they are buffered by edges.
$buffered := countries ;; towns ;; borders ;; routes ;; coasts WHERE id NOT IN (8, 10)
~0.001 SELECT id, ln(ST_Area(ST_Buffer(geom, 0.5))) FROM $buffered ORDER BY id
~0.001 SELECT id, ln(ST_Area(ST_Union(ST_Buffer(ST_MakeLine(ST_PointN(geom, i), ST_PointN(geom, i + 1)), 0.5))))
  FROM coasts, generate_series(1, 8) AS i WHERE id IN (8, 10) GROUP BY id ORDER BY id
~0.001 SELECT id, ln(ST_Area(ST_Buffer(geom::geography, 10000))) FROM borders ORDER BY id
SELECT ST_Extent(geom), count(*) FROM $table

-- Two tables
SELECT a.id, b.id FROM $world a JOIN $world b ON $predicate(a.geom, b.geom) ORDER BY 1, 2
$land := boroughs ;; islands
SELECT a.id, b.id FROM $land a JOIN $city b ON $predicate(a.geom, b.geom) ORDER BY 1, 2
SELECT a.id, b.id FROM $world a, $world b WHERE a.geom && b.geom ORDER BY 1, 2
SELECT a.id, b.id FROM $world a $kind JOIN countries b ON ST_Intersects(a.geom, b.geom) AND b.continent <> 'Asia' ORDER BY 1, 2
$exists := EXISTS ;; NOT EXISTS
SELECT a.id FROM $world a WHERE $exists (SELECT 1 FROM $world b WHERE ST_Intersects(a.geom, b.geom) AND a.id <> b.id) ORDER BY 1
SELECT a.id, b.id FROM $world a JOIN $world b ON ST_DWithin(a.geom, b.geom, 1.5) ORDER BY 1, 2
SELECT a.id, b.id FROM stops a JOIN stops b ON ST_DWithin(a.geom, b.geom, a.id % 7 * 100) ORDER BY 1, 2
SELECT b.name, count(*) FROM stops s JOIN boroughs b ON ST_DWithin(s.geom, b.geom, 500) WHERE s.id % 10 = 0 GROUP BY 1 ORDER BY 1
SELECT a.id, b.id FROM stops a JOIN stops b ON ST_DWithin(a.geom, b.geom, (a.id % 7 + b.id % 3) * 70.5) ORDER BY 1, 2
SELECT a.id, b.id FROM countries a JOIN countries b ON ST_Relate(a.geom, b.geom, 'F***1****') ORDER BY 1, 2
SELECT c.id, r.id FROM countries c JOIN routes r ON ST_Contains(c.geom, r.geom) OR ST_Crosses(r.geom, c.geom) ORDER BY 1, 2

-- In metres, across the antimeridian and around the South Pole
$metres := 50000 ;; 700000
SELECT a.id, b.id FROM towns a JOIN $world b ON ST_DWithin(a.geog, b.geom::geography, $metres) ORDER BY 1, 2
SELECT a.id, b.id FROM countries a JOIN $world b ON ST_DWithin(a.geom::geography, b.geom::geography, 200000) ORDER BY 1, 2
SELECT t.id, r.id FROM towns t JOIN routes r ON t.geog && r.geom::geography ORDER BY 1, 2
SELECT r.id, c.id FROM routes r JOIN coasts c ON r.geom::geography && c.geom::geography ORDER BY 1, 2
SELECT r.id, c.id FROM routes r JOIN countries c ON ST_Intersects(r.geom::geography, c.geom::geography) ORDER BY 1, 2
~0.01 SELECT t.id, c.id, ST_Distance(t.geog, c.geom::geography) FROM towns t, countries c WHERE t.id % 5 = 0 ORDER BY 1, 2
SELECT a.name, b.name, round(ST_Distance(a.geog, b.geog)::numeric / 1000, 1) FROM towns a JOIN towns b ON a.id < b.id AND ST_DWithin(a.geog, b.geog, 400000) ORDER BY 1, 2

-- Nearest neighbours
SELECT t.name, n.name FROM towns t CROSS JOIN LATERAL (SELECT o.name FROM towns o WHERE o.id <> t.id ORDER BY o.geom <-> t.geom LIMIT 3) n ORDER BY 1, 2
SELECT t.name, n.name FROM towns t CROSS JOIN LATERAL (SELECT o.name FROM towns o WHERE o.id <> t.id ORDER BY o.geog <-> t.geog LIMIT 2) n ORDER BY 1, 2
~1e-9 SELECT t.id, n.id, n.apart FROM towns t, LATERAL (SELECT c.id, ST_Distance(c.geom, t.geom) AS apart FROM coasts c ORDER BY c.geom <-> t.geom LIMIT 1) n ORDER BY 1

-- More tables, and what analysts do with the pairs
SELECT t.name, a.name, b.name FROM towns t JOIN countries a ON ST_Contains(a.geom, t.geom) JOIN countries b ON ST_Touches(a.geom, b.geom) ORDER BY 1, 2, 3
SELECT c.continent, count(*), count(DISTINCT r.id), sum(c.population), avg(c.population) FROM towns t, countries c, borders b, routes r
  WHERE ST_Within(t.geom, c.geom) AND ST_Intersects(c.geom, b.geom) AND ST_Crosses(b.geom, r.geom) GROUP BY 1 ORDER BY 1
SELECT a.name, b.name, c.name FROM countries a, countries b, countries c
  WHERE a.id < b.id AND b.id < c.id AND ST_Touches(a.geom, b.geom) AND ST_Touches(b.geom, c.geom) AND ST_Touches(c.geom, a.geom) ORDER BY 1, 2, 3
SELECT c.name, count(t.id), string_agg(t.name, '; ' ORDER BY t.name), rank() OVER (PARTITION BY c.continent ORDER BY count(t.id) DESC)
  FROM countries c LEFT JOIN towns t ON ST_Covers(c.geom, t.geom)
  WHERE NOT EXISTS (SELECT 1 FROM coasts s WHERE ST_Intersects(s.geom, c.geom)) GROUP BY c.name, c.continent ORDER BY 1
~1e-9 SELECT c.name, sum(ST_Length(ST_Intersection(r.geom, c.geom))) FROM routes r JOIN countries c ON ST_Intersects(r.geom, c.geom) GROUP BY 1 ORDER BY 1
~1e-9 SELECT continent, ST_Area(ST_Union(geom)), ST_NumGeometries(ST_Union(geom)), ST_NPoints(ST_Collect(geom)) FROM countries GROUP BY 1 ORDER BY 1
~1e-9 SELECT t.id, c.id, ST_Area(ST_Intersection(ST_Buffer(t.geom, 2), c.geom)) FROM towns t JOIN countries c ON ST_Intersects(ST_Buffer(t.geom, 2), c.geom) ORDER BY 1, 2
SELECT b.name, count(*) FROM boroughs b JOIN towns t ON ST_DWithin(ST_Transform(b.geom, 4326)::geography, t.geog, 400000) GROUP BY 1 ORDER BY 1
