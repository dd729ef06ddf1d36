"""Judges the deadlocks in a record of promise-check or feed-check, whose own judges count every 40P01 as a violation.

Their clients take locks in different orders, so PostgreSQL would fail some of them too. A 40P01 is excused only if the record
has a cycle of waits by PostgreSQL's rules. Its transactions must be open at one moment, hold locks that can be held together, and
each want one that the next holds. No other of them may have failed for it. Every other violation of the first judge stands.

Promise-check also demands all space back three minutes after its last drop. Only a run without history can be held to that (P55).
"""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]
DEADLOCK = "40P01"
KEY_SLOTS = 16  # In promise-check's table `keyed`, two batches share keys if their numbers are equal modulo this.


class Lock(NamedTuple):
    subject: tuple[object, ...]
    is_shared: bool = False


class Wait(NamedTuple):
    """A statement that may have waited, with the times between which it ran."""

    transaction: int
    held: frozenset[Lock]
    wanted: frozenset[Lock]
    begin: float
    end: float
    is_victim: bool


def conflict(some: frozenset[Lock], others: frozenset[Lock]) -> bool:
    return any(one.subject == other.subject and not (one.is_shared and other.is_shared) for one in some for other in others)


def closes_cycle(path: list[Wait], waits: list[Wait]) -> bool:
    if len(path) > 1 and conflict(path[-1].wanted, path[0].held):
        return True
    return any(
        closes_cycle([*path, wait], waits)
        for wait in waits
        if not wait.is_victim
        and conflict(path[-1].wanted, wait.held)
        and all(wait.transaction != earlier.transaction and not conflict(wait.held, earlier.held) for earlier in path)
        and all(wait.begin < earlier.end and earlier.begin < wait.end for earlier in path)
    )


def waits_of_keyed_changes(number: int, load: Event) -> Iterator[Wait]:
    """Feed-check records each statement's key and times. Whoever inserts a key waits for any writer of it.

    An UPDATE or DELETE waits only for the writer of a row that it can see. One that changes a key holds its row meanwhile.
    """
    held: frozenset[Lock] = frozenset()
    for change in (change for change in load["ops"] if "table" in change and change["op"] != "get"):
        verb, rows = change["op"], change.get("rows")
        row, key = (Lock((change["table"], kind, change["k"])) for kind in ("row", "key"))
        new_key = Lock((change["table"], "key", change["other"]))
        when = change["begin"], change.get("end", load["end"]), load["error"] == DEADLOCK and "end" not in change
        yield Wait(number, held, frozenset([key if verb in ("insert", "skip", "upsert", "merge") else row]), *when)
        if verb == "rekey" and rows != []:
            yield Wait(number, held | {row, key}, frozenset([new_key]), *when)
        if rows and not change.get("undone"):
            is_new = verb in ("insert", "skip") or verb == "upsert" and rows[0][2] is None or key in held
            held |= {key, *[row] * (not is_new), *[new_key] * (verb == "rekey")}


def waits_of_batches(number: int, attempt: Event, effects: list[list[Any]]) -> Iterator[Wait]:
    """Promise-check records only the times of a whole attempt, so any of its statements may have waited, or been the victim."""
    held: frozenset[Lock] = frozenset()
    added = set()
    for verb, table, *batch in effects:
        wanted = {Lock((table,), is_shared=verb in ("add", "move", "delete"))}
        if verb == "add":
            added.add((table, *batch))
        elif verb in ("move", "delete") and (table, *batch) not in added:
            wanted.add(Lock((table, "rows", *batch)))
        if table == "keyed" and batch:
            wanted.add(Lock((table, "keys", batch[0] % KEY_SLOTS)))
        yield Wait(number, held, frozenset(wanted), attempt["begin"], attempt["end"], attempt["error"] == DEADLOCK)
        held |= wanted


def excused_deadlocks(events: list[Event]) -> list[Event]:
    effects = {event["label"]: event["effects"] for event in events if event["kind"] == "load" and "effects" in event}
    waits: list[Wait] = []
    for number, event in enumerate(events):
        if "ops" in event:
            waits += waits_of_keyed_changes(number, event)
        elif event["kind"] == "attempt":
            waits += waits_of_batches(number, event, effects[event["label"]])
    victims = {wait.transaction for wait in waits if wait.is_victim and closes_cycle([wait], waits)}
    return [events[number] for number in sorted(victims)]


def is_complete(events: list[Event]) -> bool:
    """Feed-check counts an incomplete record as a violation itself. Promise-check says so only if it has found no other."""
    kinds = {event["kind"] for event in events}
    lost_a_tile = any(event["kind"] == "episode" and event["name"] == "tile_is_lost" for event in events)
    return "attempt" not in kinds or kinds >= {"loads", "space", "restore", *["outage"] * lost_a_tile} and "broken_client" not in kinds


def report(directory: Path, keeps_history: bool) -> bool:
    """Writes the violations that stand to unexcused.jsonl, and returns whether the record passes."""
    events, violations = ([json.loads(line) for line in (directory / name).read_text().splitlines()]
                          for name in ("history.jsonl", "violations.jsonl"))
    excused = {(event["begin"], event["end"]) for event in excused_deadlocks(events)}
    standing = [violation for violation in violations if not _is_only_a_deadlock(violation, excused)]
    if keeps_history:
        standing = [violation for violation in standing if violation["event"].get("kind") != "space"]
        print("not judged: P55")
    (directory / "unexcused.jsonl").write_text("".join(json.dumps(violation) + "\n" for violation in standing))
    deadlocks = sum(event.get("error") == DEADLOCK for event in events)
    print(f"{len(excused)} of {deadlocks} deadlocks have a cycle of waits, and {len(standing)} of {len(violations)} violations stand.")
    print("FAILED: see unexcused.jsonl" if standing else "PASSED" if is_complete(events) else "UNDECIDED: the record is incomplete")
    return not standing and is_complete(events)


def _is_only_a_deadlock(violation: Event, excused: set[tuple[float, float]]) -> bool:
    event, what = violation["event"], violation["what"]
    is_about_the_error = what in ("an error has its cause", f"error {DEADLOCK}") or what.startswith(f"a load got {DEADLOCK} beside")
    return is_about_the_error and (event.get("begin"), event.get("end")) in excused
