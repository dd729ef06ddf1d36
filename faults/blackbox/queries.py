"""The analysts' queries. `reference.Snapshot` has a method of each name."""

from .world import TABLES

WINDOW = (-1.5, 0.25, 4.0, 5.5)
NEARBY = 0.1234567


def _meets(one, other):
    return f"ST_Intersects({one}.geom, {other}.geom)"


def _pairs(left, right, condition=_meets("a", "b")):
    return f"SELECT b.shape, count(*), sum(a.tag * b.tag) FROM {left} a JOIN {right} b ON {condition} GROUP BY b.shape"


QUERIES = {
    "census": " UNION ALL ".join(
        f"SELECT {k}, load, count(*), sum(tag) FROM {table} GROUP BY load" for k, table in enumerate(TABLES)
    ),
    "window": "SELECT count(*), coalesce(sum(tag), 0) FROM nests"
    f" WHERE ST_Intersects(geom, ST_MakeEnvelope{WINDOW})",
    "nests_in_parks": _pairs("nests", "parks"),
    "nests_in_zones": _pairs("nests", "zones"),
    "nests_near_fires": _pairs("nests", "fires", f"ST_DWithin(a.geom, b.geom, {NEARBY})"),
    "fields_in_fires": _pairs("fields", "fires"),
    "fields_within_parks": _pairs("fields", "parks", "ST_Contains(b.geom, a.geom)"),
    "parks_in_parks": _pairs("parks", "parks"),
    "fire_and_park_rows": f"SELECT b.shape, r.shape FROM fires b JOIN parks r ON {_meets('b', 'r')}",
    "star": "SELECT r.shape, count(*), sum(s.tag * b.tag * r.tag) FROM nests s"
    f" JOIN fires b ON {_meets('s', 'b')} JOIN parks r ON {_meets('s', 'r')} GROUP BY r.shape",
    "chain": "SELECT r.shape, count(*), sum(s.tag * p.tag * b.tag * r.tag) FROM nests s"
    f" JOIN fields p ON {_meets('s', 'p')} JOIN fires b ON {_meets('p', 'b')}"
    f" JOIN parks r ON {_meets('b', 'r')} GROUP BY r.shape",
    "nests_in_burned_parks": "SELECT r.shape, count(*), sum(s.tag * r.tag) FROM nests s"
    f" JOIN parks r ON {_meets('r', 's')}"
    f" WHERE EXISTS (SELECT 1 FROM fires b WHERE {_meets('b', 'r')} AND b.shape < 40) GROUP BY r.shape",
    "fields_without_nests": "SELECT count(*), coalesce(sum(p.tag), 0) FROM fields p"
    f" WHERE NOT EXISTS (SELECT 1 FROM nests s WHERE {_meets('s', 'p')})",
    "fires_outside_zones": "SELECT b.shape, count(*), sum(b.tag) FROM fires b"
    f" LEFT JOIN zones z ON {_meets('b', 'z')} WHERE z.shape IS NULL GROUP BY b.shape",
}
