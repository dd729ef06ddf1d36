"""The DE-9IM matrix by brute force in rational arithmetic: a referee for small valid shapes.

All edges are cut wherever they meet. Each node, the middle of each piece, and the face on either side
of it is then located in both shapes. A collection is the union of its parts.
"""

from collections import Counter
from fractions import Fraction
from itertools import chain, combinations, pairwise, product

INTERIOR, BOUNDARY, EXTERIOR = range(3)
HAIR = Fraction(1, 2**400)  # far less than any gap between lines through doubles of ordinary size
PATTERNS = {
    "Intersects": "T******** *T******* ***T***** ****T****",
    "Disjoint": "FF*FF****",
    "Contains": "T*****FF*",
    "ContainsProperly": "T**FF*FF*",
    "Within": "T*F**F***",
    "Covers": "T*****FF* *T****FF* ***T**FF* ****T*FF*",
    "CoveredBy": "T*F**F*** *TF**F*** **FT*F*** **F*TF***",
    "Touches": "FT******* F**T***** F***T****",
    "Equals": "T*F**FFF* FFFFFFFF2",
}


def turn(a, b, p):
    return (b[0] - a[0]) * (p[1] - a[1]) - (b[1] - a[1]) * (p[0] - a[0])


def is_on(p, edge):
    return min(edge) <= p <= max(edge) and turn(*edge, p) == 0


class Shape:
    def __init__(self, parts):
        """Of points, lines and polygons in GeoJSON."""
        self.points, self.lines, self.areas, self.ends = set(), [], [], Counter()
        path = lambda vertices: [(Fraction(float(x)), Fraction(float(y))) for x, y, *_ in vertices]
        edges = lambda vertices: [(a, b) for a, b in pairwise(path(vertices)) if a != b]
        for kind, part in ((part["type"], part["coordinates"]) for part in parts if part["coordinates"]):
            if kind == "Point":
                self.points.update(path([part]))
            elif kind == "Polygon":
                self.areas.append([edge for ring in part for edge in edges(ring)])
            else:
                self.points.update(path(part[:1]))  # all there is of a line without length
                self.lines += edges(part)
                self.ends.update(path([part[0], part[-1]]))
        self.rings = [edge for area in self.areas for edge in area]

    def covers_face(self, p):
        crosses = lambda a, b: (a[1] > p[1]) != (b[1] > p[1]) and (turn(a, b, p) > 0) == (b[1] > a[1])
        return any(sum(crosses(*edge) for edge in area) % 2 for area in self.areas)

    def locate(self, p, faces):
        """The faces are a point in each face that touches p."""
        covered = [self.covers_face(face) for face in faces]
        if any(covered):
            return INTERIOR if all(covered) else BOUNDARY
        if self.ends[p] % 2:
            return BOUNDARY
        return INTERIOR if p in self.points or any(is_on(p, edge) for edge in self.lines) else EXTERIOR


def matrix(one, other):
    edges = {tuple(sorted(edge)) for shape in (one, other) for edge in shape.lines + shape.rings}
    nodes = one.points | other.points | {end for edge in edges for end in edge}
    for (a, b), (c, d) in combinations(edges, 2):
        if turn(a, b, c) * turn(a, b, d) < 0 and turn(c, d, a) * turn(c, d, b) < 0:
            share = turn(c, d, a) / (turn(c, d, a) - turn(c, d, b))
            nodes.add((a[0] + share * (b[0] - a[0]), a[1] + share * (b[1] - a[1])))
    cells = [-1] * 8 + [2]

    def note(dimension, p, faces):
        cell = 3 * one.locate(p, faces) + other.locate(p, faces)
        cells[cell] = max(cells[cell], dimension)

    around = {node: [] for node in nodes}
    for a, b in {piece for edge in edges for piece in pairwise(sorted(p for p in nodes if is_on(p, edge)))}:
        middle = ((a[0] + b[0]) / 2, (a[1] + b[1]) / 2)
        sides = [(middle[0] + hair * (b[1] - a[1]), middle[1] - hair * (b[0] - a[0])) for hair in (HAIR, -HAIR)]
        note(1, middle, sides)
        for side in sides:
            note(2, side, [side])
        around[a] += sides
        around[b] += sides
    for node, faces in around.items():
        note(0, node, faces or [node])
    return "".join("F012"[cell + 1] for cell in cells)


def is_within(one, other, distance):
    """For shapes that do not intersect."""

    def squared(p, a, b):
        along = (b[0] - a[0], b[1] - a[1])
        length = along[0] ** 2 + along[1] ** 2
        share = length and min(1, max(0, ((p[0] - a[0]) * along[0] + (p[1] - a[1]) * along[1]) / length))
        return (a[0] + share * along[0] - p[0]) ** 2 + (a[1] + share * along[1] - p[1]) ** 2

    mine, theirs = (shape.lines + shape.rings + [(p, p) for p in shape.points] for shape in (one, other))
    pairs = chain(product(mine, theirs), product(theirs, mine))
    return any(squared(p, *edge) <= Fraction(distance) ** 2 for ends, edge in pairs for p in ends)


def answer(name, cells):
    """What ST_<name> must give for a matrix, as text."""
    if name == "Relate":
        return cells
    first, second = (max("F012".index(cell) - 1 for cell in interior) for interior in (cells[:3], cells[::3]))
    if name == "Overlaps":
        patterns = "" if first != second else "1*T***T**" if first == 1 else "T*T***T**"
    elif name == "Crosses":
        patterns = "T*T******" if first < second else "T*****T**" if first > second else "0********" * (first == 1)
    else:
        patterns = PATTERNS[name]
    fits = lambda want, cell: want in ("*", cell) or (want == "T" and cell != "F")
    return str(any(all(map(fits, pattern, cells)) for pattern in patterns.split())).lower()
