"""Saves two styles, and one project twice, in the database, and reads them again."""
import os

from qgis.core import QgsApplication, QgsProject, QgsVectorLayer

os.environ["QT_QPA_PLATFORM"] = "offscreen"
application = QgsApplication([], False)
application.initQgis()
SOURCE = "dbname='atlas' key='id' table=\"public\".\"parks\" (geom)"
PROJECT = "postgresql://?dbname=atlas&schema=public&project=survey"

layer = QgsVectorLayer(SOURCE, "parks", "postgres")
# To replace a style of the same name, QGIS would ask in a dialogue.
for name, opacity in (("half", 0.5), ("faint", 0.25)):
    layer.setOpacity(opacity)
    layer.saveStyleToDatabase(name, "", True, "")
print("style", sorted(layer.listStylesInDatabase()[2]), QgsVectorLayer(SOURCE, "again", "postgres").opacity())

project = QgsProject.instance()
project.addMapLayer(layer)
for title in ("first", "second"):
    project.setTitle(title)
    project.write(PROJECT)
project.clear()
print("project", project.read(PROJECT), project.title(), project.count(), flush=True)
os._exit(0)
