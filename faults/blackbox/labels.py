"""Labels that are used again by another user, or for other tables or rows: the episode, and the verdict on it.

Under a label that has committed, every load is refused and changes nothing. The label's user gets 23G01, which says
that the load is stored. Any other user gets 42710, and so cannot take it for their own.
Only the `load` command succeeds again, and only with the same user, files and table.
"""

import collections
import itertools
import math
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from . import faults
from .commands import geoquilt
from .director import Director
from .files import raise_failure
from .wire import ALREADY_COMMITTED, OTHERS_LABEL, REFUSED, UNAVAILABLE, UNDECIDED, Connection
from .world import COLUMNS, LANDMARK

ROWS = 3
TABLES = ("left_bank", "right_bank")
USERS = ("ann", "bob")
LEFT, RIGHT = TABLES[:1], TABLES[1:]
# The tables of Ann's first load, and then who uses its label again, for which.
REUSES = [(LEFT, "bob", LEFT), (LEFT, "ann", RIGHT), (LEFT, "ann", LEFT), (LEFT, "bob", RIGHT)]
REUSES_IN_A_BLOCK = [*REUSES, (LEFT, "ann", TABLES), (TABLES, "ann", RIGHT)]
WAYS = {"copy": REUSES, "append": REUSES, "block": REUSES_IN_A_BLOCK, "overlap": REUSES_IN_A_BLOCK}
COMMANDS = ("command", "writers")
WAYS |= {"command": REUSES[:3], "writers": REUSES[:3]}


class Use(NamedTuple):
    marker: int  # Its rows have this in `load`.
    label: str
    user: str
    tables: tuple
    way: str


class Labels(Director):
    def __init__(self, cluster, clients):
        super().__init__(cluster, clients)
        self.staged = set()

    def label_is_reused(self):
        """The controller dies between the first uses and the second. The first are also sent again."""
        self._insist(f"CREATE TABLE IF NOT EXISTS {table} {COLUMNS}" for table in TABLES)
        self._insist(map("DROP USER IF EXISTS {0}; CREATE USER {0} PASSWORD '{0}' IN ROLE loader".format, USERS))
        markers, firsts, seconds = itertools.count(1000 * self.played), [], []
        for way, reuses in WAYS.items():
            for first_tables, user, tables in reuses:
                label = f"reused-{next(markers)}"
                firsts.append(Use(next(markers), label, "ann", first_tables, way))
                seconds.append(Use(next(markers), label, user, tables, way))
        with ThreadPoolExecutor(4) as writers:
            list(writers.map(self._use_first, firsts, seconds))
            with self._fault(faults.kill, leader := self._leader()):
                self._await_progress(leader)
                list(writers.map(self._use, seconds))
                list(writers.map(lambda use: self._use(use, own=True), firsts))
        sql = " UNION ALL ".join(f"SELECT '{table}', load, count(*) FROM {table} GROUP BY load" for table in TABLES)
        self._await("the banks", lambda: not self.clients.request("banks", self._any_address(), _running(sql))["error"])

    def _use_first(self, first, second):
        if second.way == "overlap":  # The second has written its rows before the first commits.
            with Connection(self._any_address(), self._login(second)) as connection:
                *steps, commit = _steps(second)

                def send(_):
                    _send(connection, steps)
                    self._use(first, own=True)
                    _send(connection, [commit])

                self.clients.record("use", connection, send, use=second, own=False)
        self._use(first, own=True)

    def _use(self, use, own=False):
        """Sends it until it is acknowledged or refused."""

        def send(connection):
            if use.way in COMMANDS:
                _run_command(use, connection, self.history.directory / f"reused-{use.marker}.csv")
            elif use.way == "append" and use in self.staged:  # A retry sends only the call.
                _send(connection, _steps(use)[-2:])
            else:
                *steps, last = _steps(use)
                _send(connection, steps)
                self.staged.add(use)
                _send(connection, [last])

        def is_decided():
            with Connection(self._any_address(), self._login(use)) as connection:
                error = self.clients.record("use", connection, send, use=use, own=own)["error"]
            return not error or not _is_passing(error)

        self._await(f"an answer to {use}", is_decided)

    def _login(self, use):
        return self.clients.login._replace(user=use.user, password=use.user)


def _running(sql):
    return lambda connection: connection.run(sql)


