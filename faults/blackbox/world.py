"""The seeded shapes, and the loads that are drawn from them.

Each table has a fixed stock of shapes. A row is (load, shape, tag, geom): the load that added it,
the shape's place in the stock, and a small random number for checksums. So shapes and whole rows
repeat, and the reference need relate each two shapes only once.
"""

import hashlib
import math
import random
from typing import NamedTuple

TABLES = ("nests", "fields", "fires", "parks", "zones")
COLUMNS = "(load integer, shape integer, tag bigint, geom geometry)"
FIRST_LOAD = {"nests": 20000, "fields": 1500, "fires": 100, "parks": 20, "zones": 6}
MOVING_TAG = 4
MOST_TAG = 30
ALTERED = "fires"

# `places` has each nest of the stock once, and never changes. A batch of `tracks` has each with every tag.
PLACES = "places (shape integer, geom geometry)"
TRACKS = "tracks (load integer, shape integer, tag bigint, geom geometry, x float8, y float8, padding text)"
TRACK_TAGS = 10
PADDING = "repeat(md5((shape * 100 + tag)::text), 8)"

# The first nest of the stock. Every load of nests has it, and so touches its tile.
LANDMARK = "POINT(3.3001 1.7003)"


class Load(NamedTuple):
    number: int
    adds: dict  # table -> how many rows
    deletes: dict = {}  # table -> the number of the load whose rows go
    replaces: str = ""  # "truncate", "delete", "drop" or "rename": how the tables of `adds` lose their old rows
    spoiled: str = ""  # "rollback", "bad row", "hang up" or "give up": why it must never be seen
    writers: int = 0  # how many fill a staging table, from which the load only appends
    late: str = ""  # "add" or "remove": what it does with Atlas's late rows
    update: tuple = ()  # (table, load, shape): that load's rows with tags up to MOVING_TAG get this shape, and tag + 1
    alters: str = ""  # the table that ALTER TABLE copies, so that each tag becomes tag % MOST_TAG + 1
    files: int = 0  # how many each `./geoquilt load` reads; it only appends
    machines: int = 0  # how many such commands run side by side, each with two writers; or 0 for one plain command
    batch: bool = False  # whether it adds a batch of tracks

    @property
    def label(self):
        return f"load-{self.number}"

    def share_label(self, writer):
        return f"share-{self.number}-{writer}"

    @property
    def staging(self):
        return f"incoming_{self.number}"


class World:
    def __init__(self, seed, is_upgraded=True):
        self.seed = seed
        self.is_upgraded = is_upgraded  # Release 0.1 refuses the settings that force the ways of large data.
        self.stock = _Stock(random.Random(f"{seed} stock")).tables()
        self.late = {}  # table of Atlas -> CSV

    def rows(self, load, table):
        """The (shape, tag) of each row that the load adds to the table."""
        draw = random.Random(f"{self.seed} {load.number} {table}")
        shapes = draw.choices(range(len(self.stock[table])), k=load.adds[table])
        if table == "nests":
            shapes[0] = 0
        return [(shape, draw.randint(1, MOST_TAG)) for shape in shapes]

    def statements(self, load):
        """What a client sends, as (SQL, data for COPY)."""
        if load.writers:
            return [_labelling(load.label), (f"CALL system.append('{load.staging}', '{min(load.adds)}')", None)]
        steps = [(f"DELETE FROM {table} WHERE load = {old}", None) for table, old in load.deletes.items()]
        steps += [_late_step(load.late, table, csv) for table, csv in self.late.items() if load.late]
        if load.update:
            steps.append(self._updating(*load.update))
        if load.alters:
            steps.append((f"ALTER TABLE {load.alters} ALTER tag TYPE bigint USING tag % {MOST_TAG} + 1", None))
        if load.batch:
            columns = f"{load.number}, shape, tag, geom, ST_X(geom), ST_Y(geom), {PADDING}"
            rows = f"SELECT {columns} FROM places, generate_series(1, {TRACK_TAGS}) tag"
            steps.append((f"INSERT INTO tracks {rows}", None))
        for table in load.adds:
            steps += self._filling(load, table)
        if load.spoiled == "bad row":
            steps[-1] = (steps[-1][0], steps[-1][1] + '0,0,0,"POLYGON((0 0,2 2,2 NaN,0 2,0 0))"\n')
        if len(steps) > 1 or load.spoiled == "rollback":
            end = "ROLLBACK" if load.spoiled == "rollback" else "COMMIT"
            steps = [("BEGIN", None), *steps, (end, None)]
        if load.number % 2 and self.is_upgraded:  # The workers write its rows, however few.
            steps.insert(0, ("SET geoquilt.small_write_rows = 0", None))
        return [_labelling(load.label), *steps]

    def places(self, every):
        return "".join(f"{shape},{text}\n" for shape, text in list(enumerate(self.stock["nests"]))[::every])

    def share(self, load, writer):
        rows = self._values(load, min(load.adds))[writer :: load.writers]
        return [_labelling(load.share_label(writer)), _copying(load.staging, rows)]

    def files(self, load, machine):
        rows = self._values(load, min(load.adds))[machine - 1 :: load.machines or 1]
        return ["load,shape,tag,geom\n" + _csv(rows[k :: load.files]) for k in range(load.files)]

    def reservation(self, sample):
        steps = [_copying(table, self._values(sample, table)) for table in sample.adds]
        return [("BEGIN", None), *steps, ("CALL system.expect(5)", None), ("CALL system.reserve()", None)]

    def _filling(self, load, table):
        rows = self._values(load, table)
        if load.replaces == "rename":
            swap = f"DROP TABLE {table}; ALTER TABLE successor RENAME TO {table}"
            return [(f"CREATE TABLE successor (LIKE {table})", None), _copying("successor", rows), (swap, None)]
        emptying = [(sql, None) for sql in _emptying(load.replaces, table)]
        if load.number % 4 == 1 and len(rows) < 30 and not load.spoiled:
            values = ", ".join("(%d, %d, %d, ST_GeomFromText('%s'))" % row for row in rows)
            return [*emptying, (f"INSERT INTO {table} VALUES {values}", None)]
        return [*emptying, _copying(table, rows)]

    def _updating(self, table, old, shape):
        values = {"tag": "tag + 1", "shape": shape, "geom": f"ST_GeomFromText('{self.stock[table][shape]}')"}
        moving, rows = f"tag <= {MOVING_TAG}", f"load = {old}"
        if table == ALTERED:  # An update that finds no row conflicts with nothing, so its commit gives no order.
            values = {name: f"CASE WHEN {moving} THEN {value} ELSE {name} END" for name, value in values.items()}
        else:
            rows += f" AND {moving}"
        changes = ", ".join(f"{name} = {value}" for name, value in values.items())
        return f"UPDATE {table} SET {changes} WHERE {rows}", None

    def _values(self, load, table):
        return [(load.number, shape, tag, self.stock[table][shape]) for shape, tag in self.rows(load, table)]


