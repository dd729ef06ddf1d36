-- Tables beside Atlas's: other types, NULLs, deleted rows, several segments, and a few shapes that overlap.
CREATE TABLE readings AS
SELECT id, CASE WHEN id % 17 <> 0 THEN (id * 7919 % 4000) / 100.0::float8 END AS celsius,
       (id * 31 % 500)::smallint AS station, 'sensor ' || id % 40 AS model,
       seen_on + id % 86400 * interval '1 second' AS taken_at, id % 3 = 0 AS checked,
       (id % 9000 / 100.0)::numeric(6, 2) AS cost, geom
FROM sightings WHERE id % 5 = 0;
INSERT INTO readings
SELECT id, 21.5, 7, 'sensor 99', seen_on, true, 1, geom FROM sightings WHERE id % 500 = 1;
DELETE FROM readings WHERE id % 1000 = 5;
CREATE TABLE districts AS
SELECT i * 10 + j AS id, 'region ' || i / 4 AS region, (i * j % 7)::float8 AS rate,
       ST_Buffer(ST_SetSRID(ST_MakePoint(-125 + i * 0.15, 25 + j * 0.14), 4326), 0.09) AS geom
FROM generate_series(0, 19) i, generate_series(0, 9) j;
