"""Judges a record. Verdicts on answers and loads depend only on the order of events."""

import copy
import json
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from blackbox import wire

from . import editors, model
from .clients import STORED_BEFORE, Event

Events = dict[str, list[Event]]
Rows = list[list[str]]
EXPLICIT = (wire.LOST, wire.UNAVAILABLE, wire.IN_DOUBT, wire.SHUTDOWN)
REQUESTS = ["write", "lookup", "increment", "read", "snapshot", "last", *editors.REQUESTS]


def code(event: Event) -> str:
    return str(event["error"][0]) if event["error"] else "ok"


def may_be_stored(event: Event) -> bool:
    return code(event) == "ok" or code(event) in wire.UNDECIDED and len(event["answers"]) == event.get("sent", 1) - 1


class Reference:
    """One writer's digests and counts in zones after each step, with the times between which the step can have committed."""

    def __init__(self, seed: int, writer: int, steps: dict[int, list[Event]], inside: Callable[[int, int], Any]) -> None:
        self.step_of: dict[tuple[Any, ...], int] = {(): 0}
        self.zones = [{table: inside(-1, -1) for table in model.TABLES}]
        self.possible: list[float] = []
        self.acknowledged: list[float] = []
        rows: dict[tuple[str, int], model.Change] = {}
        sums = {table: np.zeros(4, np.int64) for table in model.TABLES}
        for step in range(1, len(steps) + 1):
            zones = dict(self.zones[-1])
            for new in model.changes(seed, writer, step):
                for sign, row in ((-1, rows.get(new[:2])), (1, new)):
                    if row and row.v is not None:
                        sums[row.table] += [sign * value for value in (1, row.id, row.v, row.x)]
                        zones[row.table] = zones[row.table] + sign * inside(row.x, row.y)
                rows[new[:2]] = new
            self.zones.append(zones)
            self.step_of[tuple((table, *map(int, sums[table])) for table in model.TABLES if sums[table][0])] = step
            self.possible.append(min((e["begin"] for e in steps[step] if may_be_stored(e)), default=np.inf))
            self.acknowledged.append(min((e["end"] for e in steps[step] if code(e) in ("ok", *STORED_BEFORE)), default=np.inf))


