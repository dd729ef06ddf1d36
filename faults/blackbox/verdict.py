"""Checks a record against the promises.

`system.loads` gives an order of commits. It is not trusted: it must agree with what clients saw, and
every answer must equal the reference after some prefix of it. Only the order of events matters here,
never how long they took, unless the verdict is `timed`.
"""

import bisect
import collections
import itertools
import math
import re

from .accounts import account_violations
from .labels import label_violations
from .ledger import ledger_violations
from .past import EXPIRED, history_violations
from .policies import policy_violations
from .reference import Reference
from .rights import DENIALS, rights_violations
from .savepoints import savepoint_violations
from .saving import saving_violations
from .sequences import sequence_violations
from .sickness import overlapping, sickness_violations
from .watchers import REWRITTEN, watcher_violations
from .wire import CONFLICT, DEADLOCK, DISK_FULL, DUPLICATE, HUNG_UP, IN_DOUBT, INTERNAL, LOST, REFUSED, SHUTDOWN
from .wire import CORRUPTED, SILENT, UNAVAILABLE, UNDECIDED
from .world import Load, World

MORE_ERRORS = {
    "share": [IN_DOUBT],
    "entry": [IN_DOUBT],
    "marker": [IN_DOUBT],
    "grant": [IN_DOUBT],
    "claim": [IN_DOUBT, DUPLICATE],
    "increment": [IN_DOUBT, CONFLICT],
    "transfer": [IN_DOUBT, CONFLICT, DEADLOCK],
    "registration": [IN_DOUBT],
    "draw": [IN_DOUBT],
    "policy": [IN_DOUBT, CONFLICT],
    "season": [IN_DOUBT, CONFLICT, EXPIRED],
    "naming": [IN_DOUBT, EXPIRED],
    "recollection": [EXPIRED],
    "look": [EXPIRED, REWRITTEN],
    "refresh": [IN_DOUBT, CONFLICT],
    "save": [IN_DOUBT, CONFLICT],
    "probe": [IN_DOUBT, *DENIALS],
}


