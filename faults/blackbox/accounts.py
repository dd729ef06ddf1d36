"""Transfers between the rows of a table with a primary key, several at once, and the verdict on them.

A transfer also adds its number to a second table, so each snapshot says exactly what its balances must be.
Every update gives its row a new place, often in another tile.
"""

import collections
import contextlib
import itertools
import math
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from .unlabelled import Event, Events, Recorder, Violations, answered, commit, known_since, read_numbers
from .unlabelled import violation, visibility_violations
from .wire import CONFLICT, DEADLOCK, Connection

ACCOUNTS = range(1, 13)
TELLERS = 3
MEETING_SECONDS = 5
MOST_MISSES = 10
WAYS = ["update", "by the workers", "delete and insert", "after an undone update"]
SETUP = [
    "CREATE TABLE accounts (id integer PRIMARY KEY, balance bigint, geom geometry)",
    "CREATE TABLE transfers (number integer)",
    "INSERT INTO accounts VALUES " + ", ".join(f"({account}, 0, 'POINT({account} 1)')" for account in ACCOUNTS),
]
BOOKS = "SELECT 0, id, balance FROM accounts UNION ALL SELECT 1, number, 0 FROM transfers"


class Transfer(NamedTuple):
    """It moves as many units as its number says."""

    number: int
    payer: int
    payee: int
    way: str
    isolation: str


class Tellers:
    def __init__(self, clients: Recorder, draw: random.Random) -> None:
        self.clients = clients
        self.draw = draw
        self.numbers = itertools.count(1)

    def transfer_at_once(self) -> None:
        """In half of the rounds no two transfers share a row. All wait for each other before they commit."""
        draw = self.draw
        pairs = [draw.sample(ACCOUNTS[:4], 2) for _ in range(TELLERS)]
        if draw.random() < 0.5:
            apart = draw.sample(ACCOUNTS, 2 * TELLERS)
            pairs = [apart[teller::TELLERS] for teller in range(TELLERS)]
        levels = ["READ COMMITTED", "REPEATABLE READ"]
        transfers = [Transfer(next(self.numbers), payer, payee, draw.choice(WAYS), draw.choice(levels)) for payer, payee in pairs]
        draws = [random.Random(draw.random()) for _ in transfers]
        with ThreadPoolExecutor(TELLERS) as tellers:
            list(tellers.map(self._transfer, transfers, draws, itertools.repeat(threading.Barrier(TELLERS))))

    def _transfer(self, transfer: Transfer, draw: random.Random, meeting: threading.Barrier) -> None:
        missed: list[int] = []
        undone: list[bool] = []

        def send(connection: Connection) -> None:
            if transfer.way == "by the workers":
                connection.run("SET geoquilt.small_write_rows = 0")
            connection.run(f"BEGIN ISOLATION LEVEL {transfer.isolation}")
            if transfer.way == "after an undone update":
                connection.run("SAVEPOINT s; UPDATE accounts SET balance = balance + 1; ROLLBACK TO s")
                undone.append(True)
            for account, amount in ((transfer.payer, -transfer.number), (transfer.payee, transfer.number)):
                _credit(connection, transfer.way, account, amount, f"'POINT({draw.uniform(0, 10)} {draw.uniform(0, 10)})'", missed)
            connection.run(f"INSERT INTO transfers VALUES ({transfer.number})")
            with contextlib.suppress(threading.BrokenBarrierError):
                meeting.wait(MEETING_SECONDS)
            commit(connection, draw)

        self.clients.request("transfer", draw.choice(self.clients.gateways), send, missed=missed, undone=undone, **transfer._asdict())
        meeting.abort()


def _credit(connection: Connection, way: str, account: int, amount: int, place: str, missed: list[int]) -> None:
    """As in PostgreSQL, an update misses a row that is deleted and inserted again while it waits. It is then recorded and repeated."""
    for _ in range(MOST_MISSES):
        connection.run(f"UPDATE accounts SET balance = balance + {amount}, geom = {place} WHERE id = {account}")
        if connection.tag != "UPDATE 0":
            break
        missed.append(account)
    if way == "delete and insert":  # The update comes first, or READ COMMITTED would let the balance change after it is read.
        for (balance,) in connection.run(f"SELECT balance FROM accounts WHERE id = {account}"):
            connection.run(f"DELETE FROM accounts WHERE id = {account}")
            connection.run(f"INSERT INTO accounts VALUES ({account}, {balance}, {place})")