class Judge:
    def __init__(self, events: Events) -> None:
        self.events: Events = defaultdict(list, events)
        self.seed = events["run"][0]["seed"]
        self.violations: list[Event] = []
        self.attempts: list[dict[int, list[Event]]] = [defaultdict(list) for _ in range(model.WRITERS)]
        for event in self.events["write"]:
            self.attempts[event["writer"]][event["step"]].append(event)
        left, low, side = np.array(model.zones(self.seed)).T

        def inside(x: int, y: int) -> Any:
            return ((left <= x) & (x < left + side) & (low <= y) & (y < low + side)).astype(np.int64)

        self.background = sum(inside(*at) for at in model.background(self.seed))
        self.references = [Reference(self.seed, writer, steps, inside) for writer, steps in enumerate(self.attempts)]
        for check in (self._errors, self._attempts, self._lookups, self._snapshots, self._last_rows, self._increments):
            check()
        for promise, event in editors.violations(self.events):
            self._demand(False, promise, event)

    def _demand(self, holds: object, promise: str, event: Event, **details: Any) -> None:
        if not holds:
            self.violations.append({"promise": promise, **details, "event": {**event, "answers": str(event.get("answers"))[:300]}})

    def _errors(self) -> None:
        for event in self.events["stuck"]:
            self._demand(False, "the cluster heals", event)
        self._demand(self.events["last"] and not any(e["error"] for e in self.events["last"]), "every gateway answers at the end", {})
        for event in (e for kind in REQUESTS for e in self.events[kind] if e["error"]):
            if event["kind"] == "write" and code(event) in STORED_BEFORE or editors.is_excused(event, self.events):
                continue
            self._demand(code(event) in EXPLICIT, "an error is one of the documented ones", event)
            for played in self.events["played"]:
                if played["begin"] < event["end"] < played["end"] and played["begin"] - 4 < event["begin"]:
                    self._demand(event["gateway"] not in played["spared"], "nothing fails beside one fault", event, during=played["name"])

    def _attempts(self) -> None:
        for attempts in (attempts for steps in self.attempts for attempts in steps.values()):
            self._demand(sum(code(e) == "ok" for e in attempts) <= 1, "a label, a number or a key loads once", attempts[-1])
            for event in attempts:
                rival = any(may_be_stored(other) and other["begin"] < event["end"] for other in attempts)
                self._demand(rival or code(event) not in STORED_BEFORE, "a load that was refused is not stored", event)

    def _lookups(self) -> None:
        for event in (e for e in self.events["lookup"] if e["answers"]):
            rows = model.changes(self.seed, event["writer"], event["step"])
            expected = sorted([str(value) for value in row[:4]] for row in rows if row.v is not None)
            self._demand(sorted(event["answers"][0]) == expected, "another gateway sees an acknowledged load", event, expected=expected[:4])

    def _steps_of(self, event: Event, digests: Rows) -> list[int] | None:
        found = defaultdict(list)
        for number, table, *sums in sorted(digests):
            found[int(number)].append((table.strip(), *map(int, sums)))
        steps = [reference.step_of.get(tuple(found[writer]), -1) for writer, reference in enumerate(self.references)]
        torn = {writer: found[writer] for writer, step in enumerate(steps) if step < 0}
        self._demand(not torn, "a snapshot has whole loads, each once", event, torn=torn)
        return None if torn else steps

    def _snapshots(self) -> None:
        seen = []
        for event in self.events["read"] + self.events["snapshot"] + self.events["last"]:
            answers = event["answers"][event["kind"] == "snapshot":]
            if not answers or not (steps := self._steps_of(event, answers[0])):
                continue
            seen.append((steps, event))
            newest = max((r.possible[step - 1] for r, step in zip(self.references, steps) if step), default=0)
            missed = min((time for r, step in zip(self.references, steps) for time in r.acknowledged[step:][:1]), default=np.inf)
            self._demand(missed > event["begin"], "a query sees every load acknowledged before it", event, missed=missed)
            self._demand(newest < event["end"], "a load that was refused is not stored", event)
            self._demand(newest < missed, "a snapshot is a prefix of the commits", event)
            if event["kind"] == "snapshot":
                self._held(event, steps, answers)
        seen.sort(key=lambda pair: (sum(pair[0]), pair[1]["begin"]))
        latest = 0
        for (earlier, before), (later, event) in zip(seen, seen[1:]):
            latest = max(latest, before["begin"])
            self._demand(all(a <= b for a, b in zip(earlier, later)), "a snapshot is a prefix of the commits", event)
            self._demand(latest < event["end"], "a query sees all that an earlier one saw", event)

    def _held(self, event: Event, steps: list[int], answers: list[Rows]) -> None:
        expected = [sorted(answers[0])]
        for table in model.TABLES:
            joined = zip(self.references[: event.get("below")], steps)
            counts = sum(r.zones[step][table] for r, step in joined) + self.background * (table == "pings")
            expected.append(sorted([str(zone), str(count)] for zone, count in enumerate(counts) if count))
        producers = [writer for writer in range(model.WRITERS) if model.kind_of(writer) in ("producer", "upsert", "correction")]
        expected.append(sorted([f"w{writer}", str(steps[writer])] for writer in producers if steps[writer]))
        promises = ["a transaction keeps its snapshot", *["a join equals the reference"] * 2, "producers' numbers are the snapshot's"]
        for i, rows in enumerate(answers[:8]):
            wrong = [pair for pair in zip(sorted(rows), expected[i % 4]) if pair[0] != pair[1]]
            self._demand(sorted(rows) == expected[i % 4], promises[i % 4], event, statement=i, got_and_expected=wrong[:4])

    def _last_rows(self) -> None:
        for event in (e for e in self.events["last"] if not e["error"]):
            expected: dict[tuple[str, int], tuple[model.Change | None, list[Event]]] = {}
            labels = {label for label, in event["answers"][3]}
            for writer, last in enumerate(self._steps_of(event, event["answers"][0]) or []):
                for step, attempts in sorted(self.attempts[writer].items()):
                    if model.kind_of(writer) in ("labelled", "two_tables", "merge"):
                        self._demand((f"w{writer}-{step}" in labels) == (step <= last), "system.loads has the stored labels", attempts[0])
                    if step <= last:
                        expected |= {row[:2]: (row, attempts) for row in model.changes(self.seed, writer, step)}
            for table, key, v, x, attempt in event["answers"][1] if expected else []:
                row, attempts = expected.pop((table.strip(), int(key)), (None, []))
                self._demand(row and (row.v, row.x) == (int(v), int(x)), "no row is doubled or wrong", event, row=[table, key, v, x])
                stored = [e for e in attempts if e["attempt"] == int(attempt) and may_be_stored(e)]
                self._demand(stored, "a load that was refused is not stored", event, row=[table, key, attempt])
                self._demand(all(e in stored for e in attempts if code(e) == "ok"), "the acknowledged attempt is the stored one", event)
            lost = [row for row, _ in expected.values() if row and row.v is not None]
            self._demand(not lost, "no row is lost", event, lost=lost[:4])

    def _increments(self) -> None:
        for key in {event["key"] for event in self.events["increment"]}:
            events = [e for e in self.events["increment"] if e["key"] == key and may_be_stored(e)]
            begins = sorted(e["begin"] for e in events)
            counted = sorted(((int(e["answers"][0][0][0]), e) for e in events if e["answers"]), key=lambda pair: pair[0])
            previous, latest = 0, 0
            for value, event in counted:
                most = bisect_left(begins, event["end"])
                self._demand(previous < value <= most and latest < event["end"], "an upsert counts once", event)
                previous, latest = value, max(latest, event["begin"])
            for event in (e for e in self.events["last"] if not e["error"]):
                self._demand(previous <= int(dict(event["answers"][2]).get(str(key), 0)) <= len(events), "an upsert counts once", event)


