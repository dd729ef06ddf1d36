CREATE SEQUENCE tickets
  -- changed 0
CREATE SEQUENCE tickets
  -- error 42P07
CREATE SEQUENCE IF NOT EXISTS tickets
  -- changed 0
CREATE TABLE tickets (n int)
  -- error 42P07
SELECT last_value, is_called FROM tickets
  -- (last_value int8, is_called bool) [1|f]
SELECT currval('tickets')
  -- error 55000
SELECT nextval('tickets')
  -- (nextval int8) [1]
SELECT nextval('public.TICKETS'), currval('tickets'::regclass), lastval()
  -- (nextval int8, currval int8, lastval int8) [2|2|2]
SELECT last_value, is_called FROM public.tickets
  -- (last_value int8, is_called bool) [2|t]
SELECT nextval('tickets'), nextval('tickets'), currval('tickets') FROM generate_series(1, 3)
  -- (nextval int8, nextval int8, currval int8) [3|4|4, 5|6|6, 7|8|8]
SELECT nextval('tickets'::text), pg_catalog.nextval('tickets'::regclass::oid)
  -- (nextval int8, nextval int8) [9|10]
SELECT nextval(NULL), setval('tickets', NULL)
  -- (nextval int8, setval int8) [null|null]
SELECT nextval('no_such')
  -- error 42P01
SELECT nextval('a')
  -- error 42809
SELECT nextval()
  -- error 42883
SELECT nextval('tickets', 1)
  -- error 42883
SELECT lastval('tickets')
  -- error 42883
SELECT setval('tickets', 100)
  -- (setval int8) [100]
SELECT currval('tickets'), nextval('tickets')
  -- (currval int8, nextval int8) [100|101]
SELECT setval('tickets', 5, false), currval('tickets')
  -- (setval int8, currval int8) [5|101]
SELECT nextval('tickets')
  -- (nextval int8) [5]
SELECT setval('tickets', 0)
  -- error 22003
SELECT setval('tickets', 1.5)
  -- error 42883
SELECT setval('tickets', max(id)) FROM a
  -- (setval int8) [5]
SELECT setval('tickets', coalesce((SELECT max(id) FROM a WHERE id < 0), 0) + 1, false)
  -- (setval int8) [1]
SELECT id, nextval('tickets') FROM a ORDER BY id DESC
  -- (id int4, nextval int8) [5|1, 5|2, 4|3, 3|4, 2|5, 1|6]
SELECT id, nextval('tickets')::text || 'x' FROM a ORDER BY id LIMIT 2
  -- (id int4, ?column? text) [1|7x, 2|8x]
SELECT id, nextval('tickets') FROM a ORDER BY id LIMIT 2 OFFSET 1
  -- (id int4, nextval int8) [2|10, 3|11]
SELECT nextval('tickets') FROM a LIMIT 1
  -- (nextval int8) [12]
SELECT nextval('tickets') AS n FROM a ORDER BY n DESC LIMIT 1
  -- (n int8) [18]
SELECT id, nextval('tickets') FROM (SELECT id FROM a ORDER BY id DESC) q
  -- (id int4, nextval int8) [1|24, 2|23, 3|22, 4|21, 5|19, 5|20]
SELECT count(*) FROM (SELECT nextval('tickets') FROM a) q
  -- (count int8) [6]
SELECT sum(nextval('tickets')) FROM a, b
  -- (sum numeric) [1365]
SELECT count(*) FROM a WHERE nextval('tickets') % 2 = 0 AND id <= 4
  -- (count int8) [2]
SELECT id, CASE WHEN id % 2 = 0 THEN nextval('tickets') END FROM a ORDER BY id
  -- (id int4, case int8) [1|null, 2|65, 3|null, 4|66, 5|null, 5|null]
SELECT id, (SELECT nextval('tickets')) FROM a ORDER BY id
  -- (id int4, nextval int8) [1|67, 2|67, 3|67, 4|67, 5|67, 5|67]
SELECT k, nextval('tickets') FROM a GROUP BY k ORDER BY k
  -- (k int4, nextval int8) [1|68, 2|69, 3|70, null|71]
SELECT nextval('tickets') FROM a WHERE false
  -- (nextval int8) []
SELECT count(*) FROM a LEFT JOIN b ON a.id = b.id AND nextval('tickets') > 0 WHERE a.id = 1
  -- (count int8) [1]
