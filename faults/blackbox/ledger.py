"""Judges the ledger: a table without shapes, to which loads without a label add entries of three rows.

And the claims: of two clients that insert one primary key at the same moment, exactly one succeeds.
And the tally: one row, to which two clients at once add 1.
"""

import bisect
import collections
import math

from .wire import DUPLICATE, SHUTDOWN, UNDECIDED

ROWS_OF_AN_ENTRY = 3
DOUBTFUL = set(UNDECIDED) - {SHUTDOWN}  # A gateway that stops in good order has not run what it did not answer.


def ledger_violations(events):
    yield from _reads(events)
    yield from _claims(events)
    yield from _tally(events)


def _reads(events):
    refused = {entry["entry"] for entry in events["entry"] if entry["error"] and entry["error"][0] not in DOUBTFUL}
    known = {entry["entry"]: entry["end"] for entry in events["entry"] if not entry["error"]}  # entry -> since when
    for read in sorted((read for read in events["ledger"] if not read["error"]), key=lambda read: read["begin"]):
        rows = dict(read["result"])
        repeated = rows.pop(0)
        wrong = {
            "serial numbers and keys are unique": [repeated] if repeated else [],
            "a load is whole, and a label loads once": [key for key in rows if rows[key] != ROWS_OF_AN_ENTRY],
            "a load that failed is absent": sorted(refused & rows.keys()),
            "a query sees every earlier load": [key for key in known if known[key] < read["begin"] and key not in rows],
        }
        for promise, entries in wrong.items():
            if entries:
                yield {"promise": promise, "ledger": entries[:20], "begin": read["begin"], "gateway": read["gateway"]}
        for key in rows:
            known[key] = min(known.get(key, math.inf), read["end"])


def _claims(events):
    outcomes = collections.defaultdict(list)
    for claim in events["claim"]:
        outcomes[claim["key"]].append(claim["error"] and claim["error"][0])
    for key, codes in outcomes.items():
        if codes in ([None, None], [DUPLICATE, DUPLICATE]):
            yield {"promise": "one of two claims of a key succeeds", "key": key, "errors": codes}


def _tally(events):
    """While a run goes on, an increment may show before it is in the record."""
    certain = sorted(event["end"] for event in events["increment"] if not event["error"])
    possible = sorted(e["begin"] for e in events["increment"] if not e["error"] or e["error"][0] in DOUBTFUL)
    for read in (read for read in events["tally"] if not read["error"]):
        least = bisect.bisect(certain, read["begin"])
        most = bisect.bisect(possible, read["end"]) if events["finished"] else math.inf
        if len(read["result"]) != 1 or not least <= read["result"][0][0] <= most:
            yield {"promise": "no update is lost or doubled", "event": read, "allowed": [least, most]}
