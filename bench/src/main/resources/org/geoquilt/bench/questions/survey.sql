-- name: centroids_in_burns
-- Parcels whose centre has burned.
SELECT p.land_use, count(*) AS pairs FROM parcels p JOIN burns b ON ST_Contains(b.geom, ST_Centroid(p.geom))
GROUP BY 1 ORDER BY 1;

-- name: projected_join
-- Both sides in another coordinate system.
SELECT p.land_use, count(*) AS sightings
FROM parcels p JOIN sightings s ON ST_Intersects(ST_Transform(p.geom, 3857), ST_Transform(s.geom, 3857))
WHERE s.species = 10 GROUP BY 1 ORDER BY 1;

-- name: burned_part_of_reserves
-- A join with an overlay that a subquery computes.
SELECT count(*) AS sightings
FROM (SELECT ST_Intersection(r.geom, b.geom) AS geom FROM reserves r JOIN burns b ON ST_Intersects(r.geom, b.geom)
      WHERE r.category NOT IN ('coast', 'river') AND b.burned_on >= '2020-01-01') burned
JOIN sightings s ON ST_Intersects(burned.geom, s.geom) WHERE s.species = 20;

-- name: buffers_in_metres
-- Parcels that touch a firebreak of 300 m around a severe burn.
SELECT count(*) AS pairs FROM burns b JOIN parcels p ON ST_Intersects(ST_Buffer(b.geom::geography, 300)::geometry, p.geom)
WHERE b.severity = 3 AND b.burned_on >= '2022-01-01';

-- name: parcels_without_a_species
-- An anti join whose preserved side is the smaller one.
SELECT land_use, count(*) AS parcels FROM parcels p
WHERE NOT EXISTS (SELECT 1 FROM sightings s WHERE s.species = 1 AND ST_Intersects(p.geom, s.geom)) GROUP BY 1 ORDER BY 1;

-- name: far_from_any_burn
-- An anti join by distance in metres.
SELECT count(*) AS sightings FROM sightings s
WHERE s.species = 10 AND NOT EXISTS (SELECT 1 FROM burns b WHERE ST_DWithin(b.geom::geography, s.geom::geography, 1000));

-- name: both_unmatched
-- A full outer spatial join.
SELECT count(*) AS pairs, count(p.id) AS with_parcel, count(b.id) AS with_burn
FROM parcels p FULL JOIN (SELECT * FROM burns WHERE severity = 3) b ON ST_Intersects(p.geom, b.geom) AND p.id % 2 = b.id % 2;

-- name: nearest_parcel
-- A nearest join between two large tables.
SELECT n.land_use, count(*) AS sightings
FROM sightings s CROSS JOIN LATERAL (SELECT p.land_use FROM parcels p ORDER BY p.geom <-> s.geom, p.id LIMIT 1) n
WHERE s.species = 30 GROUP BY 1 ORDER BY 1;

-- name: consecutive_ids
-- An equi-join of two large tables.
SELECT count(*) AS pairs, sum(a.individuals - b.individuals) AS difference
FROM sightings a JOIN sightings b ON b.id = a.id + 1 WHERE a.species < 6 AND b.seen_on >= '2020-01-01';

-- name: full_join_on_ids
-- A full outer equi-join of two large tables.
SELECT count(*) AS all_rows, count(p.id) AS parcels, count(s.id) AS sightings
FROM parcels p FULL JOIN (SELECT id FROM sightings WHERE species = 5) s ON s.id = p.id;

-- name: lost_ground
-- A set operation: grid cells where a species was seen early, and not since.
SELECT count(*) AS cells FROM (
  SELECT floor(ST_X(geom) * 100), floor(ST_Y(geom) * 100) FROM sightings WHERE species = 2 AND seen_on < '2020-01-01'
  EXCEPT
  SELECT floor(ST_X(geom) * 100), floor(ST_Y(geom) * 100) FROM sightings WHERE species = 2 AND seen_on >= '2020-01-01') lost;

-- name: rank_all_parcels
-- One window over a whole table.
SELECT quartile, count(*) AS parcels, max(assessed) AS dearest
FROM (SELECT assessed, ntile(4) OVER (ORDER BY assessed, id) AS quartile FROM parcels) ranked GROUP BY 1 ORDER BY 1;

-- name: running_total
-- A running sum in partitions, of which one is hot.
SELECT sum(total % 1000) AS digest
FROM (SELECT sum(individuals) OVER (PARTITION BY species ORDER BY seen_on, id) AS total FROM sightings WHERE seen_on >= '2022-01-01') running;

-- name: median_latitude
-- A percentile of values that hardly repeat, in one group.
SELECT round(percentile_cont(0.5) WITHIN GROUP (ORDER BY ST_Y(geom))::numeric, 7) AS latitude FROM sightings;

-- name: commonest_species
-- The mode of each group.
SELECT p.land_use, mode() WITHIN GROUP (ORDER BY s.species) AS species
FROM parcels p JOIN sightings s ON ST_Intersects(p.geom, s.geom) GROUP BY 1 ORDER BY 1;

-- name: latest_in_each_parcel
-- DISTINCT ON over a join.
SELECT count(*) AS parcels, sum(id) AS ids
FROM (SELECT DISTINCT ON (p.id) s.id FROM parcels p JOIN sightings s ON ST_Intersects(p.geom, s.geom) ORDER BY p.id, s.seen_on DESC, s.id) latest;

-- name: largest_flocks_in_reserves
-- The top three of each reserve, as a lateral subquery.
SELECT r.category, count(*) AS sightings, sum(top.individuals) AS individuals
FROM reserves r CROSS JOIN LATERAL (SELECT s.individuals FROM sightings s WHERE ST_Intersects(r.geom, s.geom) ORDER BY s.individuals DESC LIMIT 3) top
GROUP BY 1 ORDER BY 1;

-- name: distinct_places
-- Two distinct counts, one of them of nearly all rows.
SELECT extract(year FROM seen_on) AS year, count(DISTINCT ST_GeoHash(geom, 7)) AS places, count(DISTINCT species) AS species
FROM sightings WHERE species < 20 GROUP BY 1 ORDER BY 1;

-- name: burned_area_of_reserves
-- A union for each row of a join.
SELECT category, round(sum(area)::numeric, 6) AS square_degrees
FROM (SELECT r.category, ST_Area(ST_Union(ST_Intersection(r.geom, b.geom))) AS area FROM reserves r JOIN burns b ON ST_Intersects(r.geom, b.geom)
      WHERE r.category NOT IN ('coast', 'river') GROUP BY r.id, r.category) each_reserve
GROUP BY 1 ORDER BY 1;

-- name: above_the_species_mean
-- A join with a grouping of the same table.
SELECT count(*) AS sightings FROM sightings s JOIN (SELECT species, avg(individuals) AS mean FROM sightings GROUP BY 1) m USING (species)
WHERE s.individuals > 3 * m.mean;

-- name: correct_a_copy
-- Writes of many rows.
CREATE TABLE copied AS SELECT * FROM sightings WHERE species < 4;
UPDATE copied SET individuals = individuals + 1 WHERE seen_on >= '2020-01-01';
DELETE FROM copied c WHERE EXISTS (SELECT 1 FROM burns b WHERE b.severity = 3 AND ST_Intersects(b.geom, c.geom));
INSERT INTO copied SELECT id, species, seen_on, individuals, ST_Translate(geom, 0.01, 0) FROM sightings WHERE species = 4;
SELECT count(*) AS sightings, sum(individuals) AS individuals FROM copied;
DROP TABLE copied;