SELECT setval('tickets', 2)
  -- (setval int8) [2]
SELECT id FROM a WHERE id = currval('tickets') OR id = lastval() + 1
  -- (id int4) [2, 3]
VALUES (nextval('tickets'), nextval('tickets')), (nextval('tickets'), 0)
  -- (column1 int8, column2 int8) [3|4, 5|0]
WITH drawn AS (SELECT nextval('tickets') AS n) SELECT n, n + 1 FROM drawn
  -- (n int8, ?column? int8) [6|7]
SELECT * FROM nextval('tickets')
  -- (nextval int8) [7]
SELECT nextval(oid) FROM pg_class WHERE relname = 'tickets'
  -- (nextval int8) [8]
SELECT nextval('tickets') < nextval('tickets'), nextval('tickets')
  -- (?column? bool, nextval int8) [t|11]
BEGIN; SELECT nextval('tickets'); ROLLBACK
  -- changed 0
SELECT nextval('tickets')
  -- (nextval int8) [13]
BEGIN; SELECT setval('tickets', 70); ROLLBACK
  -- changed 0
SELECT nextval('tickets')
  -- (nextval int8) [71]
BEGIN; ALTER SEQUENCE tickets RESTART; SELECT nextval('tickets'); ROLLBACK
  -- changed 0
SELECT nextval('tickets')
  -- (nextval int8) [72]
BEGIN READ ONLY; SELECT nextval('tickets')
  -- error 25006
ROLLBACK
  -- changed 0
ALTER SEQUENCE tickets RESTART WITH 10 INCREMENT BY 5
  -- changed 0
SELECT nextval('tickets'), nextval('tickets')
  -- (nextval int8, nextval int8) [10|15]
ALTER SEQUENCE tickets START 3
  -- changed 0
SELECT nextval('tickets')
  -- (nextval int8) [20]
ALTER SEQUENCE tickets MAXVALUE 10
  -- error 22023
ALTER SEQUENCE tickets MAXVALUE 10 RESTART CYCLE
  -- changed 0
SELECT nextval('tickets') FROM generate_series(1, 5)
  -- (nextval int8) [1, 1, 3, 6, 8]
ALTER SEQUENCE tickets NO CYCLE
  -- changed 0
SELECT nextval('tickets') FROM generate_series(1, 5)
  -- error 2200H
SELECT last_value FROM tickets
  -- (last_value int8) [6]
ALTER SEQUENCE tickets RESTART 11
  -- error 22023
ALTER SEQUENCE tickets RENAME TO a
  -- error 42P07
ALTER SEQUENCE tickets RENAME TO stubs
  -- changed 0
ALTER TABLE stubs RENAME TO receipts
  -- changed 0
SELECT currval('receipts')
  -- (currval int8) [6]
ALTER SEQUENCE tickets RESTART
  -- error 42P01
ALTER SEQUENCE IF EXISTS tickets RESTART
  -- changed 0
ALTER SEQUENCE a RESTART
  -- error 42809
DROP SEQUENCE a
  -- error 42809
DROP TABLE receipts
  -- error 42809
INSERT INTO receipts VALUES (1)
  -- error 42809
DROP SEQUENCE receipts, tickets
  -- error 42P01
DROP SEQUENCE IF EXISTS receipts, tickets
  -- changed 0
SELECT lastval()
  -- error 55000
CREATE SEQUENCE bad INCREMENT 0
  -- error 22023
CREATE SEQUENCE bad AS text
  -- error 22023
CREATE SEQUENCE bad AS smallint MAXVALUE 40000
  -- error 22023
CREATE SEQUENCE bad MINVALUE 5 MAXVALUE 5
  -- error 22023
CREATE SEQUENCE bad START 0
  -- error 22023
CREATE SEQUENCE bad CACHE 0
  -- error 22023
CREATE SEQUENCE bad CYCLE NO CYCLE
  -- error 42601
CREATE SEQUENCE bad START 9223372036854775808
  -- error 22003
CREATE SEQUENCE bad OWNED BY a.nope
  -- error 42703
CREATE SEQUENCE bad OWNED BY a
  -- error 42601
CREATE SEQUENCE down AS integer INCREMENT -2 CACHE 20
  -- changed 0
CREATE SEQUENCE wide MINVALUE -9223372036854775808 START -9223372036854775808 INCREMENT +9223372036854775807
  -- changed 0
