-- Joins that may be profiled. Each begins with its name, and has the variables of Atlas's queries.

-- name: species_list
SELECT r.category, count(*), max(s.individuals)
FROM sightings s JOIN reserves r ON ST_Contains(r.geom, s.geom)
WHERE s.species IN (:species, :species + 7, :species + 30, 900)
GROUP BY 1 ORDER BY 1;

-- name: years_by_use
SELECT extract(year FROM s.seen_on), p.land_use, count(*)
FROM sightings s JOIN parcels p ON ST_Intersects(p.geom, s.geom)
WHERE p.assessed > 900000 + :day
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: flocks_or_rare
SELECT b.severity, count(*) FILTER (WHERE s.individuals > 20), avg(s.individuals)
FROM sightings s JOIN burns b ON ST_Within(s.geom, b.geom)
WHERE (s.individuals > 50 OR s.species > 1500) AND b.burned_on BETWEEN DATE '2017-01-01' + :day AND DATE '2017-01-01' + :day + 200
GROUP BY 1 ORDER BY 1;

-- name: drawn_triangle
SELECT p.land_use, count(DISTINCT s.species), sum(s.individuals)
FROM sightings s JOIN parcels p ON ST_Intersects(p.geom, s.geom)
WHERE ST_Intersects(s.geom, ST_Translate('SRID=4326;POLYGON((-125 25, -124.6 25.05, -124.85 25.3, -125 25))'::geometry, :x / 1000.0, :y / 1000.0))
GROUP BY 1 ORDER BY 1;

-- name: warm_districts
SELECT d.region, count(m.celsius), round(avg(m.celsius)::numeric, 6), min(m.taken_at)
FROM readings m JOIN districts d ON ST_Intersects(d.geom, m.geom)
WHERE m.taken_at >= DATE '2017-01-01' + :day AND m.taken_at < DATE '2017-01-01' + :day + 400
GROUP BY 1 ORDER BY 1;

-- name: models_in_reserves
SELECT m.model, r.category, count(*), sum(m.cost)
FROM readings m JOIN reserves r ON ST_Intersects(r.geom, m.geom)
WHERE m.celsius > 30 + :day / 500.0 AND m.checked
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: richness
SELECT r.id, count(DISTINCT s.species)
FROM reserves r JOIN sightings s ON ST_Covers(r.geom, s.geom)
WHERE r.category = 'II' AND s.seen_on > DATE '2017-01-01' + :day
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: never_burned
SELECT count(*), sum(s.individuals)
FROM sightings s
WHERE s.seen_on BETWEEN DATE '2017-01-01' + :day AND DATE '2017-01-01' + :day + 90
  AND NOT EXISTS (SELECT 1 FROM burns b WHERE ST_Intersects(b.geom, s.geom) AND b.severity >= 3);

-- name: value_at_risk
SELECT b.severity, p.land_use, count(*), sum(p.assessed)
FROM parcels p JOIN burns b ON ST_Intersects(b.geom, p.geom)
WHERE b.burned_on BETWEEN DATE '2017-01-01' + :day AND DATE '2017-01-01' + :day + 180
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: every_reserve
SELECT r.name, count(s.id)
FROM reserves r LEFT JOIN sightings s ON ST_Intersects(r.geom, s.geom) AND s.species = :species
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 50;
