"""Labels that are used again by another user, or for other tables or rows: the episode, and the verdict on it.

The second load may be stored or refused. It may not be acknowledged and left out.
"""

import collections
import itertools
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from . import faults
from .commands import geoquilt
from .director import Director
from .files import raise_failure
from .wire import UNAVAILABLE, UNDECIDED, Connection
from .world import COLUMNS, LANDMARK

ROWS = 3
TABLES = ("left_bank", "right_bank")
USERS = ("ann", "bob")
LEFT, RIGHT = TABLES[:1], TABLES[1:]
# The tables of Ann's first load, and then who uses its label again, for which.
REUSES = [(LEFT, "bob", LEFT), (LEFT, "ann", RIGHT), (LEFT, "ann", LEFT), (LEFT, "bob", RIGHT)]
REUSES_IN_A_BLOCK = [*REUSES, (LEFT, "ann", TABLES), (TABLES, "ann", RIGHT)]
WAYS = {"copy": REUSES, "append": REUSES, "block": REUSES_IN_A_BLOCK, "overlap": REUSES_IN_A_BLOCK}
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
            if use.way in ("command", "writers"):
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
    for banks in (read for read in events["banks"] if not read["error"]):
        stored = {(table, int(marker)): int(count) for table, marker, count in banks["result"]}
        attempts = collections.defaultdict(list)
        for attempt in (attempt for attempt in events["use"] if attempt["end"] < banks["begin"]):
            attempts[attempt["use"][0]].append(attempt)
        for tries in attempts.values():
            use, errors = Use(*tries[0]["use"]), [attempt["error"] for attempt in tries]
            found = sorted({stored.get((table, use.marker), 0) for table in use.tables})
            doubtful = any(error and error[0] in UNDECIDED for error in errors)
            evidence = {"use": use, "errors": errors, "rows": found}
            if found not in ([[ROWS]] if None in errors else [[0], [ROWS]] if doubtful else [[0]]):
                yield {"promise": "a reused label never drops rows silently", **evidence}
            if tries[0]["own"] and any(error and not _is_passing(error) for error in errors):
                yield {"promise": "a load can be sent again under its own label", **evidence}