SELECT nextval('down'), nextval('wide') FROM generate_series(1, 3)
  -- (nextval int8, nextval int8) [-1|-9223372036854775808, -3|-1, -5|9223372036854775806]
SELECT nextval('wide')
  -- error 2200H
ALTER SEQUENCE down AS smallint
  -- changed 0
SELECT seqrelid::regclass, seqtypid::regtype, seqstart, seqincrement, seqmax, seqmin, seqcache, seqcycle FROM pg_sequence WHERE seqrelid = 'down'::regclass
  -- (seqrelid regclass, seqtypid regtype, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8, seqcycle bool) [down|smallint|-1|-2|-1|-32768|20|f]
SELECT schemaname, sequencename, data_type, start_value, min_value, max_value, increment_by, cycle, cache_size, last_value FROM pg_sequences WHERE sequencename = 'wide'
  -- (schemaname name, sequencename name, data_type regtype, start_value int8, min_value int8, max_value int8, increment_by int8, cycle bool, cache_size int8, last_value int8) [public|wide|bigint|-9223372036854775808|-9223372036854775808|9223372036854775807|9223372036854775807|f|1|9223372036854775806]
SELECT sequence_schema::text, data_type::text, numeric_precision::int, start_value::text, minimum_value::text, maximum_value::text, increment::text, cycle_option::text FROM information_schema.sequences WHERE sequence_name = 'down'
  -- (sequence_schema text, data_type text, numeric_precision int4, start_value text, minimum_value text, maximum_value text, increment text, cycle_option text) [public|smallint|16|-1|-32768|-1|-2|NO]
SELECT attname FROM pg_attribute WHERE attrelid = 'down'::regclass AND attnum > 0 ORDER BY attnum
  -- (attname name) [last_value, log_cnt, is_called]
DROP SEQUENCE down, wide
  -- changed 0
CREATE TEMPORARY SEQUENCE scratch START 7
  -- changed 0
SELECT nextval('scratch'), nextval('pg_temp.scratch')
  -- (nextval int8, nextval int8) [7|8]
DROP SEQUENCE scratch
  -- changed 0
CREATE TABLE visits_id_seq (n int)
  -- changed 0
CREATE TABLE visits (id serial PRIMARY KEY, receipt bigserial, tiny smallint GENERATED BY DEFAULT AS IDENTITY (START WITH 10 INCREMENT BY 10), name text)
  -- changed 0
SELECT pg_get_serial_sequence('visits', 'id'), pg_get_serial_sequence('public.visits', 'tiny'), pg_get_serial_sequence('visits', 'name')
  -- (pg_get_serial_sequence text, pg_get_serial_sequence text, pg_get_serial_sequence text) [public.visits_id_seq1|public.visits_tiny_seq|null]
INSERT INTO visits (name) VALUES ('a'), ('b') RETURNING id, receipt, tiny
  -- (id int4, receipt int8, tiny int2) [1|1|10, 2|2|20]
INSERT INTO visits VALUES (DEFAULT, 1, DEFAULT, 'c'), (DEFAULT, DEFAULT, 7, 'd') RETURNING id, receipt, tiny
  -- (id int4, receipt int8, tiny int2) [3|1|30, 4|3|7]
INSERT INTO visits (id, name) VALUES (nextval('visits_id_seq1'), currval('visits_id_seq1')) RETURNING id, name
  -- (id int4, name text) [5|5]
INSERT INTO visits (name) SELECT s FROM a ORDER BY id DESC RETURNING id, name
  -- (id int4, name text) [6|z, 7|z, 8|null, 9|x, 10|y, 11|x]
SELECT currval(pg_get_serial_sequence('visits', 'id')), lastval()
  -- (currval int8, lastval int8) [11|100]
INSERT INTO visits (id) VALUES (NULL)
  -- error 23502
SELECT setval(pg_get_serial_sequence('visits', 'id'), 1)
  -- (setval int8) [1]
INSERT INTO visits (name) VALUES ('again')
  -- error 23505
SELECT setval('visits_id_seq1', (SELECT max(id) FROM visits))
  -- (setval int8) [11]
UPDATE visits SET receipt = nextval('visits_receipt_seq') WHERE id = 1
  -- changed 1
SELECT id, receipt FROM visits WHERE id < 3
  -- (id int4, receipt int8) [1|13, 2|2]
