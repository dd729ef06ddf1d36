-- What sqlsmith writes about: few rows, so that its many joins stay small, and awkward values.
create table places (id integer, name text, kind varchar(10), rank smallint, open boolean, geom geometry);
insert into places values
  (1, 'harbour', 'port', 1, true, 'POINT(0 0)'),
  (2, 'Über', 'town', -2, false, 'POINT(2 1)'),
  (3, '', null, 0, null, 'POINT(-3.5 4)'),
  (4, null, 'town', null, true, null),
  (5, '12', 'a%b', 32767, false, 'POINT(2 1)'),
  (6, 'a,b', 'port', 3, true, 'POINT EMPTY');
create table zones (id integer, weight bigint, share real, size float8, price numeric, tags text[], geom geometry);
insert into zones values
  (1, 10, 0.5, 1.5, 1.50, '{a,b}', 'POLYGON((0 0,4 0,4 4,0 4,0 0),(1 1,2 1,2 2,1 1))'),
  (2, -7, -1, 0, 0, '{}', 'LINESTRING(-1 -1,2 1,5 0)'),
  (3, 9000000000, null, -2.25, -1234.5678, '{NULL,c}', 'MULTIPOLYGON(((3 3,6 3,6 6,3 3)),((-5 3,-2 3,-2 6,-5 3)))'),
  (4, null, 1e10, null, null, null, 'MULTIPOINT(0 0,7 7)'),
  (5, 0, 2, 1e-5, 3, '{a}', 'LINESTRING Z(0 0 1,0 4 2,4 4 3)'),
  (6, 2, 0, 90, 0.001, '{x}', null);
create table visits (
  id integer, day date, at timestamp, stamp timestamptz, clock time, stay interval,
  note jsonb, raw json, bytes bytea, token uuid, counts integer[], place geography);
insert into visits values
  (1, '2020-02-29', '2020-02-29 23:59:59.5', '1999-12-31 12:00+02', '00:00', '1 mon 2 days 03:00',
    '{"a": [1, 2], "b": null}', '[1, "x"]', '\x00ff', '00000000-0000-0000-0000-000000000001', '{1,2}', 'POINT(10 50)'),
  (2, '1969-07-20', '0001-01-01', '2038-01-19 03:14:08', '23:59:59', '-5 seconds',
    '[]', '{"k": {}}', '', 'ffffffff-ffff-ffff-ffff-ffffffffffff', '{}', 'LINESTRING(179 0,-179 1)'),
  (3, null, null, null, null, null, null, null, null, null, null, null),
  (4, '2020-02-29', '2000-01-01', '2000-01-01', '12:30', '0',
    '"text"', '3.50', 'abc', '00000000-0000-0000-0000-000000000001', '{NULL,-1}', 'POLYGON((9 49,11 49,11 51,9 49))'),
  (5, '2400-12-31', '1970-01-01 00:00:01', '1970-01-01', '06:00', '400 years', '7', 'null', '\x01', null, '{3}', 'POINT(0 90)');
create table nothing (id integer, name text, geom geometry);
