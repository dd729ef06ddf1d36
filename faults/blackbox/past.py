"""History under faults, and the verdict on it.

After each change a client reads two tables, together with the version that it sees. Whatever fails later, that version must give the
same rows again, by its number and under a snapshot's name. A visitor, whose policy hides the odd ids, must see exactly all the even
rows of a table if no statement has updated or deleted any of them since, and must be refused otherwise.
"""

import itertools
import random

from .cluster import GATEWAYS
from .retention import is_old_enough
from .unlabelled import Event, Events, Recorder, Violations, answered, create_once, violation
from .wire import UNDECIDED, Connection, Failure

EXPIRED = "72000"
DENIED = "42501"
KEPT_SNAPSHOTS = 2

ROWS = "SELECT i, {0}, ST_Point(i * 37 % 340 - 170, (i + {0}) * 11 % 160 - 80) FROM generate_series(1, 400) i"
SETUP = [
    "CREATE ROLE visitor",
    f"CREATE TABLE seasons (id integer PRIMARY KEY, turn integer, geom geometry); INSERT INTO seasons {ROWS.format(0)};"
    " CREATE TABLE drafts AS TABLE seasons; GRANT SELECT ON seasons TO visitor;"
    " ALTER TABLE seasons ENABLE ROW LEVEL SECURITY; CREATE POLICY even ON seasons USING (id % 2 = 0)",
    f"CREATE TABLE rings (id, turn, geom) AS {ROWS.format(0)}; GRANT SELECT ON rings TO visitor;"
    " ALTER TABLE rings ENABLE ROW LEVEL SECURITY; CREATE POLICY even ON rings USING (id % 2 = 0)",
    f"CREATE TABLE dens (id, turn, geom) AS {ROWS.format(0)}; GRANT SELECT ON dens TO visitor;"
    " ALTER TABLE dens ENABLE ROW LEVEL SECURITY; CREATE POLICY even ON dens USING (id % 2 = 0)",
]
CHANGES = [
    "UPDATE seasons SET turn = {0}, geom = ST_Point(-ST_X(geom), ST_Y(geom)) WHERE id % 3 = {0} % 3",
    "DELETE FROM seasons WHERE id % 5 = {0} % 5",
    f"INSERT INTO seasons {ROWS} ON CONFLICT DO NOTHING",
    f"TRUNCATE seasons; INSERT INTO seasons {ROWS}",
    f"DROP TABLE drafts; CREATE TABLE drafts (id, turn, geom) AS {ROWS}",
    "ALTER TABLE drafts ADD note_{0} integer DEFAULT {0}; INSERT INTO drafts (id, note_{0}) VALUES (0, -1)",
]
# Few rows of seasons last long, so a visitor also reads rings, in which each change hides or uncovers only a few.
RING_CHANGE = "UPDATE rings SET id = id + 1, turn = {0} WHERE id % 97 = {0} % 97; INSERT INTO rings VALUES ({0}, {0}, ST_Point(0, 0))"
# A visitor is mostly refused those two. In dens only hidden rows are replaced, so its past must always be shown.
DEN_CHANGE = "UPDATE dens SET turn = {0} WHERE id % 2 = 1 AND id % 7 = {0} % 7; INSERT INTO dens VALUES ({0}, {0}, ST_Point(0, 0))"
TABLES = ["seasons", "rings", "dens", "drafts"]
GUARDED = TABLES[:3]
SUMS = "SELECT id % 2, count(*), md5(string_agg(t::text, ';' ORDER BY t::text)) FROM {} t GROUP BY 1 ORDER BY 1"