SELECT column_name::text, column_default::text, is_identity::text, identity_generation::text, identity_start::text, identity_increment::text FROM information_schema.columns WHERE table_name = 'visits'
  -- (column_name text, column_default text, is_identity text, identity_generation text, identity_start text, identity_increment text) [id|nextval('visits_id_seq1'::regclass)|NO|null|null|null, name|null|NO|null|null|null, receipt|nextval('visits_receipt_seq'::regclass)|NO|null|null|null, tiny|null|YES|BY DEFAULT|10|10]
SELECT objid::regclass, refobjsubid, deptype FROM pg_depend WHERE refobjid = 'visits'::regclass AND classid = 'pg_class'::regclass AND objid IN (SELECT oid FROM pg_class WHERE relkind = 'S')
  -- (objid regclass, refobjsubid int4, deptype char) [visits_id_seq1|1|a, visits_receipt_seq|2|a, visits_tiny_seq|3|i]
BEGIN; TRUNCATE visits RESTART IDENTITY; INSERT INTO visits DEFAULT VALUES; ROLLBACK
  -- changed 0
INSERT INTO visits DEFAULT VALUES RETURNING id
  -- (id int4) [12]
TRUNCATE visits RESTART IDENTITY
  -- changed 0
INSERT INTO visits DEFAULT VALUES RETURNING id, receipt, tiny
  -- (id int4, receipt int8, tiny int2) [1|1|10]
DROP SEQUENCE visits_receipt_seq
  -- error 2BP01
DROP SEQUENCE visits_tiny_seq CASCADE
  -- error 2BP01
ALTER SEQUENCE visits_tiny_seq OWNED BY NONE
  -- error 0A000
ALTER SEQUENCE visits_receipt_seq RENAME TO "Receipt's"
  -- changed 0
ALTER TABLE visits RENAME receipt TO paper
  -- changed 0
ALTER TABLE visits RENAME TO stays
  -- changed 0
SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'stays'::regclass
  -- (adnum int2, pg_get_expr text) [1|nextval('visits_id_seq1'::regclass), 2|nextval('"Receipt''s"'::regclass)]
SELECT pg_get_serial_sequence('stays', 'paper')
  -- (pg_get_serial_sequence text) [public."Receipt's"]
ALTER TABLE stays ALTER tiny RESTART WITH 32760, ADD extra serial
  -- changed 0
INSERT INTO stays DEFAULT VALUES RETURNING id, paper, tiny, extra
  -- (id int4, paper int8, tiny int2, extra int4) [2|2|32760|2]
INSERT INTO stays DEFAULT VALUES
  -- error 2200H
ALTER TABLE stays ALTER tiny TYPE int
  -- changed 0
ALTER TABLE stays ALTER tiny SET GENERATED ALWAYS SET INCREMENT BY 1
  -- changed 0
INSERT INTO stays DEFAULT VALUES RETURNING tiny
  -- (tiny int4) [32761]
INSERT INTO stays (tiny) VALUES (1)
  -- error 428C9
ALTER TABLE stays ALTER tiny SET DEFAULT 1
  -- error 42601
ALTER TABLE stays ALTER tiny ADD GENERATED ALWAYS AS IDENTITY
  -- error 55000
ALTER TABLE stays ALTER name ADD GENERATED ALWAYS AS IDENTITY
  -- error 22023
ALTER TABLE stays ALTER id ADD GENERATED ALWAYS AS IDENTITY
  -- error 55000
ALTER TABLE stays ALTER id RESTART
  -- error 55000
CREATE TABLE like_stays (LIKE stays INCLUDING ALL)
  -- changed 0
INSERT INTO like_stays DEFAULT VALUES RETURNING id, tiny
  -- (id int4, tiny int4) [5|10]
DROP TABLE stays
  -- error 2BP01
ALTER TABLE stays DROP extra
  -- error 2BP01
DROP TABLE like_stays
  -- changed 0
ALTER TABLE stays ALTER tiny DROP IDENTITY, DROP extra
  -- changed 0
ALTER TABLE stays ALTER tiny DROP IDENTITY
  -- error 55000
ALTER TABLE stays ALTER tiny DROP IDENTITY IF EXISTS
  -- changed 0
ALTER TABLE stays ALTER tiny ADD GENERATED BY DEFAULT AS IDENTITY (SEQUENCE NAME public.tinies START WITH 50000 NO MINVALUE NO MAXVALUE CACHE 1)
  -- changed 0
