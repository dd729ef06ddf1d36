"""The single-machine answers, from GEOS and arithmetic.

A table is two vectors over its stock of shapes: how many rows have each shape, and the sum of their
tags. A join's count and checksum are then sums of products over the pairs of shapes that meet.
"""

import functools
import warnings

import numpy
import pyproj
from shapely import wkt
from shapely.geometry import box
from shapely.prepared import prep

from .fieldwork import Answer
from .queries import (
    COPIES,
    EXPORTED_TAGS,
    FAT_COPIES,
    FAT_SHAPES,
    FEW,
    HOT_TAGS,
    METRES,
    NEARBY,
    NEIGHBOURS,
    PLACE_COPIES,
    RANK,
    RESPELLED,
    SKIPPED,
    STATION,
    WIDE_HALO,
    WINDOW,
)
from .world import MOST_TAG, MOVING_TAG, TABLES, TRACK_TAGS

warnings.filterwarnings("ignore", module="shapely")


class Reference:
    def __init__(self, world, atlas):
        self.world = world
        self.atlas = atlas  # the last thing done with the late rows -> name -> answer
        self.shapes = {table: [wkt.loads(text) for text in texts] for table, texts in world.stock.items()}
        self.shapes["window"] = [box(*WINDOW)]
        self.boxes = {
            table: numpy.array([[numpy.nan] * 4 if shape.is_empty else shape.bounds for shape in shapes])
            for table, shapes in self.shapes.items()
        }

    @functools.cache
    def pairs(self, left, right, predicate):
        """The places in their stocks of all shapes a and b for which `b predicate a` holds."""
        if predicate == "metres":
            return self._pairs_by_metres()
        boxes, found = self.boxes[left], []
        for b, shape in enumerate(self.shapes[right]):
            holds = (lambda a: shape.distance(a) <= NEARBY) if predicate == "near" else getattr(prep(shape), predicate)
            low, high = self.boxes[right][b, :2] - 2 * NEARBY, self.boxes[right][b, 2:] + 2 * NEARBY
            close = numpy.flatnonzero(((boxes[:, :2] <= high) & (boxes[:, 2:] >= low)).all(axis=1))
            found += [(a, b) for a in close if holds(self.shapes[left][a])]
        return numpy.array(found, dtype=int).reshape(-1, 2).T

    def _pairs_by_metres(self):
        places = self.boxes["nests"][:, :2]
        a, b = numpy.nonzero(numpy.abs(places[:, None] - places[None, :FEW]).max(axis=2) < METRES / 100_000)
        near = pyproj.Geod(ellps="WGS84").inv(*places[a].T, *places[b].T)[2] <= METRES
        return numpy.array([a[near], b[near]])

    @functools.cache
    def distances_to(self, table):
        shapes = self.shapes[table]
        return numpy.array([[nest.distance(shape) for shape in shapes] for nest in self.shapes["nests"][:FEW]])

    def snapshots(self, loads):
        """Yields the empty snapshot, then the one after each load."""
        snapshot = Snapshot(self, {table: {} for table in (*TABLES, "tracks")}, "remove")
        yield snapshot
        for load in loads:
            tables = dict(snapshot.tables)
            for table, old in load.deletes.items():
                tables[table] = {number: rows for number, rows in tables[table].items() if number != old}
            if load.update and load.update[1] in tables[load.update[0]]:
                table, old, shape = load.update
                tables[table] = {**tables[table], old: _moved(tables[table][old], shape)}
            if load.alters:
                tables[load.alters] = {number: _altered(rows) for number, rows in tables[load.alters].items()}
            if load.batch:
                tables["tracks"] = {**tables["tracks"], load.number: None}  # All batches have the same rows.
            for table in load.adds:
                kept = {} if load.replaces else tables[table]
                tables[table] = {**kept, load.number: numpy.array(self.world.rows(load, table))}
            snapshot = Snapshot(self, tables, load.late or snapshot.late)
            yield snapshot


