"""Writes a frame with GeoPandas, appends to it, replaces it, and reads a join back."""
import geopandas
import sqlalchemy
from shapely.geometry import Point

engine = sqlalchemy.create_engine("postgresql://")
nests = geopandas.GeoDataFrame(
    {"bird": ["wren", "tern"], "eggs": [5, 2], "height": [1.5, None]},
    geometry=[Point(1, 1), Point(30, 30)], crs=4326)
nests.to_postgis("nests", engine)
nests.to_postgis("nests", engine, if_exists="replace")
nests.to_postgis("nests", engine, if_exists="append")
found = geopandas.read_postgis(
    "SELECT p.name, n.bird, n.eggs, n.geometry AS geom FROM nests n JOIN parks p ON ST_Intersects(p.geom, n.geometry)",
    engine)
print(found.crs, [(row.name, row.bird, row.eggs, row.geom.wkt) for row in found.itertuples()])
print(len(geopandas.read_postgis("nests", engine, geom_col="geometry")))
