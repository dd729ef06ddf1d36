"""QGIS without a screen saves edits beside refusals and other editors. Each scene prints what QGIS reported and what is stored."""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
from qgis.core import (QgsApplication, QgsDataSourceUri, QgsFeature, QgsGeometry, QgsProject, QgsVectorDataProvider, QgsVectorLayer,
                       QgsVectorLayerExporter, QgsVectorLayerUtils)

os.environ["QT_QPA_PLATFORM"] = "offscreen"
application = QgsApplication([], False)
application.initQgis()
other = psycopg.connect(autocommit=True, prepare_threshold=None)
POINT = "geom geometry(Point, 4326)"


def source(key: str) -> str:
    uri = QgsDataSourceUri()
    uri.setConnection(*(os.environ[name] for name in ("PGHOST", "PGPORT", "PGDATABASE", "PGUSER")), "")
    uri.setDataSource("public", "wells", "geom", "", key)
    return str(uri.uri())


def stored(columns: str = "id, name") -> list[Any]:
    return other.execute(f"SELECT {columns} FROM wells ORDER BY 1").fetchall()


class Editor:
    """Edits a table of two wells, in a transaction group or without one."""

    def __init__(self, grouped: bool, columns: str = "id int PRIMARY KEY", key: str = "id") -> None:
        other.execute(f"CREATE TABLE wells ({columns}, name text, {POINT})")
        other.execute("INSERT INTO wells (id, name, geom) VALUES (1, 'a', 'POINT(1 1)'), (2, 'b', 'POINT(2 2)')")
        project = QgsProject.instance()
        project.setAutoTransaction(grouped)
        self.layer = QgsVectorLayer(source(key), "wells", "postgres")
        project.addMapLayer(self.layer)
        self.errors: list[str] = []
        if grouped:
            group = project.transactionGroup("postgres", QgsDataSourceUri(self.layer.source()).connectionInfo())
            group.commitError.connect(self.errors.append)
        self.layer.startEditing()

    def rename(self, well: int, name: str) -> bool:
        return bool(self.layer.changeAttributeValue(well, self.layer.fields().indexOf("name"), name))

    def add(self, well: int, name: str) -> bool:
        values = {0: well, self.layer.fields().indexOf("name"): name}
        return bool(self.layer.addFeature(QgsVectorLayerUtils.createFeature(self.layer, QgsGeometry.fromWkt("POINT(3 3)"), values)))

    def redraw(self) -> list[str]:
        return sorted(feature["name"] for feature in self.layer.getFeatures())

    def save(self) -> str:
        """A transaction group reports the failure of its COMMIT by a signal, which the application shows."""
        return "saved" if self.layer.commitChanges() and not self.errors else "failed"


def duplicate_key() -> list[Any]:
    editor = Editor(grouped=True)
    editor.rename(1, "x")
    twin = QgsFeature(editor.layer.fields())
    twin["id"] = 2
    accepted = editor.layer.addFeature(twin)
    editor.add(3, "c")
    return [accepted, editor.redraw(), editor.save(), stored()]


def other_row() -> list[Any]:
    editor = Editor(grouped=True)
    editor.rename(1, "x")
    other.execute("UPDATE wells SET name = 'theirs' WHERE id = 2")
    return [editor.redraw(), editor.add(3, "c"), editor.save(), stored()]


def same_row() -> list[Any]:
    editor = Editor(grouped=True)
    editor.rename(1, "x")
    with ThreadPoolExecutor() as threads:
        waiting = threads.submit(other.execute, "UPDATE wells SET name = name || ' and theirs' WHERE id = 1")
        first = editor.save()
        waiting.result()
    editor.errors.clear()
    editor.layer.startEditing()
    return [first, editor.save(), stored()]


def long_edit() -> list[Any]:
    """The editor keeps a changed row and a new key for a minute, while others want both."""
    editor = Editor(grouped=True)
    editor.rename(1, "x")
    editor.add(3, "c")
    with psycopg.connect(autocommit=True) as third, ThreadPoolExecutor() as threads:
        update = threads.submit(other.execute, "UPDATE wells SET name = name || ' and theirs' WHERE id = 1")
        insert = threads.submit(third.execute, "INSERT INTO wells VALUES (3, 'theirs', NULL)")
        time.sleep(60)
        results = [editor.redraw(), editor.add(4, "d"), editor.save()]
        update.result()
        return [*results, type(insert.exception()).__name__, stored()]


def failed_read() -> list[Any]:
    editor = Editor(grouped=True)
    editor.rename(1, "x")
    editor.layer.dataProvider().transaction().executeSql("SELECT 1 / (id - id) FROM wells")
    return [editor.save(), stored()]


def same_row_and_more_edits() -> list[Any]:
    editor = Editor(grouped=True)
    editor.rename(1, "x")
    other.execute("UPDATE wells SET name = 'theirs' WHERE id = 1")
    editor.redraw()
    return [editor.add(3, "c"), editor.save(), stored()]


def same_new_key() -> list[Any]:
    editor = Editor(grouped=True)
    editor.add(3, "c")
    other.execute("INSERT INTO wells VALUES (3, 'theirs', NULL)")
    return [editor.save(), stored()]


def no_key() -> list[Any]:
    editor = Editor(grouped=False, columns="id int", key="")
    changes = bool(editor.layer.dataProvider().capabilities() & QgsVectorDataProvider.ChangeAttributeValues)
    by_id = sorted(editor.layer.getFeature(feature.id())["name"] for feature in editor.layer.getFeatures())
    return [changes, by_id, editor.add(3, "c"), editor.save(), stored()]


def serial_beside_the_key() -> list[Any]:
    editor = Editor(grouped=True, columns="id int PRIMARY KEY, n serial")
    return [editor.add(7, "c"), editor.save(), stored("id, n")]


def overwrite() -> list[Any]:
    results = []
    for names in ("ab", "c"):
        layer = QgsVectorLayer("Point?crs=EPSG:4326&field=name:string(20)", "new", "memory")
        for name in names:
            layer.dataProvider().addFeature(QgsVectorLayerUtils.createFeature(layer, QgsGeometry.fromWkt("POINT(1 1)"), {0: name}))
        results.append(QgsVectorLayerExporter.exportLayer(layer, source("id"), "postgres", layer.crs(), False, {"overwrite": True})[1])
    return [results, stored()]


for scene in sys.argv[1:]:
    other.execute("DROP TABLE IF EXISTS wells")
    print(scene, *globals()[scene](), flush=True)
    QgsProject.instance().clear()
other.execute("DROP TABLE IF EXISTS wells")