class Verdict:
    def __init__(self, events, timed):
        self.events = collections.defaultdict(list, events)
        self.world = World(events["run"][0]["seed"])
        self.loads = {event["load"][0]: Load(*event["load"]) for event in self.events["plan"]}
        self.planned = {event["load"][0]: event["end"] for event in self.events["plan"]}
        self.attempts = collections.defaultdict(list)
        for attempt in self.events["load"]:
            self.attempts[attempt["number"]].append(attempt)
        self.listings = [event for event in self.events["listing"] if not event["error"]]
        # What ended later than this cannot be judged, since the commits are not known.
        self.horizon = max((listing["begin"] for listing in self.listings), default=0)
        self.violations = []
        self.versions = self._commit_versions()
        self.order = sorted(self.versions, key=self.versions.get)
        self.place = {number: place for place, number in enumerate(self.order, 1)}
        self.acknowledged = self._acknowledgements()
        self.answers = [query for query in self.events["query"] if not query["error"] and query["end"] < self.horizon]
        self._check_loads()
        self._check_answers()
        self._check_errors()
        self._check_outages()
        self._check_progress()
        self._check_restarts()
        self.violations += [*ledger_violations(self.events), *rights_violations(self.events), *history_violations(self.events)]
        self.violations += [*label_violations(self.events), *sickness_violations(self.events, timed)]
        for violations in (saving_violations, account_violations, savepoint_violations, sequence_violations, policy_violations):
            self.violations += violations(self.events)

    def _violated(self, promise, **evidence):
        self.violations.append({"promise": promise, **evidence})

    def _commit_versions(self):
        versions = {}
        for listing in self.listings:
            ours = [row for row in listing["result"] if re.fullmatch(r"load-\d+", row[0] or "")]
            listed = [(int(label[5:]), int(version)) for label, version in ours]
            for number, version in listed:
                if versions.setdefault(number, version) != version:
                    self._violated("a label loads once", load=number, versions=[versions[number], version])
        if self.listings and self.listings[-1]["after"] < 0:
            for number in versions.keys() - dict(listed).keys():
                self._violated("a committed load never vanishes", load=number)
        return versions

    def _acknowledgements(self):
        """When a client first heard that each load was committed."""
        heard = [event for event in self.events["load"] if not event["error"]]
        heard = [event for event in heard if self.loads[event["number"]].spoiled != "rollback"]
        heard += [event for event in self.events["ask"] if event["result"] == [["committed"]]]
        return {event["number"]: event["end"] for event in sorted(heard, key=lambda event: -event["end"])}

    def _check_loads(self):
        for number, time in self.acknowledged.items():
            if time < self.horizon and number not in self.place:
                self._violated("an acknowledged load is kept", load=self.loads[number], attempts=self.attempts[number])
        last_planned = 0
        for number in self.order:
            load, attempts = self.loads[number], self.attempts[number]
            refused = all(attempt["error"] and attempt["error"][0] not in UNDECIDED for attempt in attempts)
            if load.spoiled or (refused and self.events["finished"]):
                self._violated("a load that failed is absent", load=load, attempts=attempts)
            if self.acknowledged.get(number, math.inf) < last_planned:
                self._violated("a load follows those acknowledged before it began", load=load, attempts=attempts)
            last_planned = max(last_planned, self.planned[number])

    def _check_answers(self):
        atlas = next((event["answers"] for event in self.events["atlas"] + self.events["fieldwork"]), {})
        snapshots = list(Reference(self.world, atlas).snapshots(self.loads[number] for number in self.order))
        commits = [(self.versions[number], self.loads[number]) for number in self.order]
        self.violations += watcher_violations(self.events, commits, snapshots, self.horizon)
        sent = list(itertools.accumulate((self.planned[number] for number in self.order), max))
        # (time, place): from then on, every query must see the loads up to that place.
        known = sorted((time, self.place.get(number, 0)) for number, time in self.acknowledged.items())
        oldest = 0
        denials = [ask for ask in self.events["ask"] if not ask["error"] and ask["result"] != [["committed"]]]
        for query in sorted(self.answers + denials, key=lambda query: query["begin"]):
            while known and known[0][0] < query["begin"]:
                oldest = max(oldest, known.pop(0)[1])
            if query["kind"] == "ask":
                if self.place.get(query["number"], math.inf) <= oldest or query["result"] not in ([], [["running"]]):
                    self._violated("a label tells what became of its load", event=query)
                continue
            newest = bisect.bisect(sent, query["end"])
            place = _first_match(query, snapshots, range(oldest, newest + 1))
            if place is None:
                self._explain(query, snapshots, oldest, newest)
            else:
                bisect.insort(known, (query["end"], place))

    def _explain(self, query, snapshots, oldest, newest):
        stale = _first_match(query, snapshots, range(oldest - 1, max(oldest - 30, -1), -1))
        got = _rows(query["names"], query["result"])
        wants = [_rows(query["names"], map(snapshots[k].answer, query["names"])) for k in range(oldest, newest + 1)]
        want = min(wants, key=lambda rows: (rows - got).total() + (got - rows).total(), default=got)
        self._violated(
            "an answer equals the reference on one snapshot" if stale is None else "a query sees every earlier load",
            query={key: value for key, value in query.items() if key != "result"},
            allowed_last_loads=self.order[max(oldest - 1, 0) : newest],
            missing=sorted(want - got, key=str)[:20],
            unexpected=sorted(got - want, key=str)[:20],
        )

    def _check_errors(self):
        for event in itertools.chain(*self.events.values()):
            if event.get("error") and not self._is_explicit(event):
                self._violated("an error is one of the documented ones", event=event)

    def _is_explicit(self, event):
        code = event["error"][0]
        if code in (UNAVAILABLE, LOST, SHUTDOWN, DISK_FULL):
            return True
        if code == CORRUPTED and overlapping(event, self.events["rot"]):
            return True
        if event["kind"] == "use":  # label_violations says which refusals are right.
            return code not in (INTERNAL, SILENT)
        if event["kind"] == "administer":  # It may wait for long, or name a worker that has just changed.
            return code != INTERNAL
        if event["kind"] != "load":
            return code in MORE_ERRORS.get(event["kind"], ())
        load = self.loads[event["number"]]
        if code == CONFLICT:
            return bool(load.deletes or load.update or load.replaces or load.late == "remove") or self._met_alter(event)
        return code in (IN_DOUBT, REFUSED) or (load.spoiled == "bad row" and code.startswith("22"))

    def _met_alter(self, attempt):
        """Whether it is an ALTER TABLE, or one may have been committed meanwhile on a table that it adds to."""
        load = self.loads[attempt["number"]]
        return bool(load.alters) or any(
            self.planned[other.number] < attempt["end"]
            and attempt["begin"] < self.acknowledged.get(other.number, math.inf)
            for other in self.loads.values()
            if other.alters in load.adds
        )

    def _check_outages(self):
        for outage in self.events["outage"]:
            if not outage["load"] or outage["load"][0] != UNAVAILABLE:
                self._violated("with under two replicas, a load is refused", event=outage)
            code, message = outage["query"] or (None, "")
            if outage["alive"] == 0 and not (code == UNAVAILABLE and re.search(r"tile \S*\d", message)):
                self._violated("with no replica, a query fails and names the tile", event=outage)

    def _check_progress(self):
        for event in self.events["stuck"]:
            self._violated("the cluster goes on without one node, and heals", event=event)
        for event in self.events["backup"]:
            if event["saved"] and not event["answered"]:
                self._violated("a backup can be restored", event=event)
            if not event["saved"] and not event["messages"][0]:
                self._violated("a backup ends, or says why not", event=event)
            if event.get("miscounted"):
                self._violated("a chain's changes add up to its tables", event=event)
        failed = [event for kind in ("query", "saved", "reading") for event in self.events[kind] if event["error"]]
        failed += [event for event in self.events["look"] if event["error"] and event["error"][0] not in MORE_ERRORS["look"]]
        failed += [event for event in self.events["save"] if event["error"] and not _own_doing(event)]
        for calm, query in itertools.product(self.events["calm"], failed):
            if calm["begin"] < query["begin"] and query["end"] < calm["end"]:
                self._violated("a query outlives any one worker", event=query)

    def _check_restarts(self):
        kinds = ("query", "ledger", "load", "share", "entry", "claim", "increment", "tally", "refresh")
        kinds += ("save", "saved", "reading", "transfer", "accounts", "registration", "permits", "draw", "tickets")
        kinds += ("policy", "sight", "records")
        failed = [event for kind in kinds for event in self.events[kind] if event["error"] and not _own_doing(event)]
        for roll, event in itertools.product(self.events["rolled"], failed):
            if roll["begin"] < event["begin"] and event["end"] < roll["end"] and not _was_away(roll, event):
                self._violated("in a rolling restart, nothing on another gateway fails", event=event)


def _own_doing(event):
    code, message = event["error"]
    return message.startswith(HUNG_UP) or code in (CONFLICT, DEADLOCK, DUPLICATE) or code.startswith("22")


def _was_away(roll, event):
    used = [event["gateway"], *event.get("readers", [])]
    times = [(begin, end) for gateway, begin, end in roll["away"] if gateway in used]
    return any(event["begin"] < end and begin < event["end"] for begin, end in times)


def _first_match(query, snapshots, places):
    for place in places:
        if all(snapshots[place].answer(name) == rows for name, rows in zip(query["names"], query["result"])):
            return place
    return None


def _rows(names, results):
    return collections.Counter((name, *row) for name, rows in zip(names, results) for row in rows)
