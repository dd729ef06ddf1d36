"""Decides whether a version was old enough to expire under the run's GEOQUILT_HISTORY."""

import re
from collections.abc import Iterable

from .unlabelled import Event

DEFAULT = "1d"
UNIT_SECONDS = {"": 1, "s": 1, "m": 60, "min": 60, "h": 3600, "d": 86400}


def is_old_enough(run: Event, request: Event, moments: Iterable[Event]) -> bool:
    """The moments are the reads that saw the request's version as the latest, so it was replaced after each of them began."""
    ((number, unit),) = re.findall(r"(\d+)\s*([a-z]*)", (run.get("history") or DEFAULT).lower())
    return bool(request["end"] - max(moment["begin"] for moment in moments) >= int(number) * UNIT_SECONDS[unit])