def report(events: Events, directory: Path) -> bool:
    judge = Judge(events)
    print("seed:", judge.seed, "faults:", len(judge.events["fault"]), "exited by themselves:", [e["node"] for e in judge.events["exited"]])
    for kind in REQUESTS:
        slowest = max((e["end"] - e["begin"] for e in judge.events[kind]), default=0)
        print(f"{kind}: {dict(Counter(map(code, judge.events[kind])))}, the slowest in {slowest:.0f} s")
    lines = [json.dumps(violation) for violation in judge.violations]
    (directory / "violations.jsonl").write_text("".join(line + "\n" for line in lines))
    print("violations:", dict(Counter(violation["promise"] for violation in judge.violations)))
    print(*(line[:900] for line in lines[:5]), f"FAILED: see {directory}" if lines else "PASSED", sep="\n")
    return not lines


def notices_spoiling(events: Events) -> bool:
    def middle(record: Events, kind: str) -> Event:
        good = [event for event in record[kind] if not event["error"] and (kind == "write" or any(event["answers"]))]
        return good[len(good) // 2]

    def conflict_after_healing(record: Events) -> None:
        healed = max(played["end"] for played in record["played"])
        conflict = {"begin": healed + 1, "end": healed + 2, "attempt": -1, "accounts": [-1, -2], "error": [wire.CONFLICT, ""]}
        record["transfer"].append(middle(record, "transfer") | conflict)

    def expire_early(record: Events) -> None:
        record["run"][0]["history"] = "7d"
        next(read for read in record["recollection"] if read["as_of"].isdigit())["error"] = [editors.EXPIRED, ""]

    first_read = next(event for event in events["read"] if event["answers"])
    spoilers: dict[str, Callable[[Events], object]] = {
        "a refused load is stored": lambda record: middle(record, "write").update(error=[wire.UNAVAILABLE, ""], gateway=""),
        "a load succeeds twice": lambda record: record["write"].append(middle(record, "write")),
        "a lookup misses a row": lambda record: middle(record, "lookup")["answers"][0].pop(),
        "a read is old": lambda record: middle(record, "read").update(answers=first_read["answers"]),
        "a read is torn": lambda record: middle(record, "read")["answers"][0][0].__setitem__(2, "1"),
        "a join misses a zone": lambda record: middle(record, "snapshot")["answers"][2].pop(),
        "a snapshot moves": lambda record: middle(record, "snapshot")["answers"][5].pop(),
        "an upsert is lost": lambda record: record["increment"].append(middle(record, "increment")),
        "a row is lost": lambda record: middle(record, "last")["answers"][1].pop(),
    }
    if "transfer" in events:
        spoilers |= {
            "the past changes": lambda record: middle(record, "recollection")["answers"][3].pop(),
            "a transfer is lost": lambda record: middle(record, "balances")["answers"][2].pop(),
            "two updates change one row version": lambda record: record["transfer"].append(middle(record, "transfer")),
            "a lock is lost after the cluster has healed": conflict_after_healing,
            "a young version expires": expire_early,
            "a row lacks a default": lambda record: record["defaults"][0].update(error=None, answers=[[["1"]]]),
        }
    before, missed = len(Judge(events).violations), 0
    for name, spoil in spoilers.items():
        spoilt = copy.deepcopy(events)
        spoil(spoilt)
        noticed = len(Judge(spoilt).violations) > before
        missed += not noticed
        print(f"{name}: {'noticed' if noticed else 'MISSED'}", flush=True)
    return not missed
