"""QGIS without a screen: reads every type, selects by a rectangle, and adds, changes and deletes features."""
import os

os.environ["QT_QPA_PLATFORM"] = "offscreen"
from qgis.core import (QgsApplication, QgsDataSourceUri, QgsFeatureRequest, QgsGeometry, QgsProviderRegistry,
                       QgsRectangle, QgsSimplifyMethod, QgsVectorLayer, QgsVectorLayerUtils)
from qgis.PyQt.QtCore import QByteArray

application = QgsApplication([], False)
application.initQgis()
uri = QgsDataSourceUri()
uri.setConnection(*(os.environ[name] for name in ("PGHOST", "PGPORT", "PGDATABASE", "PGUSER")), "")
connection = QgsProviderRegistry.instance().providerMetadata("postgres").createConnection(uri.uri(), {})
connection.executeSql("""
    CREATE TABLE ponds (id serial PRIMARY KEY, status varchar(9) NOT NULL DEFAULT 'open', wet boolean DEFAULT true,
        depths int[], fish text[], photo bytea, area numeric(6, 2), seen timestamptz, dug date, at time, tag uuid,
        geom geometry(Point, 4326))""")
connection.executeSql("INSERT INTO ponds (wet, depths, fish, geom) VALUES (false, '{1,2}', '{\"a b\"}', 'POINT(1 1)')")
uri.setDataSource("public", "ponds", "geom", "", "id")
layer = QgsVectorLayer(uri.uri(), "layer", "postgres")
print([(feature["wet"], feature["depths"], feature["fish"]) for feature in layer.getFeatures()])

layer.startEditing()
for x, values in ((2, {}), (3, {1: "dry"}), (4, {})):
    layer.addFeature(QgsVectorLayerUtils.createFeature(layer, QgsGeometry.fromWkt(f"POINT({x} {x})"), values))
print(layer.commitChanges())
request = QgsFeatureRequest(QgsRectangle(1.5, 1.5, 3.5, 3.5)).setFlags(QgsFeatureRequest.ExactIntersect)
print(sorted((feature["status"], feature["wet"]) for feature in layer.getFeatures(request)))

layer.startEditing()
layer.changeAttributeValue(1, layer.fields().indexOf("photo"), QByteArray(b"\\x\x00\xff"))
layer.deleteFeatures([feature.id() for feature in layer.getFeatures(request)])
print(layer.commitChanges(), connection.executeSql("SELECT count(*), max(encode(photo, 'hex')) FROM ponds"))

connection.executeSql("CREATE TABLE brooks (id int PRIMARY KEY, geom geometry(LineString, 4326))")
connection.executeSql("INSERT INTO brooks VALUES (1, 'LINESTRING(0 0, 0.1 0.1, 9 0)')")
uri.setDataSource("public", "brooks", "geom", "", "id")
brooks = QgsVectorLayer(uri.uri(), "layer", "postgres")
on_server = QgsSimplifyMethod()
on_server.setMethodType(QgsSimplifyMethod.OptimizeForRendering)
on_server.setTolerance(1)
on_server.setForceLocalOptimization(False)
print([feature.geometry().asWkt() for feature in brooks.getFeatures(QgsFeatureRequest().setSimplifyMethod(on_server))])
