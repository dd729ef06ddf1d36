"""Watchers, which follow a table by system.added and system.removed, and the verdict on them.

Each look asks the analysts' queries of a period's added rows, and then of its removed rows, in place of the table's.
The reference knows those rows from the order of commits. One period begins where the last ended, so each row must be reported once.
"""

import bisect
import random
from typing import Any

from .past import EXPIRED, costs_history
from .queries import QUERIES
from .retention import is_old_enough
from .unlabelled import Event, Events, Recorder, Violations, violation
from .wire import Connection
from .world import ALTERED, TABLES, Load

REWRITTEN = "55000"
SIDES = ("added", "removed")
JOINS = {"nests": "star", "fields": "fields_in_fires", "fires": "nests_near_fires", "parks": "nests_in_parks", "zones": "nests_in_zones"}


class Watcher:
    def __init__(self, clients: Recorder, draw: random.Random) -> None:
        self.clients = clients
        self.draw = draw
        self.versions: dict[str, list[int]] = {table: [] for table in TABLES}

    def look(self) -> None:
        """A look that fails is repeated over a longer period. Now and then one goes back over many periods."""
        table = self.draw.choice(TABLES)
        ends = self.versions[table]
        period = [self.draw.choice(ends)] if ends and self.draw.random() < 0.2 else ends[-1:]

        def send(connection: Connection) -> object:
            period.append(int(connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT version FROM system.snapshot")[0][0]))
            return {side: [_ask(connection, table, side, period[0], name) for name in ("census", JOINS[table])] for side in SIDES}

        error = self.clients.request("look", self.draw.choice(self.clients.gateways), send, table=table, period=period)["error"]
        if not error or error[0] in (REWRITTEN, EXPIRED):
            ends.append(period[-1])


def _ask(connection: Connection, table: str, side: str, since: int, name: str) -> list[list[int]]:
    rows = connection.run(f"WITH {table} AS (SELECT * FROM system.{side}('{table}', {since})) {QUERIES[name]}")
    return sorted([int(value) for value in row] for row in rows)


def watcher_violations(events: Events, commits: list[tuple[int, Load]], snapshots: list[Any], horizon: float) -> Violations:
    """The commits have their versions, and each has a snapshot of the reference after it. They are known up to the horizon."""
    versions = [version for version, _ in commits]
    for look in (look for look in events["look"] if look["period"] and look["end"] < horizon):
        table, code = look["table"], look["error"] and look["error"][0]
        since, until = (bisect.bisect(versions, look["period"][end]) for end in (0, -1))
        if code == REWRITTEN and not any(_rewrites(load, table) for _, load in commits[since:until]):
            yield violation("the changes of a table that was not rewritten can be read", look)
        if code == EXPIRED and not _may_have_expired(look, events):
            yield violation("history is kept", look)
        if code:
            continue
        for side, one, other in (("added", until, since), ("removed", since, until)):
            only = _only_in(snapshots[one].tables[table], snapshots[other].tables[table], table)
            expected = [snapshots[until].with_rows(table, only).answer(name) for name in ("census", JOINS[table])]
            if look["result"][side] != expected:
                yield violation("a watcher gets each added and removed row once", look, got=look["result"][side][0], census=expected[0])


def _only_in(one: dict[int, Any], other: dict[int, Any], table: str) -> dict[int, Any]:
    """An update raises the tag of each row that it replaces. In the altered table it replaces all rows of a load."""
    only: dict[int, Any] = {}
    for number, rows in one.items():
        if rows is not other.get(number):
            changed = rows if number not in other or table == ALTERED else rows[rows[:, 1] != other[number][:, 1]]
            only |= {number: changed} if len(changed) else {}
    return only


def _rewrites(load: Load, table: str) -> bool:
    return load.alters == table or (table in load.adds and load.replaces in ("drop", "rename"))


def _may_have_expired(look: Event, events: Events) -> bool:
    earlier = [other for other in events["look"] if other["period"][-1:] == look["period"][:1] and other["end"] < look["begin"]]
    is_old = bool(earlier) and is_old_enough(events["run"][0], look, earlier[:1])
    return is_old or any(costs_history(fault) and fault["end"] < look["end"] for fault in events["fault"])
