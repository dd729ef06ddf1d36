"""Grants, row policies and their audit records under faults, and the verdict on them.

Transaction n adds the row n, makes the policy show only that row, and grants the column "even" only if n is even.
So whatever fails, a ranger sees exactly one row, and has the privilege that goes with it.
"""

import itertools
import random

from .unlabelled import Event, Events, Recorder, Violations, answered, commit, create_once, violation
from .wire import UNDECIDED, Connection, Failure

SETUP = [
    "CREATE ROLE rangers; CREATE ROLE ranger IN ROLE rangers",
    "CREATE TABLE eyries (id integer, even integer); INSERT INTO eyries VALUES (0); GRANT SELECT (id, even) ON eyries TO rangers;"
    " ALTER TABLE eyries ENABLE ROW LEVEL SECURITY; CREATE POLICY newest ON eyries TO rangers USING (id = 0)",
]
NOT_THERE = ("22023", "42P01")
SIGHT = "SELECT id, has_column_privilege('eyries', 'even', 'select') FROM eyries"
RECORDS = "SELECT substring(detail FROM 'id = (\\d+)') FROM system.audit WHERE action = 'ALTER POLICY' AND object = 'public.eyries'"
LATEST_AUDITED = 100  # The audit is bounded, so older records may be gone.


class Gamekeeper:
    def __init__(self, clients: Recorder, draw: random.Random) -> None:
        self.clients = clients
        self.draw = draw
        self.numbers = itertools.count(1)
        self.is_set_up = False

    def change_and_look(self) -> None:
        if not self.is_set_up:
            self.is_set_up = not self.clients.request("policy", self._gateway(), _set_up, number=0)["error"]
            return
        number = next(self.numbers)

        def send(connection: Connection) -> None:
            connection.run(f"BEGIN; INSERT INTO eyries VALUES ({number}); ALTER POLICY newest ON eyries USING (id = {number})")
            connection.run(("REVOKE {} FROM rangers" if number % 2 else "GRANT {} TO rangers").format("SELECT (even) ON eyries"))
            commit(connection, self.draw)

        self.clients.request("policy", self._gateway(), send, number=number)
        look_as_ranger(self.clients, self._gateway())
        read_records(self.clients, self._gateway())

    def _gateway(self) -> str:
        return self.draw.choice(self.clients.gateways)


def look_as_ranger(clients: Recorder, gateway: str) -> Event:
    """The result is None if the role or the table does not exist."""

    def send(connection: Connection) -> object:
        try:
            connection.run("SET ROLE ranger")
            return connection.run(SIGHT)
        except Failure as failure:
            if failure.code not in NOT_THERE:
                raise
            return None

    return clients.request("sight", gateway, send)


def read_records(clients: Recorder, gateway: str) -> Event:
    return clients.request("records", gateway, _read_records)


def _set_up(connection: Connection) -> None:
    create_once(connection, SETUP)


def _read_records(connection: Connection) -> list[list[int]]:
    """Returns the changes that have records, then those that are committed, and then the first again."""
    return [sorted(int(number) for (number,) in connection.run(sql)) for sql in (RECORDS, "SELECT id FROM eyries WHERE id > 0", RECORDS)]


def policy_violations(events: Events) -> Violations:
    for sight in answered(events["sight"]):
        if sight["result"] not in _possible_sights(sight, events["policy"]):
            yield violation("an acknowledged policy or grant holds, and no other", sight)
    for reading in answered(events["records"]):
        recorded_before, committed, recorded_after = reading["result"]
        if not set(committed[-LATEST_AUDITED:]) <= set(recorded_after):
            yield violation("a committed change has its audit record", reading)
        # A backup reads the audit after its snapshot, so it may have records of later changes.
        has_surplus = not set(recorded_before) <= set(committed) and not reading.get("restored")
        if has_surplus or len(set(recorded_after)) < len(recorded_after):
            yield violation("an audit record is of one committed change", reading)


def _possible_sights(sight: Event, changes: list[Event]) -> list[object]:
    last = max((change["number"] for change in answered(changes) if change["end"] < sight["begin"]), default=-1)
    numbers = [
        change["number"]
        for change in changes
        if change["begin"] < sight["end"] and (change["error"][0] in UNDECIDED if change["error"] else change["number"] >= last)
    ]
    sights: list[object] = [[[str(number), "f" if number % 2 else "t"]] for number in numbers]
    return sights if last >= 0 else [*sights, None]
