"""What the clients of accounts, savepoints and sequences share. Each of their writes has a number, no label and one attempt."""

import math
import random
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Protocol

from .ledger import DOUBTFUL
from .wire import Connection, Failure

ALREADY_THERE = ("42710", "42P07")

Event = dict[str, Any]
Events = dict[str, list[Event]]
Violations = Iterator[dict[str, Any]]
Read = tuple[Event, set[int]]  # A read, and the numbers of the writes that it shows.


class Recorder(Protocol):
    """The part of Clients that sends a request on a new connection and records it."""

    gateways: list[str]

    def request(self, kind: str, gateway: str, send: Callable[[Connection], object], **fields: object) -> Event: ...


def create_once(connection: Connection, statements: list[str]) -> None:
    """Passes over what an earlier attempt has created."""
    for sql in statements:
        try:
            connection.run(sql)
        except Failure as failure:
            if failure.code not in ALREADY_THERE:
                raise


def read_numbers(clients: Recorder, kind: str, gateway: str, sql: str) -> Event:
    return clients.request(kind, gateway, lambda reader: [[int(value) for value in row] for row in reader.run(sql)])


def commit(connection: Connection, draw: random.Random) -> None:
    """Sometimes hangs up while the commit runs, which leaves it in doubt."""
    if draw.random() < 0.1:
        connection.hang_up_after(draw.uniform(0.002, 0.08))
    connection.run("COMMIT")


def answered(events: Iterable[Event]) -> list[Event]:
    return [event for event in events if not event["error"]]


def known_since(writes: list[Event], reads: list[Read]) -> dict[int, float]:
    """For each write that is known to be stored, when a client first knew it."""
    known = {write["number"]: write["end"] for write in answered(writes)}
    for read, shown in reads:
        for number in shown:
            known[number] = min(known.get(number, math.inf), read["end"])
    return known


def visibility_violations(writes: list[Event], reads: list[Read]) -> Violations:
    """A read shows every write that was known before it began, and none that failed for certain."""
    known = known_since(writes, reads)
    refused = {write["number"] for write in writes if write["error"] and write["error"][0] not in DOUBTFUL}
    for read, shown in reads:
        wrong = {
            "a load that failed is absent": shown & refused,
            "a query sees every earlier load": {number for number in known.keys() - shown if known[number] < read["begin"]},
        }
        for promise, numbers in wrong.items():
            if numbers:
                yield violation(promise, read, writes=sorted(numbers)[:20])


def violation(promise: str, read: Event, **evidence: object) -> dict[str, Any]:
    return {"promise": promise, "read": {name: value for name, value in read.items() if name != "result"}, **evidence}
