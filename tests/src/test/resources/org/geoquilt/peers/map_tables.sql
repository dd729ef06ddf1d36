CREATE TABLE countries (id integer, name varchar(80), continent text, population numeric(12, 1), geom geometry(MultiPolygon, 4326));
CREATE TABLE towns (id integer, name text, geom geometry(Point, 4326), geog geography(Point, 4326));
CREATE TABLE coasts (id integer, geom geometry(LineString, 4326));
CREATE TABLE borders (id integer, one text, other text, geom geometry(MultiLineString, 4326));
CREATE TABLE routes (id integer, geom geometry(LineString, 4326));
CREATE TABLE boroughs (id integer, name text, geom geometry(MultiPolygon, 2263));
CREATE TABLE islands (id integer, geom geometry(Polygon, 2263));
CREATE TABLE stops (id integer, geom geometry(Point, 2263));