def _rows(use):
    return "".join(f"{use.marker},0,{tag},{LANDMARK}\n" for tag in range(ROWS))


def _steps(use):
    labelling = (f"SET geoquilt.load_label = '{use.label}'", None)
    if use.way == "append":
        staging = f"staged_{use.marker}"
        making = (f"DROP TABLE IF EXISTS {staging}; CREATE TABLE {staging} {COLUMNS}", None)
        appending = (f"CALL system.append('{staging}', '{use.tables[0]}')", None)
        return [making, (f"COPY {staging} FROM STDIN CSV", _rows(use)), labelling, appending]
    copies = [(f"COPY {table} FROM STDIN CSV", _rows(use)) for table in use.tables]
    return [labelling, *copies] if use.way == "copy" else [labelling, ("BEGIN", None), *copies, ("COMMIT", None)]


def _send(connection, steps):
    for sql, data in steps:
        connection.run(sql, data)


def _run_command(use, connection, path):
    path.write_text("load,shape,tag,geom\n" + _rows(use))
    options = ["--label", use.label, "--srid", 0, *(["--writers", 2] if use.way == "writers" else [])]
    cluster = {"gateways": [connection.address], "login": connection.login}
    raise_failure(geoquilt("load", use.tables[0], path, *options, **cluster))


def _is_passing(error):
    return error[0] in (*UNDECIDED, UNAVAILABLE)


def label_violations(events):
    yield from _reuse_violations(events)
    attempts = collections.defaultdict(list)
    for attempt in (event for kind in ("load", "share", "save", "marker") for event in events[kind] if "label" in event):
        attempts[attempt["label"]].append(attempt)
    for tries in attempts.values():
        yield from _retry_violations(tries, bool(events["finished"]))


def _retry_violations(tries, is_complete):
    """Judges the attempts under one label. Before an upgrade, a retry succeeded like the first attempt."""
    repeated = [attempt for attempt in tries if attempt["result"] == ALREADY_COMMITTED]
    stored = [attempt for attempt in tries if not attempt["error"] and attempt not in repeated]
    if len(stored) > 1 and any(attempt["upgraded"] for attempt in stored):
        yield {"promise": "a load under a committed label is refused", "attempts": tries}
    possible = stored + [attempt for attempt in tries if attempt["error"] and attempt["error"][0] in UNDECIDED]
    first = min((attempt["begin"] for attempt in possible), default=math.inf)
    if is_complete and any(attempt["end"] < first for attempt in repeated):
        yield {"promise": "23G01 means that another attempt has committed", "attempts": tries}


def _reuse_violations(events):
    for banks in (read for read in events["banks"] if not read["error"]):
        stored = {(table, int(marker)): int(count) for table, marker, count in banks["result"]}
        attempts = collections.defaultdict(list)
        for attempt in (attempt for attempt in events["use"] if attempt["end"] < banks["begin"]):
            attempts[attempt["use"][0]].append(attempt)
        for tries in attempts.values():
            use, errors = Use(*tries[0]["use"]), [attempt["error"] for attempt in tries]
            found = {stored.get((table, use.marker), 0) for table in use.tables}
            evidence = {"use": use, "errors": errors, "rows": sorted(found)}
            answers = {error and error[0] for error in errors if not error or not _is_passing(error)}
            if not tries[0]["own"]:
                if found != {0} or answers != {_refusal_of(use)}:
                    yield {"promise": "another load under a used label is refused, and changes nothing", **evidence}
            elif found != {ROWS} or not answers <= {None, None if use.way in COMMANDS else ALREADY_COMMITTED}:
                yield {"promise": "a load that is sent again under its own label is stored once", **evidence}
            elif use.way not in COMMANDS:
                yield from _retry_violations([_as_retry(attempt) for attempt in tries], is_complete=True)


def _refusal_of(use):
    """Returns the one answer that a second use of Ann's label may get."""
    if use.way in COMMANDS:
        return REFUSED
    return ALREADY_COMMITTED if use.user == "ann" else OTHERS_LABEL


def _as_retry(attempt):
    """A use in the form that Clients.labelled records."""
    if attempt["error"] and attempt["error"][0] == ALREADY_COMMITTED:
        return attempt | {"error": None, "result": ALREADY_COMMITTED, "upgraded": True}
    return attempt | {"upgraded": True}
