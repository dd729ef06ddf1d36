"""QGIS without a screen: lists the tables, then draws a table and a join as layers."""
import os

os.environ["QT_QPA_PLATFORM"] = "offscreen"
from qgis.core import (QgsApplication, QgsDataSourceUri, QgsMapRendererSequentialJob, QgsMapSettings,
                       QgsProviderRegistry, QgsVectorLayer)
from qgis.PyQt.QtCore import QSize

application = QgsApplication([], False)
application.initQgis()
uri = QgsDataSourceUri()
uri.setConnection(*(os.environ[name] for name in ("PGHOST", "PGPORT", "PGDATABASE", "PGUSER")), "")
connection = QgsProviderRegistry.instance().providerMetadata("postgres").createConnection(uri.uri(), {})
print("parks" in [table.tableName() for table in connection.tables("public")])


def draw(schema, table):
    uri.setDataSource(schema, table, "geom", "", "id")
    layer = QgsVectorLayer(uri.uri(), "layer", "postgres")
    settings = QgsMapSettings()
    settings.setLayers([layer])
    settings.setExtent(layer.extent().buffered(1))
    settings.setOutputSize(QSize(64, 64))
    job = QgsMapRendererSequentialJob(settings)
    job.start()
    job.waitForFinished()
    image = job.renderedImage()
    drawn = len({image.pixel(x, y) for x in range(64) for y in range(64)}) > 1
    print(layer.crs().authid(), sorted(feature["name"] for feature in layer.getFeatures()), drawn)


draw("public", "parks")
draw("", "(SELECT a.id, a.name, a.geom FROM parks a JOIN parks b ON ST_Intersects(a.geom, b.geom) AND a.id < b.id)")
