-- name: buffered_reserves
-- Sightings in or around each reserve, with the buffer written into the join.
SELECT r.category, count(*) AS sightings
FROM reserves r JOIN sightings s ON ST_Intersects(ST_Buffer(r.geom, 0.005), s.geom)
WHERE r.category NOT IN ('coast', 'river')
GROUP BY r.category ORDER BY r.category;

-- name: circle_in_metres
-- Everything seen within 5 km of a field station.
SELECT count(*) AS sightings, count(DISTINCT species) AS species FROM sightings
WHERE ST_DistanceSphere(geom, ST_SetSRID(ST_MakePoint(-124.6, 25.21), 4326)) < 5000;

-- name: dbscan
-- Colonies of one species (about 1.2% of the sightings).
SELECT count(DISTINCT colony) AS colonies, count(colony) AS clustered, count(*) AS sightings
FROM (SELECT ST_ClusterDBSCAN(geom, 0.002, 5) OVER () AS colony FROM sightings WHERE species = 10) clustered;

-- name: dissolve_by_year
-- Ground burned in each year, counting overlaps once.
SELECT extract(year FROM burned_on) AS year, round(ST_Area(ST_Union(geom)::geography) / 1e6) AS square_km
FROM burns GROUP BY 1 ORDER BY 1;

-- name: encounters
-- Predator and prey: sightings of two species within 100 m and 7 days of each other.
SELECT count(*) AS encounters, count(DISTINCT a.id) AS predators
FROM sightings a JOIN sightings b ON ST_DWithin(a.geom::geography, b.geom::geography, 100) AND b.seen_on BETWEEN a.seen_on - 7 AND a.seen_on + 7
WHERE a.species = 50 AND b.species = 10;

-- name: gaps_between_visits
-- A window over a join: the days between one sighting of a species in a reserve and the next.
SELECT category, max(gap) AS longest, round(avg(gap), 3) AS mean
FROM (SELECT r.category, s.seen_on - lag(s.seen_on) OVER (PARTITION BY r.id, s.species ORDER BY s.seen_on) AS gap
      FROM reserves r JOIN sightings s ON ST_Intersects(r.geom, s.geom)) gaps
GROUP BY category ORDER BY category;

-- name: latest_by_species
-- Top N in each group: the three latest sightings of every species.
SELECT count(*) AS sightings, sum(id) AS ids, min(seen_on) AS oldest
FROM (SELECT id, seen_on, row_number() OVER (PARTITION BY species ORDER BY seen_on DESC, id) AS place FROM sightings) ranked
WHERE place <= 3;

-- name: median_flock
-- The median and the 95th percentile of group size on each land use.
SELECT p.land_use, percentile_cont(0.5) WITHIN GROUP (ORDER BY s.individuals) AS median, percentile_cont(0.95) WITHIN GROUP (ORDER BY s.individuals) AS p95
FROM parcels p JOIN sightings s ON ST_Intersects(p.geom, s.geom)
GROUP BY p.land_use ORDER BY p.land_use;

-- name: metres_from_reserves
-- All sightings within 500 m of a reserve.
SELECT r.category, count(*) AS sightings
FROM reserves r JOIN sightings s ON ST_DWithin(r.geom::geography, s.geom::geography, 500)
WHERE r.category NOT IN ('coast', 'river')
GROUP BY r.category ORDER BY r.category;

-- name: metres_from_rivers
-- A riparian strip: one year's sightings within 200 m of a river.
SELECT r.name, count(*) AS sightings
FROM reserves r JOIN sightings s ON ST_DWithin(r.geom::geography, s.geom::geography, 200)
WHERE r.category = 'river' AND s.seen_on BETWEEN '2020-01-01' AND '2020-12-31'
GROUP BY r.name ORDER BY r.name;

-- name: nearest_in_metres
-- The nearest reserve of any kind, in metres, to each sighting of one species in one year.
SELECT n.category, count(*) AS sightings, round(avg(n.metres)) AS mean_metres
FROM sightings s
CROSS JOIN LATERAL (SELECT r.category, ST_Distance(r.geom::geography, s.geom::geography) AS metres
                    FROM reserves r ORDER BY r.geom::geography <-> s.geom::geography, r.id LIMIT 1) n
WHERE s.species = 20 AND s.seen_on BETWEEN '2020-01-01' AND '2020-12-31'
GROUP BY n.category ORDER BY n.category;

-- name: nearest_to_a_point
-- The ten sightings nearest to a field station.
SELECT id, species FROM sightings ORDER BY geom <-> ST_SetSRID(ST_MakePoint(-124.6, 25.21), 4326), id LIMIT 10;

-- name: parcel_share_protected
-- How much of each land use is protected: every parcel clipped by every reserve, giants included.
SELECT p.land_use, r.category IN ('coast', 'river') AS waterside, round(sum(ST_Area(ST_Intersection(p.geom, r.geom)))::numeric, 6) AS square_degrees
FROM parcels p JOIN reserves r ON ST_Intersects(p.geom, r.geom)
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: projected_grid
-- A heat map on a 1 km equal-area grid.
SELECT floor(ST_X(g) / 1000) AS x, floor(ST_Y(g) / 1000) AS y, count(*) AS sightings
FROM (SELECT ST_Transform(geom, 5070) AS g FROM sightings) projected
GROUP BY 1, 2 ORDER BY sightings DESC, x, y LIMIT 10;

-- name: range_by_species
-- Extent of occurrence: the convex hull of each species.
SELECT species, round(ST_Area(ST_ConvexHull(ST_Collect(geom)))::numeric, 6) AS square_degrees
FROM sightings GROUP BY species ORDER BY 2, species LIMIT 10;

-- name: richness_by_parcel
-- The parcels with the most species.
SELECT p.id, count(DISTINCT s.species) AS species
FROM parcels p JOIN sightings s ON ST_Intersects(p.geom, s.geom)
GROUP BY p.id ORDER BY species DESC, p.id LIMIT 10;

-- name: save_a_join
-- Keep every sighting with its parcel, for later work.
CREATE TABLE tagged AS
SELECT s.id, s.species, s.seen_on, p.id AS parcel, p.land_use, s.geom FROM sightings s JOIN parcels p ON ST_Intersects(p.geom, s.geom);
SELECT count(*) AS sightings, sum(parcel) AS parcels FROM tagged;
DROP TABLE tagged;

