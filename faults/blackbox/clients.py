"""Single requests, and the record of each."""

import collections
import contextlib
import hashlib
import itertools
import threading

from . import accounts, savepoints, sequences
from .commands import LAUNCHER
from .files import load_files
from .queries import FORCED, LEDGER, LOW_LIMITS, NAMED, STORED_VIEW, VIEW, limiting
from .wire import ALREADY_COMMITTED, LABEL_FAILED, Connection, Failure
from .world import COLUMNS, FIRST_LOAD, PLACES, TABLES, Load, padding

PLAIN_TABLES = ["ledger (id serial, entry integer)", "claims (key integer PRIMARY KEY)", "scratch (n integer)"]
TALLY = "tally AS SELECT 0 AS n"


class Clients:
    """Each request returns its event, whose `error` is None or [code, message]."""

    def __init__(self, world, history, gateways, login):
        self.world = world
        self.history = history
        self.gateways = gateways
        self.login = login
        self.launcher = LAUNCHER  # Of the release that the cluster runs, whose `load` it understands.
        self.atlas = {}  # name -> statement
        self.questions = {}  # name -> statements
        self.acknowledged = []  # loads
        self.tracks = []  # the numbers of the first batches, if there is such a table
        self.numbers = itertools.count()
        self.roaming = threading.Lock()  # Held while a command may choose gateways for itself.

    def new_load(self, adds, **more):
        load = Load(next(self.numbers), adds, **more)
        self.history.add("plan", load=load)
        return load

    def load(self, gateway, load, patience=None):
        """With `patience`, waits only so many seconds for the acknowledgement."""
        send = _sender(self.world.statements(load), patience, finish=load.spoiled != "hang up")
        with Connection(gateway, self.login) as connection:
            event = self.labelled("load", connection, load.label, send, number=load.number)
        if not event["error"] and not load.spoiled:
            self.acknowledged.append(load)
        return event

    def load_files(self, gateway, load, machine=1, patience=None, ends_in_bad_row=False):
        about = {"number": load.number, "machine": machine}
        texts = self.world.files(load, machine)
        if ends_in_bad_row:
            texts[-1] += "x,0,0,POINT(0 0)\n"
        return self.request("load", gateway, lambda _: load_files(self, gateway, load, machine, patience, texts), **about)

    def share(self, gateway, load, writer, patience=None):
        """One writer's part of a load from many."""
        send = _sender(self.world.share(load, writer), patience)
        with Connection(gateway, self.login) as connection:
            return self.labelled("share", connection, load.share_label(writer), send, number=load.number, writer=writer)

    @contextlib.contextmanager
    def reservation(self, gateway, sample):
        """Holds tiles for a load from many writers, if it can. The sample must never be seen."""
        with Connection(gateway, self.login) as connection:
            self.record("reservation", connection, _sender(self.world.reservation(sample)))
            yield

    def query(self, gateway, *names, pause=None, door=Connection):
        """Several queries share one snapshot, under REPEATABLE READ. With a `pause` to call, one uses a cursor."""

        def send(connection):
            texts = [self.atlas.get(name) or NAMED[name] for name in names]
            if door is Connection and FORCED.keys() & names:
                connection.run(LOW_LIMITS)
            if len(names) > 1:
                connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ")
                results = [connection.run(texts[0])]
                if pause:
                    pause()
                results += map(connection.run, texts[1:])
            elif pause:
                first = connection.run(f"BEGIN; DECLARE slow CURSOR FOR {texts[0]}; FETCH 1 FROM slow")
                pause()
                results = [first + connection.run("FETCH ALL FROM slow")]
            else:
                results = [connection.run(texts[0])]
            return [self._summary(name)(rows) for name, rows in zip(names, results)]

        with door(gateway, self.login) as connection:
            return self.record("query", connection, send, names=names, door=door.__name__, paused=bool(pause))

    def question(self, gateway, name, limit):
        def send(connection):
            connection.run(limiting(limit))
            return [connection.run(*self.questions[name])]

        return self.request("query", gateway, send, names=[name], limit=limit)

    def _summary(self, name):
        return _digest if name in self.atlas else _audit if name == "exported_tracks" else _numbers

    def refresh(self, gateway, other):
        """The stored view, read at another gateway, must be the answer of a query that began with its refresh."""
        event = self.request("refresh", gateway, _sender([("REFRESH MATERIALIZED VIEW stored", None)]))
        if not event["error"]:
            asked = {"names": ["through_view"], "door": "stored", "begin": event["begin"]}
            self.request("query", other, lambda reader: [_numbers(reader.run("SELECT * FROM stored"))], **asked)

    def enter(self, gateway, entry):
        """Adds an entry to the ledger, with no label. Before every third, the session sends a labelled marker.

        A marker that is stored clears the label. After one that is refused, the entry must be refused too until RESET;
        if it is not, the ledger gets its rows twice.
        """
        insert = "INSERT INTO ledger (entry) VALUES ({0}), ({0}), ({0})".format
        marker = -1 - entry // 100
        marking = _sender([(f"SET geoquilt.load_label = 'marker{marker}'", None), (insert(marker), None)])

        def send(connection):
            if entry % 3 == 0:
                marked = self.labelled("marker", connection, f"marker{marker}", marking)
                if marked["error"]:
                    raise Failure(*marked["error"])
                if marked["result"] == ALREADY_COMMITTED:
                    _run_unless_refused(connection, insert(entry))
                    connection.run("RESET geoquilt.load_label")
            connection.run(insert(entry))

        return self.request("entry", gateway, send, entry=entry)

    def claim(self, gateway, key):
        return self.request("claim", gateway, _sender([(f"INSERT INTO claims VALUES ({key})", None)]), key=key)

    def increment(self, gateway):
        return self.request("increment", gateway, _sender([("UPDATE tally SET n = n + 1", None)]))

    def read_tally(self, gateway):
        return self.request("tally", gateway, lambda connection: _numbers(connection.run("SELECT n FROM tally")))

    def read_ledger(self, gateway):
        return self.request("ledger", gateway, lambda connection: _numbers(connection.run(LEDGER)))

    def audit(self, gateway):
        """Reads each of the tables that are written without labels."""
        reads = (Clients.read_ledger, Clients.read_tally, accounts.read_accounts, savepoints.read_permits, sequences.read_tickets)
        return [read(self, gateway) for read in reads]

    def ask(self, gateway, load):
        sql = f"SELECT state FROM system.loads WHERE label = '{load.label}'"
        return self.request("ask", gateway, lambda connection: connection.run(sql), number=load.number)

    def list_loads(self, gateway, after=-1):
        sql = f"SELECT label, version FROM system.loads WHERE state = 'committed' AND version > {after}"
        return self.request("listing", gateway, lambda connection: connection.run(sql), after=after)

    def administer(self, gateway, sql):
        return self.request("administer", gateway, lambda connection: connection.run(sql), sql=sql)

    def create_places(self, every=1):
        """Before all else, so that any two clusters give the table and its part the same numbers."""
        steps = [(f"CREATE TABLE {PLACES}", None), ("COPY places FROM STDIN CSV", self.world.places(every))]
        self.insist(self.request("places", self.gateways[0], _sender(steps)))

    def create_tables(self):
        self.create_places()
        for table in [*PLAIN_TABLES, TALLY, *(f"{name} {COLUMNS}" for name in TABLES)]:
            self.insist(self.administer(self.gateways[0], f"CREATE TABLE {table}"))
        self.insist(self.load(self.gateways[0], self.new_load(FIRST_LOAD)))
        for sql in (VIEW, STORED_VIEW, *accounts.SETUP, *savepoints.SETUP, *sequences.SETUP):
            self.insist(self.administer(self.gateways[0], sql))

    @staticmethod
    def insist(event):
        if event["error"]:
            raise RuntimeError(f"the cluster failed before any fault: {event}")
        return event["result"]

    def request(self, kind, gateway, send, **fields):
        with Connection(gateway, self.login) as connection:
            return self.record(kind, connection, send, **fields)

    def labelled(self, kind, connection, label, send, **fields):
        """Takes 23G01 for an acknowledgement, as a client should. The event then has that code as its result."""

        def send_once(_):
            try:
                return send(connection)
            except Failure as failure:
                if failure.code != ALREADY_COMMITTED:
                    raise
                return ALREADY_COMMITTED

        return self.record(kind, connection, send_once, label=label, upgraded=self.world.is_upgraded, **fields)

    def record(self, kind, connection, send, **fields):
        begin, result, error = self.history.now(), None, None
        try:
            result = send(connection)
        except Failure as failure:
            error = [failure.code, failure.message]
        outcome = {"begin": begin, "gateway": connection.address, "result": result, "error": error}
        return self.history.add(kind, **outcome | fields)


def _sender(steps, patience=None, finish=True):
    def send(connection):
        for step, (sql, data) in enumerate(steps, 1):
            if patience and step == len(steps):
                connection.hang_up_after(patience)
            connection.run(sql, data, finish)

    return send


def _run_unless_refused(connection, sql):
    try:
        connection.run(sql)
    except Failure as failure:
        if failure.code not in (ALREADY_COMMITTED, LABEL_FAILED):
            raise


def _numbers(rows):
    return sorted([int(value) for value in row] for row in rows)


def _audit(rows):
    totals = collections.defaultdict(lambda: [0, 0, 0])
    for *numbers, text in rows:
        load, shape, tag = (int(number or -1) for number in numbers)
        count, total, spoiled = totals[load]
        totals[load] = [count + 1, total + shape * tag, spoiled + (text != padding(shape, tag))]
    return sorted([load, *total] for load, total in totals.items())


def _digest(rows):
    return [[len(rows), int(hashlib.sha256(repr(rows).encode()).hexdigest()[:12], 16)]]
