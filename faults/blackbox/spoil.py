"""Spoils a sound record in one small way at a time, to show that the verdicts on accounts, savepoints, sequences and history notice."""

import collections
import copy
from collections.abc import Callable

from .accounts import account_violations
from .past import EXPIRED, history_violations
from .savepoints import savepoint_violations
from .sequences import STORING, sequence_violations
from .unlabelled import Event, Events, answered
from .wire import CONFLICT, DEADLOCK, UNAVAILABLE

KINDS = ("transfer", "accounts", "registration", "permits", "draw", "tickets", "finished", "season", "naming", "moment", "recollection",
         "fault", "run")


def _last_rows(events: Events, kind: str) -> list[list[int]]:
    rows: list[list[int]] = answered(events[kind])[-1]["result"]
    return rows


def _first_account(events: Events) -> list[int]:
    return min(_last_rows(events, "accounts"))


def _draws_with_numbers(events: Events) -> list[Event]:
    return [draw for draw in events["draw"] if draw["given"] and draw["way"] not in STORING]


def update_is_lost(events: Events) -> None:
    """Both halves go, so the sum of all balances stays right."""
    transfer = answered(events["transfer"])[0]
    changes = {transfer["payer"]: transfer["number"], transfer["payee"]: -transfer["number"]}
    for row in _last_rows(events, "accounts"):
        row[2] += 0 if row[0] else changes.get(row[1], 0)


def key_is_doubled(events: Events) -> None:
    _last_rows(events, "accounts").append(_first_account(events))


def key_is_missing(events: Events) -> None:
    _last_rows(events, "accounts").remove(_first_account(events))


def acknowledged_transfer_vanishes(events: Events) -> None:
    update_is_lost(events)
    _last_rows(events, "accounts").remove([1, answered(events["transfer"])[0]["number"], 0])


def failed_transfer_is_stored(events: Events) -> None:
    answered(events["transfer"])[0]["error"] = [UNAVAILABLE, ""]


def different_rows_conflict(events: Events) -> None:
    beside = answered(events["transfer"])[0]
    events["transfer"].append(beside | {"number": -1, "payer": -1, "payee": -2, "way": "update", "error": [CONFLICT, ""]})


def update_misses_its_row(events: Events) -> None:
    answered(events["transfer"])[0]["missed"] = [-1]


def undone_update_conflicts(events: Events) -> None:
    different_rows_conflict(events)
    events["transfer"][-1] |= {"way": "after an undone update", "isolation": "REPEATABLE READ", "undone": [True]}


def deadlock_has_no_cycle(events: Events) -> None:
    beside = answered(events["transfer"])[0]
    events["transfer"].append(beside | {"number": -1, "payer": -1, "error": [DEADLOCK, ""]})


def duplicate_is_accepted(events: Events) -> None:
    answered(events["registration"])[0]["refusals"] = [None]


def undone_row_is_stored(events: Events) -> None:
    rows = _last_rows(events, "permits")
    rows.append([min(rows)[0] + 1])


def row_before_savepoint_is_lost(events: Events) -> None:
    rows = _last_rows(events, "permits")
    rows.remove(min(rows))


def acknowledged_registration_vanishes(events: Events) -> None:
    rows, number = _last_rows(events, "permits"), answered(events["registration"])[0]["number"]
    rows[:] = [row for row in rows if row[0] // 10 != number]


def stored_number_is_given_again(events: Events) -> None:
    _draws_with_numbers(events)[-1]["given"].append(max(_last_rows(events, "tickets"))[0])


def sequence_goes_back(events: Events) -> None:
    _draws_with_numbers(events)[-1]["given"].append(0)


def undone_draw_is_stored(events: Events) -> None:
    draw = _draws_with_numbers(events)[0]
    _last_rows(events, "tickets").extend([value, draw["number"]] for value in draw["given"])


def past_row_is_lost(events: Events) -> None:
    answered(events["recollection"])[0]["result"]["rows"][0].pop()


def hidden_row_shows_in_the_past(events: Events) -> None:
    read = next(read for read in answered(events["recollection"]) if not read["as_visitor"])
    rows = read["result"]["rows"]
    read.update(as_visitor=True, result={"rows": rows, "remaining": rows[:3], "shown": rows[:3]})


def _visits(events: Events) -> list[Event]:
    return [read["result"] for read in answered(events["recollection"]) if read["as_visitor"]]


def changed_row_shows_in_the_past(events: Events) -> None:
    for visit in _visits(events):
        visit["shown"] = [[sums for sums in table if sums[0] == "0"] for table in visit["rows"][:3]]


def unchanged_row_is_hidden_in_the_past(events: Events) -> None:
    _visits(events)[0]["shown"][1].clear()


def named_snapshot_expires(events: Events) -> None:
    next(read for read in events["recollection"] if read["by_name"])["error"] = [EXPIRED, ""]


def young_version_expires(events: Events) -> None:
    events["run"][0]["history"] = "7d"
    events["fault"].clear()
    next(read for read in events["recollection"] if not read["by_name"])["error"] = [EXPIRED, ""]


SPOILERS: dict[Callable[[Events], None], str] = {
    update_is_lost: "no update is lost or doubled",
    key_is_doubled: "every snapshot has each key once",
    key_is_missing: "every snapshot has each key once",
    acknowledged_transfer_vanishes: "a query sees every earlier load",
    failed_transfer_is_stored: "a load that failed is absent",
    different_rows_conflict: "changes of different rows never conflict",
    update_misses_its_row: "an update misses only a row that was deleted",
    undone_update_conflicts: "changes of different rows never conflict",
    deadlock_has_no_cycle: "only a cycle of waits is a deadlock",
    duplicate_is_accepted: "a duplicate key fails its own statement",
    undone_row_is_stored: "ROLLBACK TO undoes exactly what followed its savepoint",
    row_before_savepoint_is_lost: "ROLLBACK TO undoes exactly what followed its savepoint",
    acknowledged_registration_vanishes: "a query sees every earlier load",
    stored_number_is_given_again: "a sequence gives no number twice",
    sequence_goes_back: "a sequence never goes back",
    undone_draw_is_stored: "a statement stores the numbers that it drew, and no others",
    past_row_is_lost: "the past reads as it did, under today's rights",
    hidden_row_shows_in_the_past: "the past reads as it did, under today's rights",
    changed_row_shows_in_the_past: "the past reads as it did, under today's rights",
    unchanged_row_is_hidden_in_the_past: "the past reads as it did, under today's rights",
    named_snapshot_expires: "history is kept",
    young_version_expires: "history is kept",
}


def _broken_promises(events: Events) -> set[str]:
    verdicts = (account_violations, savepoint_violations, sequence_violations, history_violations)
    return {found["promise"] for verdict in verdicts for found in verdict(events)}


def spoil_all(record: Events) -> bool:
    """Returns whether the record itself is sound, and each spoiled copy breaks the promise that it should."""
    sound = collections.defaultdict(list, {kind: record.get(kind, []) for kind in KINDS})
    if broken := _broken_promises(sound):
        print(f"The record already breaks: {sorted(broken)}")
        return False
    missed = 0
    for spoiler, promise in SPOILERS.items():
        events = copy.deepcopy(sound)
        spoiler(events)
        is_noticed = promise in _broken_promises(events)
        print(f"{spoiler.__name__}: {'noticed' if is_noticed else 'MISSED'}")
        missed += not is_noticed
    return not missed
