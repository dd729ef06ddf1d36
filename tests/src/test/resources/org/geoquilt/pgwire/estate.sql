-- One of everything that a dump must carry. It runs on both Geoquilt and PostGIS.
CREATE SCHEMA field;
INSERT INTO spatial_ref_sys (srid, proj4text)
  VALUES (900914, '+proj=laea +lat_0=50 +lon_0=11 +ellps=WGS84 +units=m +no_defs');
CREATE SEQUENCE tickets INCREMENT 5 START 100;
CREATE TABLE field.sites (
  id serial PRIMARY KEY,
  "Full name" varchar(40) NOT NULL DEFAULT 'none' UNIQUE,
  area numeric(9, 2) CHECK (area >= 0),
  seen timestamptz(3) DEFAULT now(),
  tags text[],
  facts jsonb,
  geom geometry(Polygon, 4326),
  size float8 GENERATED ALWAYS AS (ST_Area(geom)) STORED,
  CONSTRAINT small CHECK (ST_NPoints(geom) < 100));
CREATE INDEX ON field.sites USING gist (geom);
CREATE INDEX on_the_globe ON field.sites USING gist ((geom::geography)) WHERE area > 1;
CREATE TABLE visits (
  id bigint GENERATED ALWAYS AS IDENTITY (START WITH 7),
  ticket int DEFAULT nextval('tickets'),
  site int, who text, day date, stay interval, code uuid, photo bytea, flag boolean, style xml,
  place geography(Point), local geometry(Point, 900914));
CREATE TABLE presets (code char(3) DEFAULT 'abc', origin geometry DEFAULT 'POINT(1 1)');
CREATE UNIQUE INDEX one_a_day ON visits (site, day);
INSERT INTO field.sites ("Full name", area, seen, tags, facts, geom) VALUES
  (E'tab\tand é', 2.5, '2026-04-02 10:00:00.123+02', '{a,"b c",NULL}', '{"k": [1, 2]}', ST_MakeEnvelope(0, 0, 0.5, 1, 4326)),
  ('bow tie', NULL, NULL, '{}', NULL, 'SRID=4326;POLYGON((0 0,2 2,2 0,0 2,0 0))');
INSERT INTO visits (site, who, day, stay, code, photo, flag, style, place, local) VALUES
  (1, 'warden', '2026-01-02', '1 day 02:00', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '\x00ff', true, '<a b="c"/>',
   'POINT(0.1 0.3333333333333333)', 'SRID=900914;POINT(1000 2000)'),
  (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
CREATE VIEW visited AS
  SELECT s.id, s."Full name", count(*) AS visits, ST_Centroid(s.geom)::geometry(Point, 4326) AS centre
  FROM field.sites s JOIN visits ON s.geom && visits.place::geometry AND ST_Intersects(s.geom, place::geometry) GROUP BY 1, 2, 4;
CREATE VIEW busy AS SELECT * FROM visited WHERE visits > 0;
CREATE VIEW tagged AS SELECT postgres.field.sites.id FROM postgres.field.sites WHERE tags && ARRAY['a'] AND "Full name" ~ 'tab';
CREATE VIEW located AS SELECT id, round(ST_X(ST_Transform(local, 4326))::numeric, 6) AS longitude FROM visits;
CREATE VIEW by_key (site, name, twins) AS
  SELECT a.id, a."Full name", count(*) FROM field.sites a JOIN field.sites b ON a.geom = b.geom AND a.id = b.id GROUP BY a.id;
CREATE MATERIALIZED VIEW field.areas AS SELECT id, ST_Area(geom) FROM field.sites;
COMMENT ON TABLE field.sites IS 'It''s where we go';
COMMENT ON COLUMN visits.who IS 'A role';
COMMENT ON VIEW busy IS 'Visited';
GRANT USAGE ON SCHEMA field TO warden;
GRANT SELECT, INSERT ON visits TO warden WITH GRANT OPTION;
GRANT SELECT (id, geom) ON field.sites TO warden;
GRANT SELECT ON busy TO PUBLIC;
GRANT USAGE ON SEQUENCE tickets TO warden;
ALTER TABLE visits ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON visits FOR SELECT TO warden
  USING (who = current_user AND site IN (SELECT id FROM field.sites WHERE ST_IsValid(geom)));
ALTER DEFAULT PRIVILEGES FOR ROLE warden IN SCHEMA field GRANT SELECT ON TABLES TO PUBLIC;