INSERT INTO stays DEFAULT VALUES RETURNING tiny
  -- (tiny int4) [50000]
ALTER SEQUENCE "Receipt's" OWNED BY NONE
  -- changed 0
DROP TABLE stays, visits_id_seq
  -- changed 0
SELECT relname FROM pg_class WHERE relkind = 'S' AND relname ~ 'visits|stays|Receipt|tinies'
  -- (relname name) [Receipt's]
ALTER SEQUENCE "Receipt's" RENAME TO shared; ALTER SEQUENCE shared RESTART
  -- changed 0
CREATE TABLE north (id int DEFAULT nextval('shared'), code text DEFAULT 'N-' || nextval('shared'::regclass))
  -- changed 0
CREATE TABLE south (id numeric DEFAULT nextval('public.shared'), n smallint DEFAULT nextval('shared'))
  -- changed 0
CREATE TABLE east (id int DEFAULT nextval('no_such'))
  -- error 42P01
CREATE TABLE east (id serial DEFAULT 1)
  -- error 42601
CREATE TABLE east (id text GENERATED ALWAYS AS IDENTITY)
  -- error 22023
CREATE TABLE east (n int, id bigint GENERATED ALWAYS AS (nextval('shared')) STORED)
  -- error 42P17
INSERT INTO north SELECT FROM generate_series(1, 2) RETURNING id, code
  -- (id int4, code text) [1|N-2, 3|N-4]
INSERT INTO north (id) VALUES (NULL) RETURNING id, code
  -- (id int4, code text) [null|N-5]
INSERT INTO south DEFAULT VALUES RETURNING id, n
  -- (id numeric, n int2) [6|7]
ALTER SEQUENCE shared RENAME TO common
  -- changed 0
INSERT INTO north DEFAULT VALUES RETURNING id, code
  -- (id int4, code text) [8|N-9]
SELECT pg_get_serial_sequence('north', 'id')
  -- (pg_get_serial_sequence text) [null]
SELECT setval('common', 40000)
  -- (setval int8) [40000]
INSERT INTO south (id) VALUES (1)
  -- error 22003
CREATE TABLE west AS SELECT nextval('common') AS n, id FROM a ORDER BY id DESC
  -- changed 6
SELECT n, id FROM west
  -- (n int8, id int4) [40002|5, 40003|5, 40004|4, 40005|3, 40006|2, 40007|1]
UPDATE west SET n = nextval('common')
  -- changed 6
SELECT min(n), max(n), count(DISTINCT n) FROM west
  -- (min int8, max int8, count int8) [40008|40013|6]
ALTER TABLE west ADD m bigint DEFAULT nextval('common')
  -- changed 0
SELECT min(m), max(m), count(DISTINCT m) FROM west
  -- (min int8, max int8, count int8) [40014|40019|6]
CREATE VIEW next_common AS SELECT nextval('common')
  -- changed 0
SELECT * FROM next_common
  -- (nextval int8) [40020]
DROP SEQUENCE common
  -- error 2BP01
DROP SEQUENCE common CASCADE
  -- changed 0
SELECT * FROM next_common
  -- error 42P01
INSERT INTO north DEFAULT VALUES RETURNING id, code
  -- (id int4, code text) [null|null]
CREATE SEQUENCE north_id_seq OWNED BY north.id
  -- changed 0
ALTER TABLE north ALTER id SET DEFAULT nextval('north_id_seq')
  -- changed 0
ALTER TABLE south ALTER n SET DEFAULT nextval('north_id_seq')
  -- changed 0
DROP TABLE north
  -- error 2BP01
DROP TABLE north CASCADE
  -- changed 0
INSERT INTO south DEFAULT VALUES RETURNING id, n
  -- (id numeric, n int2) [null|null]
DROP TABLE south, west
  -- changed 0
SELECT to_regclass('north_id_seq')
  -- (to_regclass regclass) [null]
CREATE TABLE twice (a int, b int DEFAULT 1 NOT NULL DEFAULT 2)
  -- error 42601
CREATE TABLE twice (a int, b int DEFAULT 5 GENERATED ALWAYS AS (a * 2) STORED)
  -- error 42601
CREATE TABLE twice (a int, b int GENERATED BY DEFAULT AS IDENTITY GENERATED ALWAYS AS (a * 2) STORED)
  -- error 42601
