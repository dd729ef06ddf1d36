"""The analysts' queries. `reference.Snapshot` has a method of each name."""

from .world import PADDING, TABLES

WINDOW = (-1.5, 0.25, 4.0, 5.5)
NEARBY = 0.1234567
METRES = 12345.67
WIDE_HALO, NEIGHBOURS, STATION = 1.234567, 3, (2.7183, 1.4142)
FEW = 200  # So many of the stock's nests are the centres of a search.
COPIES = 30  # Enough to make a grouping or an equi-join too large for the gateway.
FAT_COPIES, FAT_SHAPES, SKIPPED = 100, 3000, 300_000  # With a padding of 960 bytes a row, more than a heap can hold.


def limiting(rows):
    return f"SET geoquilt.gather_rows = {rows or 'DEFAULT'}"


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
    "nests_by_metres": _pairs(
        "nests", "nests", f"ST_DWithin(a.geom::geography, b.geom::geography, {METRES}) AND b.shape < {FEW}"
    ),
    "nearest_fires": "SELECT n.shape, count(*), sum(floor(f.distance * 1000)::bigint) FROM nests n CROSS JOIN LATERAL"
    " (SELECT ST_Distance(n.geom, geom) AS distance FROM fires ORDER BY geom <-> n.geom LIMIT 1) f"
    f" WHERE n.shape < {FEW} GROUP BY n.shape",
    # Some parks are giants, so these two pull a halo of fragments, however few the parks are.
    "nests_near_parks": "SELECT n.shape, count(*), coalesce(sum(r.tag), 0) FROM nests n"
    f" LEFT JOIN parks r ON ST_DWithin(n.geom, r.geom, {WIDE_HALO}) WHERE n.shape < {FEW} GROUP BY n.shape",
    "nearest_parks": "SELECT n.shape, count(*), sum(floor(r.distance * 1000)::bigint) FROM nests n CROSS JOIN LATERAL"
    f" (SELECT ST_Distance(n.geom, geom) AS distance FROM parks ORDER BY geom <-> n.geom LIMIT {NEIGHBOURS}) r"
    f" WHERE n.shape < {FEW} GROUP BY n.shape",
    "nearest_nests": "SELECT count(*), coalesce(sum(floor(distance * 1e6)::bigint), 0) FROM"
    f" (SELECT geom <-> ST_Point{STATION} AS distance FROM nests ORDER BY 1 LIMIT {FEW}) n",
    "large_grouping": "SELECT k, count(*), sum(total * total) FROM (SELECT shape, k, sum(tag) AS total"
    f" FROM nests, generate_series(1, {COPIES}) k GROUP BY shape, k) g GROUP BY k",
    "large_equi_join": "SELECT b.k, count(*), sum(a.tag * b.tag) FROM nests a LEFT JOIN"
    f" (SELECT shape, tag, k FROM nests, generate_series(1, {COPIES // 3}) k) b ON a.shape = b.shape GROUP BY b.k",
    "through_view": "SELECT * FROM nests_by_park",
}

