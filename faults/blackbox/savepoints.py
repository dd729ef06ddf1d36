"""Transactions that meet a duplicate key under a savepoint and go on, and the verdict on them.

Transaction n tries the keys 10n to 10n + 3. Of those, 10n + 1 is only in the statement that fails.
"""

import collections
import itertools
import random

from .unlabelled import Event, Events, Recorder, Violations, answered, commit, read_numbers, violation, visibility_violations
from .wire import DUPLICATE, UNAVAILABLE, Connection, Failure

FIRST_KEY = -1
KEPT = [0, 2, 3]
SETUP = [
    "CREATE TABLE permits (code integer PRIMARY KEY, geom geometry)",
    f"INSERT INTO permits VALUES ({FIRST_KEY}, 'POINT(1 1)')",
]


class Registrar:
    def __init__(self, clients: Recorder, draw: random.Random) -> None:
        self.clients = clients
        self.draw = draw
        self.numbers = itertools.count(1)
        self.newest_key = FIRST_KEY

    def register(self) -> None:
        """The duplicate is of an old row, of the last transaction's, of this one's, or of the statement's own."""
        number = next(self.numbers)
        key = 10 * number
        duplicate = self.draw.choice([FIRST_KEY, self.newest_key, key, key + 1])
        refusals: list[str | None] = []

        def send(connection: Connection) -> None:
            if self.draw.random() < 0.3:
                connection.run("SET geoquilt.small_write_rows = 0")
            connection.run(f"BEGIN; {self._inserting(key)}; SAVEPOINT s")
            refusals.append(_refusal(connection, self._inserting(key + 1, duplicate)))
            connection.run("ROLLBACK TO s")
            connection.run(f"{self._inserting(key + 2)}; SAVEPOINT t")
            connection.run(f"{self._inserting(key + 3)}; DELETE FROM permits WHERE code = {key}; ROLLBACK TO t")
            connection.run(self._inserting(key + 3))
            commit(connection, self.draw)

        gateway = self.draw.choice(self.clients.gateways)
        if not self.clients.request("registration", gateway, send, number=number, duplicate=duplicate, refusals=refusals)["error"]:
            self.newest_key = key

    def _inserting(self, *keys: int) -> str:
        rows = ", ".join(f"({key}, 'POINT({self.draw.uniform(0, 10)} {self.draw.uniform(0, 10)})'::geometry)" for key in keys)
        if self.draw.random() < 0.5:
            return f"INSERT INTO permits VALUES {rows}"
        # A query that reads a table may be written by the workers.
        return f"INSERT INTO permits SELECT v.* FROM (VALUES {rows}) v, permits p WHERE p.code = {FIRST_KEY}"


def _refusal(connection: Connection, sql: str) -> str | None:
    """The transaction also goes on if a fault made the statement fail."""
    try:
        connection.run(sql)
    except Failure as failure:
        if failure.code not in (DUPLICATE, UNAVAILABLE):
            raise
        return failure.code
    return None


def read_permits(clients: Recorder, gateway: str) -> Event:
    return read_numbers(clients, "permits", gateway, f"SELECT code FROM permits WHERE code <> {FIRST_KEY}")


def savepoint_violations(events: Events) -> Violations:
    for registration in events["registration"]:
        if None in registration["refusals"]:
            yield {"promise": "a duplicate key fails its own statement", "event": registration}
    reads = []
    for read in answered(events["permits"]):
        keys = collections.defaultdict(list)
        for (code,) in sorted(read["result"]):
            keys[code // 10].append(code % 10)
        if wrong := [(number, kept) for number, kept in keys.items() if kept != KEPT]:
            yield violation("ROLLBACK TO undoes exactly what followed its savepoint", read, keys=wrong[:20])
        reads.append((read, set(keys)))
    yield from visibility_violations(events["registration"], reads)
