"""What each writer sends, and what its rows must be after each of its steps.

A writer sends one step until it is stored, and only then the next. So a snapshot is described by one number for each writer.
"""

import random
from typing import NamedTuple

KINDS = ["labelled", "producer", "keyed", "two_tables", "upsert", "merge", "correction"]
WRITERS = 5 * len(KINDS)
TWINS = 4  # So many of the first writers run twice at once, and race for each step.
TABLES = ["pings", "tags"]
SIDE = 4000  # Points lie on a lattice of hundredths of a degree, and the zones' edges between its lines.
COLUMNS = "writer integer, attempt integer, v bigint, geom geometry"
SETUP = [
    f"CREATE TABLE pings (id bigint, {COLUMNS})",
    f"CREATE TABLE tags (id bigint PRIMARY KEY, {COLUMNS})",
    "CREATE TABLE zones (id integer, geom geometry)",
    "CREATE TABLE counters (id integer PRIMARY KEY, v bigint, geom geometry)",
]
X = "CAST(round(ST_X(geom) * 100) AS bigint)"
DIGESTS = " UNION ALL ".join(
    f"SELECT writer, '{table}', count(*), sum(id), sum(v), sum({X}) FROM {table} WHERE writer >= 0 GROUP BY writer" for table in TABLES
)
JOIN = "SELECT z.id, count(*) FROM zones z JOIN {} p ON ST_Contains(z.geom, p.geom) WHERE p.writer < {} GROUP BY z.id"


class Change(NamedTuple):
    """A row as a step leaves it. A deleted row has no `v`."""

    table: str
    id: int
    v: int | None
    x: int
    y: int


def kind_of(writer: int) -> str:
    return KINDS[writer % len(KINDS)]


def place(draw: random.Random) -> tuple[int, int]:
    low, high = (1000, 1100) if draw.random() < 0.4 else (0, SIDE)
    return draw.randrange(low, high), draw.randrange(low, high)


def point(x: int, y: int) -> str:
    return f"POINT({x / 100} {y / 100})"


def background(seed: int) -> list[tuple[int, int]]:
    draw = random.Random(f"{seed} background")
    return [place(draw) for _ in range(100_000)]


def zones(seed: int) -> list[tuple[int, int, int]]:
    """Squares, by their least point and their side. A few cross most tiles."""
    draw = random.Random(f"{seed} zones")
    return [(*place(draw), draw.choice([10, 40, 40, 300, 300, 2500])) for _ in range(120)]


def square(x: int, y: int, side: int) -> str:
    corners = [(0, 0), (side, 0), (side, side), (0, side), (0, 0)]
    return "POLYGON((" + ",".join(f"{(x + dx - 0.5) / 100} {(y + dy - 0.5) / 100}" for dx, dy in corners) + "))"


def changes(seed: int, writer: int, step: int) -> list[Change]:
    draw, kind, base = random.Random(f"{seed} {writer} {step}"), kind_of(writer), (writer + 1) * 10**8
    if kind in ("upsert", "merge"):  # Each step adds one to two of six rows, and moves them.
        return [Change("tags", base + step % 3 * 2 + i, (step + 2) // 3, *place(draw)) for i in range(2)]
    if kind == "correction" and step % 3 == 2:
        return [Change("pings", base + (step - 1) * 100, -step, *place(draw))]
    if kind == "correction" and step % 3 == 0:
        return [Change("pings", base + (step - 2) * 100 + draw.randrange(2), None, 0, 0)]
    tables = {"keyed": ["tags"], "two_tables": TABLES}.get(kind, ["pings"])
    return [Change(table, base + step * 100 + i, step, *place(draw)) for table in tables for i in range(draw.choice([2, 3, 8, 40]))]


def statements(seed: int, writer: int, step: int, attempt: int) -> list[tuple[str, str | None]]:
    """The messages of one attempt, each with its data for COPY."""
    kind, rows = kind_of(writer), changes(seed, writer, step)
    label = f"w{writer}-{step}" if kind in ("labelled", "two_tables", "merge") else f"producer:w{writer}:{step}"
    sent: list[tuple[str, str | None]] = [] if kind == "keyed" else [(f"SET geoquilt.load_label = '{label}'", None)]
    first = rows[0]

    def values(table: str, v: int | None = None, shape: str = "'{}'") -> str:
        own = [row for row in rows if row.table == table]
        return "VALUES " + ", ".join(f"({r.id}, {writer}, {attempt}, {v or r.v}, {shape.format(point(r.x, r.y))})" for r in own)

    if kind == "upsert":
        update = "v = tags.v + 1, attempt = excluded.attempt, geom = excluded.geom"
        texts = [f"INSERT INTO tags {values('tags', 1)} ON CONFLICT (id) DO UPDATE SET {update}"]
    elif kind == "merge":
        source = values("tags", 1, "ST_GeomFromText('{}')")
        texts = [
            f"MERGE INTO tags t USING ({source}) s (id, writer, attempt, v, geom) ON t.id = s.id"
            " WHEN MATCHED THEN UPDATE SET v = t.v + 1, attempt = s.attempt, geom = s.geom"
            " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.writer, s.attempt, s.v, s.geom)"
        ]
    elif first.v is None:
        texts = [f"DELETE FROM pings WHERE id = {first.id}"]
    elif first.v < 0:
        texts = [f"UPDATE pings SET v = {first.v}, attempt = {attempt}, geom = '{point(first.x, first.y)}' WHERE id = {first.id}"]
    elif kind == "two_tables":
        texts = ["BEGIN", *(f"INSERT INTO {table} {values(table)}" for table in TABLES), "COMMIT"]
    elif step % 2:
        texts = [f"INSERT INTO {first.table} {values(first.table)}"]
    else:
        data = "".join(f"{r.id},{writer},{attempt},{r.v},{point(r.x, r.y)}\n" for r in rows)
        return sent + [(f"COPY {first.table} (id, writer, attempt, v, geom) FROM STDIN CSV", data)]
    return sent + [(text, None) for text in texts]


def lookup(rows: list[Change]) -> str:
    ids = {table: ", ".join(str(row.id) for row in rows if row.table == table) for table in TABLES}
    return " UNION ALL ".join(f"SELECT '{table}', id, v, {X} FROM {table} WHERE id IN ({ids[table]})" for table in TABLES if ids[table])