# These are asked after LOW_LIMITS, under which a few rows go the ways of very many, and plans go down a tree.
LOW_LIMITS, RANK, HOT_TAGS = "SET geoquilt.gather_rows = 200", 700, 20
_PRODUCTS = "SELECT count(*), coalesce(sum(product), 0) FROM (SELECT shape * tag AS product FROM nests ORDER BY 1 DESC"
FORCED = {
    "two_levels": "SELECT count(*), coalesce(sum(total * total), 0) FROM"
    " (SELECT sum(tag) AS total FROM nests GROUP BY shape) g",
    "sort_by_ranges": f"{_PRODUCTS} OFFSET {RANK}) s",
    "merge_tree": f"{_PRODUCTS} LIMIT {RANK}) s",
    "hot_key": "SELECT count(*), coalesce(sum(a.tag * b.tag), 0) FROM nests a"
    f" JOIN nests b ON CASE WHEN a.tag <= {HOT_TAGS} THEN 1 ELSE a.shape END = b.shape",
    "full_join": "SELECT count(*), count(a.tag), count(b.tag) FROM fields a FULL JOIN nests b ON a.shape = b.shape",
}
_FLIPPED = "ST_FlipCoordinates(a.geom), ST_FlipCoordinates(b.geom)"
_GROUPED_NESTS = "(SELECT geom, count(*) AS n, sum(tag) AS tag FROM nests GROUP BY shape, geom)"
# The spatial exchanges, each as another spelling of the query that it names.
RESPELLED = {
    "computed_side": ("nests_in_parks", _pairs("nests", "parks", "ST_Intersects(a.geom, ST_Reverse(b.geom))")),
    "both_computed": ("parks_in_parks", _pairs("parks", "parks", f"ST_Intersects({_FLIPPED})")),
    "computed_distance": ("nests_near_fires", _pairs("nests", "fires", f"ST_DWithin({_FLIPPED}, {NEARBY})")),
    "dealt_side": ("nests_in_parks", _pairs("nests", "(SELECT * FROM parks LIMIT 100000000)")),
    "reversed_anti_join": (
        "fields_without_nests",
        "SELECT count(*), coalesce(sum(a.tag), 0) FROM fields a"
        f" WHERE NOT EXISTS (SELECT 1 FROM nests b WHERE ST_Intersects({_FLIPPED}))",
    ),
    "scattered_probes": (
        "nests_in_zones",
        f"SELECT b.shape, sum(a.n), sum(a.tag * b.tag) FROM {_GROUPED_NESTS} a"
        f" JOIN zones b ON {_meets('a', 'b')} GROUP BY b.shape",
    ),
}
FORCED |= {name: sql for name, (_, sql) in RESPELLED.items()}
QUERIES |= FORCED
EXCHANGED = ("large_grouping", "large_equi_join")

_FAT_ROWS, _PADDING = f"nests, generate_series(1, {FAT_COPIES}) k", "repeat(md5(k::text), 30)"
SPILLING = {
    "spilled_grouping": "SELECT count(*), sum(total * total) FROM"
    f" (SELECT sum(tag) AS total FROM {_FAT_ROWS} GROUP BY shape, {_PADDING}) g",
    "spilled_sort": f"SELECT count(*), sum(tag) FROM (SELECT tag, {_PADDING} AS padding FROM {_FAT_ROWS}"
    f" WHERE shape < {FAT_SHAPES} ORDER BY tag, padding OFFSET {SKIPPED}) s",
}

_SPOILED = f"padding <> {PADDING} OR x <> ST_X(geom) OR y <> ST_Y(geom)"
EXPORTED_TAGS, PLACE_COPIES = 2, 60
LARGE = {
    "tracks": f"SELECT load, count(*), sum(shape * tag), count(*) FILTER (WHERE {_SPOILED}) FROM tracks GROUP BY load",
    "tracks_in_parks": _pairs("tracks", "parks", f"{_meets('a', 'b')} AND a.padding > '0'"),
    "spilled_tracks": f"SELECT load, count(*), sum(total), count(*) FILTER (WHERE twice <> repeat({PADDING}, 2)) FROM"
    " (SELECT load, shape, tag, repeat(padding, 2) AS twice, sum(shape * tag) AS total FROM tracks"
    " GROUP BY 1, 2, 3, 4) g GROUP BY load",
    # A sick worker soon misses a load of any other table, and is then not asked for it.
    "spilled_places": "SELECT count(*), sum(total) FROM (SELECT sum(shape * tag) AS total"
    f" FROM places, generate_series(1, {PLACE_COPIES}) tag GROUP BY repeat({PADDING}, 4)) g",
    # The client adds these rows up, as `tracks` does.
    "exported_tracks": f"SELECT load, shape, tag, padding FROM tracks WHERE tag <= {EXPORTED_TAGS}",
}
NAMED = QUERIES | SPILLING | LARGE | {"places": "SELECT count(*), sum(shape) FROM places"}

VIEW = f"CREATE OR REPLACE VIEW nests_by_park (shape, pairs, checksum) AS {QUERIES['nests_in_parks']}"
STORED_VIEW = f"CREATE MATERIALIZED VIEW stored AS {QUERIES['through_view']}"

# Each entry's rows, and as entry 0 the serial numbers and keys that are there twice.
LEDGER = (
    "SELECT entry, count(*) FROM ledger GROUP BY entry UNION ALL SELECT 0,"
    " (SELECT count(*) - count(DISTINCT id) FROM ledger) + (SELECT count(*) - count(DISTINCT key) FROM claims)"
)

TABLE_NAMES = (
    "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' AND table_type = 'BASE TABLE'"
)
