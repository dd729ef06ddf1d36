CREATE TABLE burns (id int PRIMARY KEY, code text UNIQUE, name text, geom geometry)
  -- changed 0
CREATE INDEX burns_by_place ON burns USING gist (geom)
  -- changed 0
CREATE INDEX burns_by_place ON burns (id)
  -- error 42P07
CREATE INDEX IF NOT EXISTS burns_by_place ON burns (id)
  -- changed 0
CREATE INDEX burns ON burns (id)
  -- error 42P07
CREATE INDEX burns_pkey ON burns (id)
  -- error 42P07
CREATE TABLE burns_by_place (n int)
  -- error 42P07
CREATE VIEW burns_pkey AS SELECT 1
  -- error 42P07
CREATE INDEX ON burns (name)
  -- changed 0
CREATE INDEX ON burns (name DESC, id) INCLUDE (code)
  -- changed 0
CREATE INDEX ON burns (name)
  -- changed 0
CREATE INDEX ON burns (lower(name))
  -- changed 0
CREATE UNIQUE INDEX ON burns (id, name)
  -- changed 0
CREATE INDEX ON burns (missing)
  -- error 42703
CREATE INDEX ON missing (id)
  -- error 42P01
CREATE INDEX ON burns USING missing (id)
  -- error 42704
SELECT schemaname, indexname, indexdef FROM pg_indexes WHERE tablename = 'burns'
  -- (schemaname name, indexname name, indexdef text) [public|burns_by_place|CREATE INDEX burns_by_place ON public.burns USING gist (geom), public|burns_code_key|CREATE UNIQUE INDEX burns_code_key ON public.burns USING btree (code), public|burns_id_name_idx|CREATE UNIQUE INDEX burns_id_name_idx ON public.burns USING btree (id, name), public|burns_lower_idx|CREATE INDEX burns_lower_idx ON public.burns USING btree (lower(name)), public|burns_name_id_code_idx|CREATE INDEX burns_name_id_code_idx ON public.burns USING btree (name DESC, id) INCLUDE (code), public|burns_name_idx1|CREATE INDEX burns_name_idx1 ON public.burns USING btree (name), public|burns_name_idx|CREATE INDEX burns_name_idx ON public.burns USING btree (name), public|burns_pkey|CREATE UNIQUE INDEX burns_pkey ON public.burns USING btree (id)]
SELECT indexrelid::regclass::text AS name, indisunique, indisprimary, indnatts, indnkeyatts, indkey::text FROM pg_index WHERE indrelid = 'burns'::regclass
  -- (name text, indisunique bool, indisprimary bool, indnatts int2, indnkeyatts int2, indkey text) [burns_by_place|f|f|1|1|4, burns_code_key|t|f|1|1|2, burns_id_name_idx|t|f|2|2|1 3, burns_lower_idx|f|f|1|1|0, burns_name_id_code_idx|f|f|3|2|3 1 2, burns_name_idx1|f|f|1|1|3, burns_name_idx|f|f|1|1|3, burns_pkey|t|t|1|1|1]
SELECT relname, relkind, amname FROM pg_class c JOIN pg_am a ON a.oid = relam WHERE relname IN ('burns_by_place', 'burns_pkey')
  -- (relname name, relkind char, amname name) [burns_by_place|i|gist, burns_pkey|i|btree]
SELECT conname, contype, conindid::regclass::text AS name FROM pg_constraint WHERE conrelid = 'burns'::regclass
  -- (conname name, contype char, name text) [burns_code_key|u|burns_code_key, burns_pkey|p|burns_pkey]
SELECT * FROM burns_pkey
  -- error 42809
INSERT INTO burns_pkey VALUES (1)
  -- error 42809
DROP INDEX no_such_index
  -- error 42704
DROP INDEX IF EXISTS no_such_index
  -- changed 0
DROP INDEX no_such_schema.burns_by_place
  -- error 3F000
ALTER INDEX no_such_index RENAME TO other
  -- error 42P01
ALTER INDEX IF EXISTS no_such_index RENAME TO other
  -- changed 0
REINDEX INDEX no_such_index
  -- error 42P01
REINDEX INDEX burns_by_place
  -- changed 0
COMMENT ON INDEX no_such_index IS 'x'
  -- error 42P01
DROP INDEX burns
  -- error 42809
DROP TABLE burns_by_place
  -- error 42809
DROP INDEX burns_pkey
  -- error 2BP01
DROP INDEX burns_id_name_idx, burns_name_idx1
  -- changed 0
ALTER INDEX burns_by_place RENAME TO burns
  -- error 42P07
ALTER INDEX burns_by_place RENAME TO by_place
  -- changed 0
ALTER TABLE burns_code_key RENAME TO by_code
  -- changed 0
ALTER TABLE burns DROP CONSTRAINT burns_code_key
  -- error 42704
CREATE TEMP TABLE oids AS SELECT oid AS number, relname FROM pg_class WHERE relname IN ('burns', 'by_place', 'burns_pkey')
  -- changed 3
INSERT INTO burns VALUES (1, 'a', 'first', NULL)
  -- changed 1
