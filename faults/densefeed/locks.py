"""Records when row locks can have been lost, and decides whether that explains a transfer's 40001."""

import re
import time
from datetime import datetime
from typing import Any

from blackbox.cluster import GATEWAYS

from .clients import Event

NEW_KEEPER = re.compile(r"^(\S+ \S+) INFO LockKeeper - (\S+) keeps the row locks in term \d+; (\d+) of", re.MULTILINE)
LOGGING_SECONDS = 1  # A keeper grants locks just before it logs its term.


def record_keepers(cluster: Any, history: Any) -> None:
    """Copies each change of the locks' keeper from the gateways' logs into the record."""
    start = time.time() - history.now()
    for gateway in GATEWAYS:
        for logged, keeper, declared in NEW_KEEPER.findall((cluster.directory / "logs" / gateway).read_text()):
            at = datetime.fromisoformat(logged).timestamp() - start
            history.add("keeper", node=keeper, at=at, unheard=len(GATEWAYS) - 1 - int(declared))


def current_keeper(cluster: Any) -> str:
    """Returns the node whose gateway has last taken the role of committer and keeper."""
    logs = [(cluster.directory / "logs" / gateway).read_text() for gateway in GATEWAYS]
    return str(max(term for log in logs for term in NEW_KEEPER.findall(log))[1]).removesuffix("-gateway")


def explains_conflict(transfer: Event, events: dict[str, list[Event]]) -> bool:
    """Returns whether the transfer, or one that changed the same account at the same time, can have been without its locks."""
    rivals = (other for other in events["transfer"] if overlap(transfer, other) and set(other["accounts"]) & set(transfer["accounts"]))
    return any(_was_exposed(rival, events) for rival in rivals)


def overlap(one: Event, other: Event) -> bool:
    return bool(one["begin"] < other["end"] and other["begin"] < one["end"])


def _was_exposed(transfer: Event, events: dict[str, list[Event]]) -> bool:
    """Locks are at risk only while gateways are out of touch, or if a new keeper has not heard from all of them."""
    changes = (keeper["at"] for keeper in events["keeper"] if keeper["unheard"])
    spans_change = any(transfer["begin"] < at < transfer["end"] + LOGGING_SECONDS for at in changes)
    return spans_change or any(overlap(transfer, apart) for apart in events["apart"])
