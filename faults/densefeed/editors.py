"""Clients that read the past, add columns and wait for row locks beside the feed, and the verdict on them."""

import itertools
from collections.abc import Callable, Iterator

from blackbox import retention, wire

from . import locks, model
from .clients import Client, Event

Findings = Iterator[tuple[str, Event]]
EXPIRED = "72000"
REQUESTS = ["moment", "naming", "recollection", "widening", "defaults", "transfer", "balances"]
ACCOUNTS = 3
COMMITTER_BACKOFF_SECONDS = 60  # Gateways can disagree for this long about which of them keeps the locks.
EPISODES_THAT_HARM_GATEWAYS = ("committer_", "sender_", "leader_", "all_die")  # No fault of workers may cost a lock.
QUESTIONS = [
    model.DIGESTS,
    *(model.JOIN.format(table, model.WRITERS) for table in model.TABLES),
    "SELECT * FROM tags WHERE id IN (500000000, 500000003, 600000001, 600000005)",  # Upserts and MERGE keep moving these rows.
]


def jobs() -> list[Callable[[Client], None]]:
    return [_look_back, _widen, _transfer, _transfer, _transfer]


def set_up() -> list[str]:
    return [
        "CREATE TABLE accounts (id integer PRIMARY KEY, turns bigint, balance bigint, geom geometry)",
        f"INSERT INTO accounts SELECT i, 0, 0, ST_Point(i, i) FROM generate_series(0, {ACCOUNTS - 1}) i",
        "CREATE TABLE transfers (attempt integer, source integer, target integer)",
    ]


def _send(client: Client, kind: str, texts: list[str], **fields: object) -> Event:
    """Connects anew each time, because a connection that is seldom used may have died in an earlier episode."""
    while client.connections:
        client.connections.popitem()[1].__exit__()
    return client.send(kind, client.gateway(), [(sql, None) for sql in texts], 0, sent=len(texts), **fields)


def _look_back(client: Client) -> None:
    versions: list[str] = []
    named: list[str] = []
    while not client.feed.stopped.wait(0.5):
        texts = ["BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT version FROM system.snapshot", *QUESTIONS, "COMMIT"]
        moment = _send(client, "moment", texts)
        if not moment["error"] and (version := moment["answers"][1][0][0]) not in versions:
            versions.append(version)
            naming = f"CALL system.create_snapshot('s{version}', {version})"
            if len(versions) % 5 == 2 and not _send(client, "naming", [naming], as_of=version)["error"]:
                named.append(f"s{version}")
        if len(named) > 3:
            _send(client, "naming", [f"CALL system.release_snapshot('{named.pop(1)}')"])
        for as_of in (client.draw.choice(known) for known in (versions, named) if known):
            _send(client, "recollection", ["BEGIN", f"SET LOCAL geoquilt.as_of = '{as_of}'", *QUESTIONS, "COMMIT"], as_of=as_of)


def _widen(client: Client) -> None:
    """No writer names the new columns, so every row must have their defaults."""
    added: list[tuple[str, int]] = []
    for turn in itertools.count():
        if client.feed.stopped.wait(2):
            return
        table = client.draw.choice(model.TABLES)
        column = f"c{turn} {client.draw.choice(['integer', 'text', 'numeric'])} DEFAULT '{turn}'"
        if turn % 8 == 2 and not _send(client, "widening", [f"ALTER TABLE {table} ADD COLUMN {column}"])["error"]:
            added.append((table, turn))
        if wrong := " OR ".join(f"c{number} IS DISTINCT FROM '{number}'" for widened, number in added if widened == table):
            _send(client, "defaults", [f"SELECT * FROM {table} WHERE {wrong} LIMIT 3"])


def _transfer(client: Client) -> None:
    """Rows are locked in the order of their ids, so there is no deadlock. The sum of the balances stays zero."""
    while not client.feed.stopped.wait(0.2):
        attempt, (source, target) = next(client.feed.attempts), sorted(client.draw.sample(range(ACCOUNTS), 2))
        changes = [
            f"UPDATE accounts SET turns = turns + 1, balance = balance + {amount}, geom = '{model.point(*model.place(client.draw))}'"
            f" WHERE id = {account} RETURNING turns"
            for account, amount in ((source, -attempt), (target, attempt))
        ]
        texts = ["BEGIN", f"INSERT INTO transfers VALUES ({attempt}, {source}, {target})", *changes, "COMMIT"]
        _send(client, "transfer", texts, attempt=attempt, accounts=[source, target])
        reads = ["SELECT id, turns, balance FROM accounts ORDER BY id", "TABLE transfers"]
        _send(client, "balances", ["BEGIN ISOLATION LEVEL REPEATABLE READ", *reads, "COMMIT"])


def is_excused(event: Event, events: dict[str, list[Event]]) -> bool:
    """Returns whether the record has a documented cause for this request's 40001 or 72000."""
    if event["error"][0] == EXPIRED:
        moments = [moment for moment in events["moment"] if not moment["error"] and moment["answers"][1][0][0] == event.get("as_of")]
        return bool(moments) and retention.is_old_enough(events["run"][0], event, moments)
    if event["error"][0] != wire.CONFLICT:
        return False
    if event["kind"] == "transfer":
        harmful = [played for played in events["played"] if played["name"].startswith(EPISODES_THAT_HARM_GATEWAYS)]
        harmed = any(p["begin"] < event["end"] and event["begin"] < p["end"] + COMMITTER_BACKOFF_SECONDS for p in harmful)
        return harmed and locks.explains_conflict(event, events)
    return event["kind"] == "write" and any(locks.overlap(event, widening) for widening in events["widening"])


def violations(events: dict[str, list[Event]]) -> Findings:
    answered = {kind: [event for event in events[kind] if not event["error"]] for kind in REQUESTS}
    seen: dict[str, object] = {}
    for event in answered["moment"] + answered["recollection"]:
        answers = [sorted(rows) for rows in event["answers"][2:-1]]
        if seen.setdefault(event.get("as_of") or event["answers"][1][0][0], answers) != answers:
            yield "the past reads as it did", event
    yield from (("every row has a new column's default", event) for event in answered["defaults"] if event["answers"][0])
    turns = set()
    for event in answered["transfer"]:
        for account, rows in zip(event["accounts"], event["answers"][2:]):
            if len(rows) != 1 or (account, rows[0][0]) in turns:
                yield "an update that waited changes the newest row once", event
            turns |= {(account, row[0]) for row in rows}
    for event in answered["balances"]:
        yield from _wrong_balances(event, events["transfer"])


def _wrong_balances(read: Event, transfers: list[Event]) -> Findings:
    accounts, stored = ([[int(value) for value in row] for row in rows] for rows in read["answers"][1:3])
    expected = [[account, 0, 0] for account in range(ACCOUNTS)]
    for attempt, source, target in stored:
        for account, amount in ((source, -attempt), (target, attempt)):
            expected[account][1] += 1
            expected[account][2] += amount
    attempts = {row[0] for row in stored}
    if accounts != expected or len(attempts) < len(stored):
        yield "no update is lost or doubled", read
    acknowledged = {e["attempt"] for e in transfers if not e["error"] and e["end"] < read["begin"]}
    refused = {e["attempt"] for e in transfers if e["error"] and (e["error"][0] not in wire.UNDECIDED or len(e["answers"]) < e["sent"] - 1)}
    if acknowledged - attempts or refused & attempts:
        yield "a transfer is stored if it was acknowledged, and not if it was refused", read