class Snapshot:
    """Each public method but `answer` and `with_rows` gives the rows of the query of its name."""

    def __init__(self, reference, tables, late):
        self.reference = reference
        self.tables = tables  # table -> load number -> rows of (shape, tag)
        self.late = late

    def answer(self, name):
        if name.startswith("atlas"):
            return self.reference.atlas[self.late][name]
        if name.startswith("question"):
            return Answer(self.reference.atlas[self.late][name])
        name = RESPELLED[name][0] if name in RESPELLED else name
        return sorted([int(value) for value in row] for row in getattr(self, name)())

    def with_rows(self, table, rows):
        return Snapshot(self.reference, {**self.tables, table: rows}, self.late)

    def census(self):
        return [
            (k, number, len(rows), rows[:, 1].sum())
            for k, table in enumerate(TABLES)
            for number, rows in self.tables[table].items()
        ]

    def window(self):
        return self._hand(self._totals("nests"), "nests", "window").T

    def nests_in_parks(self):
        return _groups(self._join("nests", "parks"))

    def nests_in_zones(self):
        return _groups(self._join("nests", "zones"))

    def nests_near_fires(self):
        return _groups(self._join("nests", "fires", "near"))

    def fields_in_fires(self):
        return _groups(self._join("fields", "fires"))

    def fields_within_parks(self):
        return _groups(self._join("fields", "parks", "contains"))

    def parks_in_parks(self):
        return _groups(self._join("parks", "parks"))

    def fire_and_park_rows(self):
        fire, park = pairs = self.reference.pairs("fires", "parks", "intersects")
        copies = self._totals("fires")[0, fire] * self._totals("parks")[0, park]
        return numpy.repeat(pairs.T, copies.astype(int), axis=0).tolist()

    def star(self):
        burned = self._totals("nests") * self._take("nests", "fires", self._totals("fires"))
        return _groups(self._hand(burned, "nests", "parks") * self._totals("parks"))

    def chain(self):
        fires = self._hand(self._join("nests", "fields"), "fields", "fires") * self._totals("fires")
        return _groups(self._hand(fires, "fires", "parks") * self._totals("parks"))

    def nests_in_burned_parks(self):
        fires = self._totals("fires")
        fires[:, 40:] = 0
        return _groups(self._join("nests", "parks") * (self._hand(fires, "fires", "parks")[0] > 0))

    def fields_without_nests(self):
        seen = self._hand(self._totals("nests"), "nests", "fields")[0]
        return [(self._totals("fields") * (seen == 0)).sum(axis=1)]

    def fires_outside_zones(self):
        return _groups(self._totals("fires") * (self._take("fires", "zones", self._totals("zones"))[0] == 0))

    def nests_by_metres(self):
        return _groups(self._join("nests", "nests", "metres"))

    def nearest_fires(self):
        burning = self._totals("fires")[0] > 0
        if not burning.any():  # Only before the first load, which a wrong answer is compared with too.
            return []
        nearest = self.reference.distances_to("fires")[:, burning].min(axis=1)
        counts = self._totals("nests")[0, :FEW]
        return _groups(numpy.array([counts, counts * numpy.floor(nearest * 1000)]))

    def nests_near_parks(self):
        parks, tags = self._totals("parks") @ (self.reference.distances_to("parks") <= WIDE_HALO).T
        return _groups(self._totals("nests")[0, :FEW] * numpy.array([numpy.maximum(parks, 1), tags]))

    def nearest_parks(self):
        nearest = numpy.sort(self.reference.distances_to("parks")[:, self._columns("parks")[0]])[:, :NEIGHBOURS]
        counts = self._totals("nests")[0, :FEW]
        return _groups(numpy.array([counts * nearest.shape[1], counts * numpy.floor(nearest * 1000).sum(axis=1)]))

    def nearest_nests(self):
        places = self.reference.boxes["nests"][self._columns("nests")[0], :2]
        nearest = numpy.sort(numpy.hypot(*(places - STATION).T))[:FEW]
        return [(len(nearest), numpy.floor(nearest * 1e6).sum())]

    def large_grouping(self):
        counts, tags = self._totals("nests")
        return [(k + 1, numpy.count_nonzero(counts), tags @ tags) for k in range(COPIES)]

    def large_equi_join(self):
        counts, tags = self._totals("nests")
        return [(k + 1, counts @ counts, tags @ tags) for k in range(COPIES // 3)]

    def two_levels(self):
        counts, tags = self._totals("nests")
        return [(numpy.count_nonzero(counts), tags @ tags)]

    def sort_by_ranges(self):
        rest = self._falling_products()[RANK:]
        return [(len(rest), rest.sum())]

    def merge_tree(self):
        first = self._falling_products()[:RANK]
        return [(len(first), first.sum())]

    def _falling_products(self):
        shapes, tags = self._columns("nests")
        return numpy.sort(shapes * tags)[::-1]

    def hot_key(self):
        shapes, tags = self._columns("nests")
        counts, totals = self._totals("nests")[:, numpy.where(tags <= HOT_TAGS, 1, shapes)]
        return [(counts.sum(), tags @ totals)]

    def full_join(self):
        nests = self._totals("nests")[0]
        fields = numpy.zeros_like(nests)
        fields[: len(self.reference.shapes["fields"])] = self._totals("fields")[0]
        pairs, left, right = fields @ nests, fields[nests == 0].sum(), nests[fields == 0].sum()
        return [(pairs + left + right, pairs + left, pairs + right)]

    def through_view(self):
        return self.nests_in_parks()

    def spilled_grouping(self):
        counts, tags = self._totals("nests")
        return [(FAT_COPIES * numpy.count_nonzero(counts), FAT_COPIES * tags @ tags)]

    def spilled_sort(self):
        shapes, tags = self._columns("nests")
        rest = numpy.repeat(numpy.sort(tags[shapes < FAT_SHAPES]), FAT_COPIES)[SKIPPED:]
        return [(len(rest), rest.sum())]

    def places(self):
        count = len(self.reference.shapes["nests"])
        return [(count, sum(range(count)))]

    def tracks(self, tags=TRACK_TAGS):
        ((count, total),) = self.places()
        return [(load, count * tags, total * sum(range(tags + 1)), 0) for load in self.tables["tracks"]]

    def spilled_places(self):
        ((count, total),) = self.places()
        return [(count * PLACE_COPIES, total * sum(range(PLACE_COPIES + 1)))]

    def spilled_tracks(self):
        return self.tracks()

    def exported_tracks(self):
        return self.tracks(EXPORTED_TAGS)

    def tracks_in_parks(self):
        each = len(self.tables["tracks"]) * numpy.array([TRACK_TAGS, sum(range(TRACK_TAGS + 1))])
        totals = numpy.outer(each, numpy.ones(len(self.reference.shapes["nests"])))
        return _groups(self._hand(totals, "nests", "parks") * self._totals("parks"))

    def _columns(self, table):
        return numpy.concatenate([numpy.empty((0, 2), int), *self.tables[table].values()]).T

    def _totals(self, table):
        shapes, tags = self._columns(table)
        return self._sums(table, shapes, [numpy.ones(len(tags)), tags])

    def _join(self, left, right, predicate="intersects"):
        return self._hand(self._totals(left), left, right, predicate) * self._totals(right)

    def _hand(self, totals, left, right, predicate="intersects"):
        """For each right shape, the sum of the totals of the left shapes that it meets."""
        a, b = self.reference.pairs(left, right, predicate)
        return self._sums(right, b, totals[:, a])

    def _take(self, left, right, totals):
        """For each left shape, the sum of the totals of the right shapes that it meets."""
        a, b = self.reference.pairs(left, right, "intersects")
        return self._sums(left, a, totals[:, b])

    def _sums(self, table, shapes, vectors):
        # The floats hold whole numbers far below 2^53, and so are exact.
        size = len(self.reference.shapes[table])
        return numpy.array([numpy.bincount(shapes, vector, size) for vector in vectors], dtype=float)


def _moved(rows, to):
    return numpy.array([(to, tag + 1) if tag <= MOVING_TAG else (shape, tag) for shape, tag in rows])


def _altered(rows):
    return numpy.array([(shape, tag % MOST_TAG + 1) for shape, tag in rows])


def _groups(totals):
    return [(shape, *totals[:, shape]) for shape in numpy.flatnonzero(totals[0])]
