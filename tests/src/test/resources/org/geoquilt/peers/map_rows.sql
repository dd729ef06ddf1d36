-- Run in PostGIS alone, on the imported layers.
INSERT INTO countries
SELECT ogc_fid, name, continent, pop_est, ST_Multi(ST_CollectionExtract(ST_MakeValid(wkb_geometry), 3))
FROM naturalearth_countries;

INSERT INTO towns SELECT ogc_fid, name, wkb_geometry, wkb_geometry FROM naturalearth_cities;

INSERT INTO coasts
SELECT row_number() OVER (), geom FROM ST_Dump((SELECT ST_Boundary(ST_Union(geom)) FROM countries));

INSERT INTO borders
SELECT row_number() OVER (), one, other, geom
FROM (
  SELECT a.name AS one, b.name AS other, ST_Multi(ST_LineMerge(ST_CollectionExtract(ST_Intersection(a.geom, b.geom), 2))) AS geom
  FROM countries a JOIN countries b ON a.id < b.id AND ST_Intersects(a.geom, b.geom)) shared
WHERE NOT ST_IsEmpty(geom);

INSERT INTO routes SELECT a.id, ST_MakeLine(a.geom, b.geom) FROM towns a JOIN towns b ON b.id = a.id + 1;

INSERT INTO boroughs SELECT borocode, boroname, ST_Multi(ST_SetSRID(wkb_geometry, 2263)) FROM nybb;

INSERT INTO islands SELECT row_number() OVER (), part.geom FROM boroughs, ST_Dump(geom) part;

-- Half anywhere in the city, half exactly on a vertex of a shoreline or a borough's border.
INSERT INTO stops
SELECT row_number() OVER (), geom
FROM (
  SELECT geom FROM ST_Dump((SELECT ST_GeneratePoints(ST_Envelope(ST_Collect(geom)), 400, 1) FROM boroughs))
  UNION ALL
  SELECT vertex.geom FROM boroughs, ST_DumpPoints(geom) vertex WHERE vertex.path[3] % 400 = 1) places;

CREATE INDEX ON stops USING gist (geom);
ANALYZE;
