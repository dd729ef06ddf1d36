"""Classes a pair of answers. The tolerances are those of docs/sql.md."""

import math
import re

from script import outline

EQUAL = "equal"
BOTH_REJECT = "rejected by both"
REFUSED = "refused"
UNDETERMINED = "undetermined"
INTERNAL = "internal error"
DIFFERENT = "silently different"
LENIENT = "answered, where PostGIS raises an error"
HEADING = "same rows, other column names or types"

FLOATS = {700, 701, 1021, 1022}
FIRST_EXTENSION_OID = 16384
NUMBER = re.compile(r"(-?\d+\.?\d*(?:[eE][-+]?\d+)?)")
WKT = re.compile(r"(SRID=\d+;)?(MULTI|GEOMETRYCOLLECTION|POINT|LINESTRING|POLYGON)[A-Z ]*\([-+\w ,.()]*$")
HEX_WKB = re.compile(r"0[01]([0-9A-F]{2}){8,}$")
COORDINATES = re.compile(r'(POINT|LINESTRING|POLYGON|BOX)[A-Z3 ]*\(|"coordinates"')
OVERLAY = re.compile(r"st_(intersection|(sym)?difference|(unary)?union|makevalid|split|node|buildarea|buffer)\b", re.I)
ABSOLUTE = [(r"st_transform", 1e-3), (r"geography|st_geog|spher", 1e-2), (r"\bst_", 1e-9)]

# Statements whose answer SQL leaves open, or that describe the server and not the data.
OPEN = re.compile(
    r"^(explain|show|fetch|move)\b|\b(pg_(?!typeof)\w+|information_schema|postgis_\w+|version|current_\w+|session_user"
    r"|regclass::oid|random|gen_random_uuid|now|localtime\w*|\w+_timestamp(?<!to_timestamp)(?<!make_timestamp))\b",
    re.I,
)


def is_internal(answer):
    return answer.state and (answer.state[:2] in ("XX", "08") or re.search(r"\bjava\.|Exception\b", answer.message))


def judge(sql, ours, theirs, referee):
    if is_internal(ours):
        return INTERNAL
    if ours.state:
        return BOTH_REJECT if theirs.state else REFUSED
    if theirs.state:
        return UNDETERMINED if theirs.state == "57014" else LENIENT
    clauses = outline(sql)
    comparison, keys = Comparison(sql, theirs, referee), sort_keys(clauses, theirs.columns)
    if not comparison.holds(ours, keys):
        ties_cut = re.search(r"\b(limit|offset|fetch)\b", clauses) and comparison.in_order(ours, keys)
        return UNDETERMINED if ties_cut or OPEN.search(sql) else DIFFERENT
    for (name, oid), (our_name, our_oid) in zip(theirs.columns, ours.columns):
        if name != our_name or (oid != our_oid and oid < FIRST_EXTENSION_OID):
            return UNDETERMINED if OPEN.search(sql) else HEADING
    return EQUAL


def sort_keys(clauses, columns):
    """The columns whose order is fixed: those that ORDER BY names, or all if it sorts by anything else."""
    order = re.search(r"\border by (.*?)( (limit|offset|fetch|for)\b.*)?$", clauses)
    names, keys = [name for name, _ in columns], []
    for key in order[1].split(",") if order else []:
        key = re.sub(r"^\w+\.| (asc|desc|nulls|using)\b.*", "", key.strip())
        if key.isdigit():
            keys.append(int(key) - 1)
        elif names.count(key) == 1:
            keys.append(names.index(key))
        else:
            return range(len(columns))
    return keys


class Comparison:
    def __init__(self, sql, theirs, referee):
        self.theirs = theirs
        self.referee = referee
        self.overlay = OVERLAY.search(sql)
        self.absolute = next((most for words, most in ABSOLUTE if re.search(words, sql, re.I)), 0)
        self.floats = {c for c, (_, oid) in enumerate(theirs.columns) if oid in FLOATS}

    def in_order(self, ours, keys):
        """Whether there are as many rows, with the same sort keys."""
        rows = self.theirs.rows
        if len(ours.rows) != len(rows) or len(ours.columns) != len(self.theirs.columns):
            return False
        return all(self.same(a, b, keys) for a, b in zip(ours.rows, rows))

    def holds(self, ours, keys):
        if re.match(r"INSERT|UPDATE|DELETE|COPY", ours.message) and ours.message != self.theirs.message:
            return False
        if not self.in_order(ours, keys):
            return False
        unmatched = sorted(self.theirs.rows, key=repr, reverse=True)
        for row in sorted(ours.rows, key=repr):
            candidates = range(len(unmatched) - 1, max(-1, len(unmatched) - 100), -1)
            match = next((i for i in candidates if self.same(row, unmatched[i], range(len(row)))), None)
            if match is None:
                return False
            del unmatched[match]
        return True

    def same(self, a, b, columns):
        return all(a[c] == b[c] or self.close(a[c], b[c], c in self.floats) for c in columns)

    def close(self, a, b, is_float):
        if a is None or b is None:
            return False
        if all(WKT.match(cell) or HEX_WKB.match(cell) for cell in (a, b)):
            if self.numbers_agree(self.spell(a, "%s"), self.spell(b, "%s")):
                return True
            return self.overlay and self.numbers_agree(*(self.spell(c, "ST_Normalize(%s)") for c in (a, b)))
        return (is_float or COORDINATES.search(b)) and self.numbers_agree(a, b)

    def spell(self, shape, form):
        literal = f"'{shape}'::geometry"
        answer = self.referee.ask(f"select ST_AsEWKT({form % literal}, 17)")
        return shape if answer.state else answer.rows[0][0]

    def numbers_agree(self, a, b):
        a, b = NUMBER.split(a), NUMBER.split(b)
        return a[::2] == b[::2] and all(
            math.isclose(float(x), float(y), rel_tol=1e-9, abs_tol=self.absolute) for x, y in zip(a[1::2], b[1::2])
        )
