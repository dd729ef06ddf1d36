-- Joins that are timed and never profiled, so that they show whether a gain is general.

-- name: monthly_visits
SELECT date_trunc('month', s.seen_on)::date, count(*), max(s.individuals)
FROM sightings s JOIN reserves r ON ST_Intersects(r.geom, s.geom)
WHERE r.category IN ('Ia', 'VI') AND s.seen_on BETWEEN DATE '2017-01-01' + :day AND DATE '2017-01-01' + :day + 700
GROUP BY 1 ORDER BY 1;

-- name: busiest_parcels
SELECT p.id, count(*), min(s.seen_on), max(s.seen_on)
FROM parcels p JOIN sightings s ON ST_Contains(p.geom, s.geom)
WHERE p.land_use = 'wetland' AND s.species BETWEEN :species AND :species + 10
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 25;

-- name: before_and_after
SELECT b.severity, sum(CASE WHEN s.seen_on < b.burned_on THEN s.individuals ELSE 0 END),
       count(*) FILTER (WHERE s.seen_on >= b.burned_on)
FROM burns b JOIN sightings s ON ST_Intersects(b.geom, s.geom)
WHERE b.burned_on BETWEEN DATE '2017-01-01' + :day AND DATE '2017-01-01' + :day + 60
GROUP BY 1 ORDER BY 1;

-- name: district_totals
SELECT d.id, count(*), sum(s.individuals)
FROM districts d JOIN sightings s ON ST_Intersects(d.geom, s.geom)
WHERE d.rate >= :day % 5
GROUP BY 1 ORDER BY 1;

-- name: stations_by_use
SELECT p.land_use, count(DISTINCT m.station), max(m.celsius), bool_or(m.checked)
FROM readings m JOIN parcels p ON ST_Within(m.geom, p.geom)
WHERE m.model IN ('sensor 5', 'sensor 10', 'sensor 99') AND m.station <> :species
GROUP BY 1 ORDER BY 1;

-- name: weekend_circle
SELECT r.category, count(*), round(stddev(s.individuals), 6)
FROM sightings s JOIN reserves r ON ST_Intersects(r.geom, s.geom)
WHERE ST_Within(s.geom, ST_Buffer(ST_SetSRID(ST_MakePoint(:x / 1000.0 - 124.9, :y / 1000.0 + 25.1), 4326), 0.3))
  AND extract(dow FROM s.seen_on) IN (0, 6)
GROUP BY 1 ORDER BY 1;

-- name: protected_share
SELECT r.category, count(*)
FROM sightings s LEFT JOIN reserves r ON ST_Intersects(r.geom, s.geom)
WHERE s.seen_on BETWEEN DATE '2017-01-01' + :day AND DATE '2017-01-01' + :day + 30 OR s.individuals >= 150
GROUP BY 1 ORDER BY 1;

-- name: burned_readings
SELECT m.id, m.celsius, b.id
FROM readings m JOIN burns b ON ST_Intersects(b.geom, m.geom)
WHERE b.severity = 4 AND b.burned_on BETWEEN DATE '2017-01-01' + :day AND DATE '2017-01-01' + :day + 90 AND m.celsius IS NULL
ORDER BY 1, 3 LIMIT 500;

-- name: taxed_sightings
SELECT d.region, p.land_use, sum(s.individuals), round(sum(d.rate)::numeric, 3)
FROM sightings s JOIN parcels p ON ST_Intersects(p.geom, s.geom) JOIN districts d ON ST_Intersects(d.geom, s.geom)
WHERE s.species = :species AND p.assessed < 200000
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: reserves_untouched
SELECT r.category, count(*)
FROM reserves r
WHERE NOT EXISTS (SELECT 1 FROM burns b WHERE ST_Intersects(b.geom, r.geom) AND b.burned_on > DATE '2017-01-01' + :day)
GROUP BY 1 ORDER BY 1;