ALTER TABLE burns ADD COLUMN area int DEFAULT 5
  -- changed 0
ALTER TABLE burns RENAME COLUMN geom TO shape
  -- changed 0
ALTER TABLE burns DROP COLUMN name
  -- changed 0
TRUNCATE burns
  -- changed 0
ALTER TABLE burns RENAME TO fires
  -- changed 0
SELECT relname, number::regclass::text AS name FROM oids
  -- (relname name, name text) [burns_pkey|burns_pkey, burns|fires, by_place|by_place]
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 'fires'
  -- (indexname name, indexdef text) [burns_pkey|CREATE UNIQUE INDEX burns_pkey ON public.fires USING btree (id), by_code|CREATE UNIQUE INDEX by_code ON public.fires USING btree (code), by_place|CREATE INDEX by_place ON public.fires USING gist (shape)]
CREATE TABLE burns (id int CONSTRAINT burns_pkey PRIMARY KEY)
  -- error 42P07
CREATE TABLE burns (id int PRIMARY KEY)
  -- changed 0
CREATE TABLE embers (LIKE fires INCLUDING ALL)
  -- changed 0
SELECT tablename, indexname FROM pg_indexes WHERE tablename IN ('burns', 'embers') AND indexdef LIKE '%btree%'
  -- (tablename name, indexname name) [burns|burns_pkey1, embers|embers_code_key, embers|embers_pkey]
ALTER TABLE burns DROP CONSTRAINT burns_pkey1, ADD PRIMARY KEY (id)
  -- changed 0
DROP TABLE fires, burns, embers, oids
  -- changed 0
SELECT relname FROM pg_class WHERE relname IN ('by_place', 'by_code', 'burns_pkey', 'burns_pkey1')
  -- (relname name) []
CREATE SCHEMA raw
  -- changed 0
CREATE SCHEMA "Clean Data"
  -- changed 0
CREATE SCHEMA raw
  -- error 42P06
CREATE SCHEMA IF NOT EXISTS raw
  -- changed 0
CREATE SCHEMA pg_mine
  -- error 42939
CREATE SCHEMA information_schema
  -- error 42P06
CREATE TABLE nowhere.plots (id int)
  -- error 3F000
CREATE TEMP TABLE raw.plots (id int)
  -- error 42P16
CREATE TABLE raw.plots (id int PRIMARY KEY, geom geometry(Point, 4326))
  -- changed 0
INSERT INTO raw.plots SELECT i, ST_Point(i, i, 4326) FROM generate_series(1, 5) i
  -- changed 5
CREATE TABLE "Clean Data".plots AS SELECT * FROM raw.plots WHERE id > 3
  -- changed 2
SELECT count(*) FROM raw.plots a JOIN "Clean Data".plots b ON ST_DWithin(a.geom, b.geom, 2)
  -- (count int8) [5]
SELECT raw.plots.id FROM raw.plots WHERE id < 3
  -- (id int4) [1, 2]
SELECT "Clean Data".plots.id FROM raw.plots
  -- error 42P01
SELECT * FROM plots
  -- error 42P01
SELECT * FROM nowhere.plots
  -- error 42P01
UPDATE raw.plots SET id = plots.id + 10 FROM "Clean Data".plots c WHERE c.id = raw.plots.id
  -- changed 2
DELETE FROM "Clean Data".plots WHERE id = 4
  -- changed 1
SELECT f_table_schema, srid FROM geometry_columns WHERE f_table_name = 'plots'
  -- (f_table_schema name, srid int4) [Clean Data|4326, raw|4326]
SELECT table_schema::text FROM information_schema.tables WHERE table_name = 'plots'
  -- (table_schema text) [Clean Data, raw]
SELECT 'raw.plots'::regclass::text AS a, '"Clean Data".plots'::regclass::text AS b, to_regclass('plots') IS NULL AS c
  -- (a text, b text, c bool) [raw.plots|"Clean Data".plots|t]
SELECT relnamespace::regnamespace::text AS name, pg_table_is_visible(oid) FROM pg_class WHERE relname = 'plots'
  -- (name text, pg_table_is_visible bool) ["Clean Data"|f, raw|f]
SET search_path = nowhere, "Clean Data", raw, public
  -- changed 0
SELECT current_setting('search_path'), current_schema(), current_schemas(false)::text
  -- (current_setting text, current_schema name, current_schemas text) [nowhere, "Clean Data", raw, public|Clean Data|{"Clean Data",raw,public}]
SELECT id FROM plots
  -- (id int4) [5]
SELECT oid::regclass::text AS name, pg_table_is_visible(oid) FROM pg_class WHERE relname = 'plots'
  -- (name text, pg_table_is_visible bool) [plots|t, raw.plots|f]
WITH plots AS (SELECT 7 AS id) DELETE FROM plots WHERE id = 7
  -- changed 0
CREATE VIEW public.chosen AS SELECT id FROM plots
  -- changed 0
CREATE TEMP TABLE plots AS SELECT 99 AS id
  -- changed 1
SELECT id FROM plots
  -- (id int4) [99]