class Historian:
    def __init__(self, clients: Recorder, draw: random.Random) -> None:
        self.clients = clients
        self.draw = draw
        self.numbers = itertools.count(1)
        self.is_set_up = False
        self.versions: list[int] = []
        self.named: list[int] = []

    def change_and_look_back(self) -> None:
        if not self.is_set_up:
            self.is_set_up = not self.clients.request("season", self._gateway(), _set_up)["error"]
            return
        restored = self.draw.choice(self.versions) if self.versions and self.draw.random() < 0.15 else None
        if restored:
            sql = f"CALL system.restore_table('seasons', {restored})"
        else:
            sql = f"{self.draw.choice(CHANGES)}; {RING_CHANGE}; {DEN_CHANGE}".format(next(self.numbers))
        change = self._run("season", sql, restored)
        moment = self.clients.request("moment", self._gateway(), _read_present, restored=None if change["error"] else restored)
        if not moment["error"]:
            self.versions.append(moment["result"]["version"])
            if not self.named or self.draw.random() < 0.1:
                self._name(self.versions[-1])
        if self.versions:
            self._look_back(self.draw.choice(self.versions), by_name=False)
        if self.named:
            self._look_back(self.draw.choice(self.named), by_name=True)

    def _name(self, version: int) -> None:
        """The first snapshot stays to the end."""
        naming = f"CALL system.create_snapshot('s{version}', {version})"
        if version not in self.versions[:-1] and not self._run("naming", naming, version)["error"]:
            self.named.append(version)
        if len(self.named) > KEPT_SNAPSHOTS:
            self._run("naming", f"CALL system.release_snapshot('s{self.named.pop(1)}')")

    def _look_back(self, version: int, by_name: bool) -> None:
        as_visitor = self.draw.random() < 0.3

        def send(connection: Connection) -> object:
            go_back = f"SET geoquilt.as_of = '{'s' if by_name else ''}{version}'"
            if as_visitor:
                return _visit(connection, go_back)
            connection.run(go_back)
            return {"rows": _read(connection, TABLES)}

        self.clients.request("recollection", self._gateway(), send, version=version, by_name=by_name, as_visitor=as_visitor)

    def _run(self, kind: str, sql: str, version: int | None = None) -> Event:
        return self.clients.request(kind, self._gateway(), lambda connection: connection.run(sql), sql=sql, version=version)

    def _gateway(self) -> str:
        return self.draw.choice(self.clients.gateways)


def _set_up(connection: Connection) -> None:
    create_once(connection, SETUP)


def _read(connection: Connection, tables: list[str]) -> object:
    return [connection.run(SUMS.format(table)) for table in tables]


def _visit(connection: Connection, go_back: str) -> object:
    """Reads all the rows of the past, those of them that are still stored, and what the visitor is shown, on one snapshot."""
    connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ")
    remaining = []
    for table in GUARDED:
        stored = ", ".join(["-1"] + [row[0] for row in connection.run(f"SELECT ctid FROM {table}")])
        remaining.append(f"(SELECT id, turn, geom FROM {table} WHERE ctid IN ({stored}))")
    connection.run(go_back)
    result = {"rows": _read(connection, TABLES), "remaining": _read(connection, remaining)}
    connection.run("SET ROLE visitor")
    return result | {"shown": [_read_unless_refused(connection, table) for table in GUARDED]}


def _read_unless_refused(connection: Connection, table: str) -> object:
    connection.run("SAVEPOINT visit")
    try:
        return connection.run(SUMS.format(table))
    except Failure as failure:
        if failure.code != DENIED:
            raise
    connection.run("ROLLBACK TO visit")
    return [[DENIED]]


def _read_present(connection: Connection) -> object:
    connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ")
    return {"version": int(connection.run("SELECT version FROM system.snapshot")[0][0]), "rows": _read(connection, TABLES)}


def history_violations(events: Events) -> Violations:
    rows = {moment["result"]["version"]: moment["result"]["rows"] for moment in answered(events["moment"])}
    for read in answered(events["recollection"]):
        then = rows[read["version"]]
        remaining = read["result"].get("remaining", [])
        even = [_even(whole) if _even(whole) == _even(left) else [[DENIED]] for whole, left in zip(then, remaining)]
        if read["result"]["rows"] != then or (read["as_visitor"] and read["result"]["shown"] != even):
            yield violation("the past reads as it did, under today's rights", read, got=read["result"], then=then)
    for moment in answered(events["moment"]):
        if moment["restored"] and moment["result"]["rows"][0] != rows[moment["restored"]][0] and not _follows_doubt(moment, events):
            yield violation("a restored table has the rows that it had", moment)
    for event in events["recollection"] + events["season"] + events["naming"]:
        if event["error"] and event["error"][0] == EXPIRED and (event.get("by_name") or not _may_have_expired(event, events)):
            yield violation("history is kept", event)


def _even(table: list[list[str]]) -> list[list[str]]:
    return [sums for sums in table if sums[0] == "0"]


def _follows_doubt(moment: Event, events: Events) -> bool:
    """Whether the change before the restore had no answer, and so may have committed after it."""
    earlier = [change for change in events["season"] if change["end"] < moment["begin"]][-2]
    return bool(earlier["error"]) and earlier["error"][0] in UNDECIDED


def _may_have_expired(read: Event, events: Events) -> bool:
    """History gives way to workers' full disks."""
    moments = [moment for moment in answered(events["moment"]) if moment["result"]["version"] == read.get("version")]
    if moments and is_old_enough(events["run"][0], read, moments):
        return True
    return any(costs_history(fault) and fault["end"] < read["end"] for fault in events["fault"])


def costs_history(fault: Event) -> bool:
    return fault["node"] not in GATEWAYS and fault["name"] in ["fill_disk", "cramp_disk"]
