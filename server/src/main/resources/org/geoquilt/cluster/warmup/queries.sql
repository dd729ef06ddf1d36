-- The queries of a rehearsal, over the tables of PracticeMap. Each takes a path of the engine that
-- the others do not. PracticeWorkload replaces :day, :kind, :level, :id, :x and :y by new values each time.

-- Points in shapes, added up.
SELECT c.use, count(*), sum(p.amount) FROM points p JOIN cells c ON ST_Intersects(c.geom, p.geom)
WHERE p.day BETWEEN DATE '2000-01-01' + :day AND DATE '2000-01-01' + :day + 900 GROUP BY c.use ORDER BY c.use;

SELECT z.id, z.name, count(*) AS n, avg(p.reading), max(p.day) FROM zones z JOIN points p ON ST_Contains(z.geom, p.geom)
WHERE p.amount > :level GROUP BY z.id, z.name HAVING count(*) > 1 ORDER BY n DESC, z.id LIMIT 20;

SELECT z.class, c.use, count(*) FROM points p JOIN zones z ON ST_Intersects(z.geom, p.geom) JOIN cells c ON ST_Intersects(c.geom, p.geom)
WHERE z.class IN ('giant', 'strip') AND p.day >= DATE '2000-01-01' + :day AND p.day < DATE '2000-01-01' + :day + 500
GROUP BY z.class, c.use ORDER BY 1, 2;

-- Points that are compared with their shapes, and grouped by a column of their own.
SELECT p.kind, count(*) AS n, min(p.day - t.day) FROM points p JOIN patches t ON ST_Intersects(t.geom, p.geom) JOIN zones z ON ST_Intersects(z.geom, p.geom)
WHERE t.day BETWEEN DATE '2000-01-01' + :day AND DATE '2000-01-01' + :day + 300 AND p.day > t.day GROUP BY p.kind ORDER BY n DESC, p.kind LIMIT 50;

SELECT t.level, extract(year FROM p.day), count(*), sum(p.amount * t.level) FROM points p JOIN patches t ON ST_Within(p.geom, t.geom)
WHERE t.day BETWEEN DATE '2000-01-01' + :day AND DATE '2000-01-01' + :day + 60 AND p.day <= t.day GROUP BY 1, 2;

-- Windows.
SELECT z.id, c.use, count(*), count(DISTINCT p.kind) FROM points p JOIN cells c ON ST_Intersects(c.geom, p.geom) JOIN zones z ON ST_Intersects(z.geom, p.geom)
WHERE ST_Intersects(p.geom, ST_MakeEnvelope(:x, :y, :x + 0.2, :y + 0.2, 4326)) GROUP BY z.id, c.use ORDER BY z.id, c.use;

SELECT c.id, c.use, ST_AsGeoJSON(c.geom) FROM cells c WHERE c.geom && ST_MakeEnvelope(:x, :y, :x + 0.05, :y + 0.05, 4326) LIMIT 100;

-- Rows of a few points.
SELECT p.id, p.day, t.id, z.id, p.geom FROM points p JOIN zones z ON ST_Intersects(z.geom, p.geom) JOIN patches t ON ST_Intersects(t.geom, p.geom)
WHERE p.kind = :kind AND t.day BETWEEN DATE '2000-01-01' + :day AND DATE '2000-01-01' + :day + 90 ORDER BY p.id, z.id, t.id;

SELECT p.id, p.reading, c.use, ST_AsText(p.geom) FROM points p LEFT JOIN cells c ON ST_Covers(c.geom, p.geom) WHERE p.id = :id;

-- Semi-joins and anti-joins.
SELECT z.id, z.name, count(*) AS n, sum(p.amount) FROM points p JOIN zones z ON ST_Intersects(z.geom, p.geom)
WHERE EXISTS (SELECT 1 FROM patches t WHERE ST_Intersects(t.geom, z.geom) AND t.day BETWEEN DATE '2000-01-01' + :day AND DATE '2000-01-01' + :day + 200)
GROUP BY z.id, z.name ORDER BY n DESC, z.id LIMIT 50;

SELECT c.use, count(*), count(DISTINCT c.id) FROM points p JOIN cells c ON ST_Intersects(c.geom, p.geom)
WHERE p.kind = :kind AND p.day BETWEEN DATE '2000-01-01' + :day AND DATE '2000-01-01' + :day + 700
  AND NOT EXISTS (SELECT 1 FROM zones z WHERE ST_Intersects(z.geom, p.geom)) GROUP BY c.use ORDER BY c.use;

SELECT c.use, count(*), sum(c.worth) FROM cells c
WHERE NOT EXISTS (SELECT 1 FROM patches t WHERE ST_Intersects(t.geom, c.geom) AND t.level = :level) GROUP BY c.use;

-- Chains, whose shapes are joined with each other.
SELECT c.use, z.class, count(*), sum(p.amount) FROM points p JOIN cells c ON ST_Intersects(c.geom, p.geom)
JOIN patches t ON ST_Intersects(t.geom, c.geom) JOIN zones z ON ST_Intersects(z.geom, t.geom)
WHERE t.day BETWEEN DATE '2000-01-01' + :day AND DATE '2000-01-01' + :day + 200 GROUP BY c.use, z.class ORDER BY c.use, z.class;

SELECT z.class, b.level, count(*) FROM patches a JOIN patches b ON ST_Intersects(b.geom, a.geom) AND b.day > a.day JOIN zones z ON ST_Intersects(z.geom, b.geom)
WHERE b.day >= DATE '2000-01-01' + :day GROUP BY z.class, b.level ORDER BY z.class, b.level;

SELECT r.class, c.use, count(DISTINCT c.id), max(c.worth) FROM routes r JOIN cells c ON ST_Intersects(r.geom, c.geom) WHERE r.level = :level GROUP BY r.class, c.use;

-- Distances, in metres and in degrees.
SELECT t.id, count(p.id) AS n FROM patches t LEFT JOIN points p ON ST_DWithin(p.geom::geography, t.geom::geography, 400) AND p.kind = :kind
WHERE t.day BETWEEN DATE '2000-01-01' + :day AND DATE '2000-01-01' + :day + 60 GROUP BY t.id ORDER BY n DESC, t.id LIMIT 50;

SELECT r.class, count(*), min(ST_Distance(r.geom, p.geom)) FROM routes r JOIN points p ON ST_DWithin(r.geom, p.geom, 0.003)
WHERE p.kind = :kind AND r.level = :level GROUP BY r.class;

SELECT p.id, p.kind FROM points p ORDER BY p.geom <-> ST_SetSRID(ST_MakePoint(:x, :y), 4326) LIMIT 5;

-- Overlays.
SELECT c.use, sum(ST_Area(ST_Intersection(c.geom, t.geom))) FROM cells c JOIN patches t ON ST_Intersects(c.geom, t.geom)
WHERE t.day BETWEEN DATE '2000-01-01' + :day AND DATE '2000-01-01' + :day + 5 GROUP BY c.use;

-- Groupings, joins by value and windows of rows.
WITH totals AS (SELECT kind, count(*) AS n FROM points WHERE day BETWEEN DATE '2000-01-01' + :day AND DATE '2000-01-01' + :day + 20 GROUP BY kind)
SELECT t.kind, z.name, rank() OVER (ORDER BY t.n DESC) FROM totals t JOIN zones z ON z.id = t.kind ORDER BY t.kind LIMIT 20;
