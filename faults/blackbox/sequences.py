"""Draws from one sequence at several gateways at once, and the verdict on them.

The table has no key, so a number that is given twice would be stored twice.
"""

import collections
import itertools
import math
import random
from concurrent.futures import ThreadPoolExecutor

from .unlabelled import Event, Events, Recorder, Violations, answered, commit, read_numbers, violation, visibility_violations
from .wire import Connection

DRAWERS = 3
MOST_NUMBERS = 5
SETUP = ["CREATE TABLE tickets (id serial, draw integer)"]
NEXT = "nextval('tickets_id_seq')"
STORING = {
    "default": "INSERT INTO tickets (draw) SELECT {number} FROM generate_series(1, {count}) RETURNING id",
    "explicit": f"INSERT INTO tickets SELECT {NEXT}, {{number}} FROM generate_series(1, {{count}})",
    "by the workers": "SET geoquilt.small_write_rows = 0; INSERT INTO tickets (draw) SELECT {number} FROM places WHERE shape < {count}",
}
NOT_STORING = {
    "query": f"SELECT {NEXT} FROM generate_series(1, {{count}})",
    "rolled back": f"SAVEPOINT s; {STORING['default']}; ROLLBACK TO s",
}


class Drawers:
    def __init__(self, clients: Recorder, draw: random.Random) -> None:
        self.clients = clients
        self.draw = draw
        self.numbers = itertools.count(1)

    def draw_at_once(self) -> None:
        draws = [random.Random(self.draw.random()) for _ in range(DRAWERS)]
        with ThreadPoolExecutor(DRAWERS) as drawers:
            list(drawers.map(self._draw, draws, self.numbers))

    def _draw(self, draw: random.Random, number: int) -> None:
        way, sql = draw.choice([*STORING.items(), *NOT_STORING.items()])
        count = draw.randint(1, MOST_NUMBERS)
        given: list[int] = []  # These count as given even if the commit then fails.

        def send(connection: Connection) -> None:
            given.extend(int(value) for (value,) in connection.run("BEGIN; " + sql.format(number=number, count=count)))
            commit(connection, draw)

        self.clients.request("draw", draw.choice(self.clients.gateways), send, number=number, way=way, count=count, given=given)


def read_tickets(clients: Recorder, gateway: str) -> Event:
    return read_numbers(clients, "tickets", gateway, "SELECT id, draw FROM tickets")


def sequence_violations(events: Events) -> Violations:
    draws = {draw["number"]: draw for draw in events["draw"]}
    owners = collections.defaultdict(list)  # a value of the sequence -> the draws that were given it
    for draw in draws.values():
        for value in draw["given"]:
            owners[value].append(draw["number"])
    reads = []
    for read in answered(events["tickets"]):
        yield from _row_violations(read, draws)
        for value, number in read["result"]:
            if number not in owners[value]:
                owners[value].append(number)
        reads.append((read, {number for _, number in read["result"]}))
    yield from visibility_violations([draw for draw in draws.values() if draw["way"] in STORING], reads)
    for value, numbers in owners.items():
        if len(numbers) > 1:
            yield {"promise": "a sequence gives no number twice", "value": value, "draws": [draws.get(n) for n in numbers]}
    yield from _order_violations(owners, draws)


def _row_violations(read: Event, draws: dict[int, Event]) -> Violations:
    values = collections.defaultdict(list)
    for value, number in sorted(read["result"]):
        values[number].append(value)
    for number in values.keys() & draws.keys():
        draw, stored = draws[number], values[number]
        if len(set(stored)) < len(stored):
            yield violation("a sequence gives no number twice", read, draw=draw, stored=stored)
        elif draw["way"] not in STORING or len(stored) != draw["count"] or sorted(draw["given"]) not in ([], stored):
            yield violation("a statement stores the numbers that it drew, and no others", read, draw=draw, stored=stored)


def _order_violations(owners: dict[int, list[int]], draws: dict[int, Event]) -> Violations:
    """A draw that began after another had ended gets greater numbers. Every number is drawn before its COMMIT is sent."""
    latest_begin = -math.inf  # of the draws with smaller numbers
    for value in sorted(owners):
        for draw in (draws[number] for number in owners[value] if number in draws):
            if draw["end"] < latest_begin:
                yield {"promise": "a sequence never goes back", "value": value, "event": draw}
            latest_begin = max(latest_begin, draw["begin"])