def padding(shape, tag):
    return hashlib.md5(b"%d" % (shape * 100 + tag)).hexdigest() * 8


def _labelling(label):
    return f"SET geoquilt.load_label = '{label}'", None


def _copying(table, rows):
    return f"COPY {table} FROM STDIN CSV", _csv(rows)


def _csv(rows):
    return "".join('%d,%d,%d,"%s"\n' % row for row in rows)


def _late_step(way, table, csv):
    if way == "add":
        return f"COPY {table} FROM STDIN CSV HEADER", csv
    first_id = csv.splitlines()[1].split(",")[0]
    return f"DELETE FROM {table} WHERE id >= {first_id}", None


def _emptying(way, table):
    return {
        "": [],
        "truncate": [f"TRUNCATE {table}"],
        "delete": [f"DELETE FROM {table}"],
        "drop": [f"DROP TABLE {table}", f"CREATE TABLE {table} {COLUMNS}"],
    }[way]


class _Stock:
    """Skewed shapes around (0, 0), where the largest tiles meet."""

    def __init__(self, draw):
        self.draw = draw
        self.cities = [self.anywhere() for _ in range(4)]
        self.corners = []

    def tables(self):
        draw = self.draw
        fields = [self.polygon(self.skewed(), draw.uniform(0.01, 0.25), draw.randint(4, 9)) for _ in range(1500)]
        fires = [self.polygon(self.anywhere(), draw.uniform(0.2, 1.2), draw.randint(12, 60)) for _ in range(150)]
        parks = [self.polygon(self.anywhere(), draw.uniform(0.3, 1.5), draw.randint(20, 200)) for _ in range(24)]
        parks += [self.polygon(self.anywhere(), draw.uniform(2, 5), 1500, hole=k % 2) for k in range(8)]
        parks += [self.river() for _ in range(4)]
        zones = [self.polygon(self.anywhere(), draw.uniform(1, 3), draw.choice([8, 40, 1100])) for _ in range(20)]
        points = [self.skewed() for _ in range(9000)]
        points += [self.cities[0]] * 500  # one hot coordinate
        points += draw.sample(self.corners, 300)  # exactly on boundaries
        points += [(draw.randint(-32, 32) / 4, draw.randint(-32, 32) / 4) for _ in range(200)]  # on tile edges
        nests = [LANDMARK] + [f"POINT({_path([point])})" for point in points]
        empty = ["POLYGON EMPTY"] * 5
        return dict(zip(TABLES, (nests, fields + empty, fires, parks, zones)))

    def anywhere(self):
        return self.draw.uniform(-8, 8), self.draw.uniform(-8, 8)

    def skewed(self):
        if self.draw.random() > 0.4:
            return self.anywhere()
        x, y = self.draw.choice(self.cities)
        return self.draw.gauss(x, 0.4), self.draw.gauss(y, 0.4)

    def polygon(self, centre, radius, vertices, hole=False):
        rings = [self.ring(centre, radius, vertices)] + ([self.ring(centre, radius / 4, 50)] if hole else [])
        return "POLYGON(" + ",".join(f"({_path(ring + ring[:1])})" for ring in rings) + ")"

    def ring(self, centre, radius, vertices):
        phase, ring = self.draw.uniform(0, math.tau), []
        for k in range(vertices):
            angle = math.tau * k / vertices
            reach = radius * (0.7 + 0.2 * math.sin(3 * angle + phase) + self.draw.uniform(0, 0.1))
            ring.append((centre[0] + reach * math.cos(angle), centre[1] + reach * math.sin(angle)))
        self.corners.append(ring[0])
        return ring

    def river(self):
        y, slope = self.draw.uniform(-4, 4), self.draw.uniform(-0.5, 0.5)
        xs = [k / 100 - 8 for k in range(1600)]
        return f"LINESTRING({_path([(x, y + slope * x + math.sin(2 * x)) for x in xs])})"


def _path(points):
    return ",".join(f"{x:.6f} {y:.6f}" for x, y in points)