SELECT id FROM chosen
  -- (id int4) [5]
DROP TABLE plots
  -- changed 0
SET search_path = raw, public
  -- changed 0
SELECT id FROM plots
  -- (id int4) [1, 14, 15, 2, 3]
SELECT id FROM chosen
  -- (id int4) [5]
CREATE TABLE notes AS SELECT 'raw'::text AS place
  -- changed 1
SET search_path = ''
  -- changed 0
SELECT current_schema()
  -- (current_schema name) [null]
SELECT place FROM notes
  -- error 42P01
SELECT place FROM raw.notes
  -- (place text) [raw]
CREATE TABLE notes (n int)
  -- error 3F000
RESET search_path
  -- changed 0
ALTER TABLE raw.plots SET SCHEMA "Clean Data"
  -- error 42P07
ALTER TABLE raw.plots SET SCHEMA nowhere
  -- error 3F000
ALTER TABLE raw.plots SET SCHEMA pg_temp
  -- error 0A000
ALTER TABLE raw.plots_pkey SET SCHEMA public
  -- error 42809
ALTER TABLE raw.plots SET SCHEMA public
  -- changed 0
SELECT schemaname, indexname FROM pg_indexes WHERE tablename = 'plots'
  -- (schemaname name, indexname name) [public|plots_pkey]
ALTER SCHEMA "Clean Data" RENAME TO raw
  -- error 42P06
ALTER SCHEMA "Clean Data" RENAME TO clean
  -- changed 0
SELECT id FROM chosen
  -- (id int4) [5]
DROP SCHEMA raw
  -- error 2BP01
DROP SCHEMA nowhere
  -- error 3F000
DROP TABLE nowhere.plots
  -- error 3F000
DROP TABLE IF EXISTS nowhere.plots
  -- changed 0
DROP SCHEMA IF EXISTS nowhere, raw, clean CASCADE
  -- changed 0
SELECT id FROM chosen
  -- error 42P01
SELECT nspname FROM pg_namespace WHERE nspname IN ('raw', 'clean', 'public')
  -- (nspname name) [public]
DROP TABLE plots
  -- changed 0
CREATE TABLE towns AS SELECT 1 AS id, 'a'::text AS name, 'b'::text AS other, 0 AS unused
  -- changed 1
CREATE VIEW names AS SELECT towns.name FROM towns WHERE other = 'b'
  -- changed 0
ALTER TABLE towns DROP COLUMN unused
  -- changed 0
CREATE VIEW everything AS TABLE towns
  -- changed 0
CREATE MATERIALIZED VIEW kept AS SELECT name FROM names
  -- changed 1
ALTER TABLE towns RENAME TO places
  -- changed 0
CREATE TABLE towns AS SELECT 'wrong'::text AS name, 'b'::text AS other
  -- changed 1
ALTER TABLE places RENAME COLUMN name TO spare
  -- changed 0
ALTER TABLE places RENAME COLUMN other TO name
  -- changed 0
ALTER TABLE places RENAME COLUMN spare TO other
  -- changed 0
ALTER TABLE places ADD COLUMN size int DEFAULT 3
  -- changed 0
INSERT INTO places VALUES (2, 'c', 'b')
  -- changed 1
ALTER VIEW names RENAME TO titles
  -- changed 0
SELECT * FROM titles
  -- (name text) [a, c]
SELECT * FROM everything
  -- (id int4, name text, other text) [1|a|b, 2|c|b]
REFRESH MATERIALIZED VIEW kept
  -- changed 0
SELECT * FROM kept
  -- (name text) [a, c]
CREATE INDEX ON kept (name)
  -- changed 0
CREATE INDEX ON titles (name)
  -- error 42809
CREATE OR REPLACE VIEW titles AS SELECT 'z'::text AS name
  -- changed 0
REFRESH MATERIALIZED VIEW kept
  -- changed 0
SELECT * FROM kept
  -- (name text) [z]
ALTER VIEW places RENAME TO other
  -- error 42809
DROP TABLE towns
  -- changed 0
DROP TABLE places
  -- error 2BP01
DROP VIEW titles
  -- error 2BP01
DROP VIEW titles, everything CASCADE
  -- changed 0
DROP TABLE places
  -- changed 0
CREATE TABLE pairs AS SELECT 1 AS x, 2 AS y, 3 AS pairs
  -- changed 1
CREATE VIEW whole AS SELECT row_to_json(p)::text AS row FROM pairs p
  -- changed 0
CREATE VIEW partial AS SELECT pairs, (SELECT count(*) FROM (SELECT pairs.* FROM pairs) s) AS n FROM pairs
  -- changed 0
ALTER TABLE pairs RENAME x TO z
  -- changed 0
ALTER TABLE pairs RENAME y TO x
  -- changed 0
ALTER TABLE pairs ADD w int DEFAULT 4
  -- changed 0
SELECT * FROM whole, partial
  -- (row text, pairs int4, n int8) [{"z":1,"x":2,"pairs":3,"w":4}|3|1]
DROP TABLE pairs CASCADE
  -- changed 0