def read_accounts(clients: Recorder, gateway: str) -> Event:
    return read_numbers(clients, "accounts", gateway, BOOKS)


def account_violations(events: Events) -> Violations:
    transfers = {transfer["number"]: transfer for transfer in events["transfer"]}
    reads = [(read, {key for is_transfer, key, _ in read["result"] if is_transfer}) for read in answered(events["accounts"])]
    yield from visibility_violations(events["transfer"], reads)
    for read, shown in reads:
        # While a run goes on, a transfer may show before it is in the record.
        if shown <= transfers.keys() or events["finished"]:
            yield from _balance_violations(read, transfers)
    if events["finished"]:
        yield from _conflict_violations(transfers, known_since(events["transfer"], reads))
        yield from _miss_violations(transfers, known_since(events["transfer"], reads))
        yield from _deadlock_violations(list(transfers.values()))


def _balance_violations(read: Event, transfers: dict[int, Event]) -> Violations:
    balances = sorted((key, balance) for is_transfer, key, balance in read["result"] if not is_transfer)
    expected: collections.Counter[int] = collections.Counter()
    for number in (key for is_transfer, key, _ in read["result"] if is_transfer):
        expected[transfers[number]["payer"]] -= number
        expected[transfers[number]["payee"]] += number
    if [account for account, _ in balances] != list(ACCOUNTS):
        yield violation("every snapshot has each key once", read, balances=balances)
    elif any(balance != expected[account] for account, balance in balances):
        yield violation("no update is lost or doubled", read, balances=balances, expected=sorted(expected.items()))


def _conflict_violations(transfers: dict[int, Event], stored: dict[int, float]) -> Violations:
    """Only a transfer that was stored meanwhile, and that shares a row, excuses a conflict."""
    for loser in transfers.values():
        if loser["error"] and loser["error"][0] == CONFLICT and not any(
            {rival["payer"], rival["payee"]} & _rows_that_may_conflict(loser) for rival in _stored_during(loser, transfers, stored)
        ):
            yield {"promise": "changes of different rows never conflict", "event": loser}


def _miss_violations(transfers: dict[int, Event], stored: dict[int, float]) -> Violations:
    """Each miss needs a transfer of its own that has deleted that row meanwhile."""
    for waiter in transfers.values():
        for account, misses in collections.Counter[int](waiter.get("missed", [])).items():
            deleters = [
                rival
                for rival in _stored_during(waiter, transfers, stored)
                if rival is not waiter and rival["way"] == "delete and insert" and account in (rival["payer"], rival["payee"])
            ]
            if misses > len(deleters) or waiter["isolation"] != "READ COMMITTED":
                yield {"promise": "an update misses only a row that was deleted", "event": waiter}


def _stored_during(transfer: Event, transfers: dict[int, Event], stored: dict[int, float]) -> list[Event]:
    return [
        rival
        for rival in transfers.values()
        if rival["begin"] < transfer["end"] and transfer["begin"] < stored.get(rival["number"], -math.inf)
    ]


def _rows_that_may_conflict(transfer: Event) -> set[int]:
    """As in PostgreSQL, an update of all rows fails at once under REPEATABLE READ, before it can be undone."""
    if (transfer["way"], transfer["isolation"]) == ("after an undone update", "REPEATABLE READ") and not transfer.get("undone", True):
        return set(ACCOUNTS)
    return {transfer["payer"], transfer["payee"]}


def _deadlock_violations(transfers: list[Event]) -> Violations:
    """A transfer holds its payer while it waits for its payee. A deadlock needs a cycle of such waits, and must spare a rival."""
    for loser in transfers:
        if loser["error"] and loser["error"][0] == DEADLOCK:
            rivals = [rival for rival in transfers if rival["begin"] < loser["end"] and loser["begin"] < rival["end"]]
            awaited = {loser["payee"]}
            for _ in rivals:
                awaited |= {rival["payee"] for rival in rivals if rival["payer"] in awaited}
            rows = {loser["payer"], loser["payee"]}
            spared = any(rows & {rival["payer"], rival["payee"]} for rival in rivals if (rival["error"] or [""])[0] != DEADLOCK)
            if loser["payer"] not in awaited or not spared:
                yield {"promise": "only a cycle of waits is a deadlock", "event": loser}
