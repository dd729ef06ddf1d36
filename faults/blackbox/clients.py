"""The workload: writers, analysts and an administrator, and the record of all that they do."""

import itertools
import random
import threading

from .queries import QUERIES
from .wire import Connection, Failure
from .world import COLUMNS, FIRST_LOAD, TABLES, Load

ANALYSTS = 4
WRITERS = 3
LOADS_KEPT = 6
MOST_ROWS = {"nests": 1500, "fields": 120, "fires": 12, "parks": 3}


class Clients:
    """Single requests. Each returns its event, whose `error` is None or [code, message]."""

    def __init__(self, world, history, gateways):
        self.world = world
        self.history = history
        self.gateways = gateways
        self.numbers = itertools.count()

    def new_load(self, adds, **more):
        load = Load(next(self.numbers), adds, **more)
        self.history.add("plan", load=load)
        return load

    def load(self, gateway, load, patience=None):
        """With `patience`, waits only so many seconds for the acknowledgement."""

        def send(connection):
            steps = self.world.statements(load)
            for step, (sql, data) in enumerate(steps, 1):
                if patience and step == len(steps):
                    connection.hang_up_after(patience)
                connection.run(sql, data, finish=load.spoiled != "hang up")

        return self._request("load", gateway, send, number=load.number)

    def query(self, gateway, *names):
        """Several queries share one snapshot, under REPEATABLE READ."""

        def send(connection):
            if len(names) > 1:
                connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ")
            return [sorted([int(value) for value in row] for row in connection.run(QUERIES[name])) for name in names]

        return self._request("query", gateway, send, names=names)

    def ask(self, gateway, load):
        sql = f"SELECT state FROM system.loads WHERE label = '{load.label}'"
        return self._request("ask", gateway, lambda connection: connection.run(sql), number=load.number)

    def list_loads(self, gateway, after=-1):
        sql = f"SELECT label, version FROM system.loads WHERE state = 'committed' AND version > {after}"
        return self._request("listing", gateway, lambda connection: connection.run(sql), after=after)

    def administer(self, gateway, sql):
        return self._request("administer", gateway, lambda connection: connection.run(sql), sql=sql)

    def create_tables(self):
        for table in TABLES:
            _insist(self.administer(self.gateways[0], f"CREATE TABLE {table} {COLUMNS}"))
        _insist(self.load(self.gateways[0], self.new_load(FIRST_LOAD)))

    def _request(self, kind, gateway, send, **fields):
        begin, result, error = self.history.now(), None, None
        try:
            with Connection(gateway) as connection:
                result = send(connection)
        except Failure as failure:
            error = [failure.code, failure.message]
        return self.history.add(kind, begin=begin, gateway=gateway, result=result, error=error, **fields)


def _insist(event):
    if event["error"]:
        raise RuntimeError(f"the cluster failed before any fault: {event}")


class Workload:
    """Runs while it is entered. The seed fixes each client's choices, but not how they interleave."""

    def __init__(self, clients):
        self.clients = clients
        self.stopped = threading.Event()
        self.failure = None
        roles = [self._analyst] * ANALYSTS + [self._writer] * WRITERS + [self._replacer, self._mover, self._lister]
        self.threads = [threading.Thread(target=self._play, args=role, daemon=True) for role in enumerate(roles)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()

    def __exit__(self, *_):
        self.stopped.set()
        for thread in self.threads:
            thread.join()
        if self.failure:
            raise self.failure

    def _play(self, place, role):
        try:
            role(random.Random(f"{self.clients.world.seed} client {place}"))
        except Exception as failure:
            self.failure = failure
            raise

    def _analyst(self, draw):
        while not self.stopped.wait(draw.uniform(0, 0.2)):
            names = draw.sample(list(QUERIES), 2 if draw.random() < 0.1 else 1)
            self.clients.query(self._gateway(draw), *names)

    def _writer(self, draw):
        """Appends, and deletes its own old loads, so that a delete's effect is known whenever it commits."""
        kept, doubtful = [], []
        while not self.stopped.wait(draw.uniform(0.2, 1.6)):
            tables = draw.sample(list(MOST_ROWS), draw.choice([1, 1, 2, 4]))
            adds = {table: draw.randint(1, MOST_ROWS[table]) for table in tables}
            way = draw.random()
            if way < 0.08:
                spoiled = draw.choice(["rollback", "bad row", "hang up"])
                self.clients.load(self._gateway(draw), self.clients.new_load(adds, spoiled=spoiled))
            elif way < 0.35:
                load = self.clients.new_load(adds)
                (doubtful if self._attempt(draw, load)["error"] else kept).append(load)
            else:
                old = kept.pop(0) if len(kept) > draw.randint(1, LOADS_KEPT) else None
                deletes = dict.fromkeys(old.adds, old.number) if old else {}
                load = self.clients.new_load({} if len(kept) > LOADS_KEPT else adds, deletes=deletes)
                self._deliver(draw, load)
                kept += [load] if load.adds else []
            if len(doubtful) > draw.randint(0, 1):
                load = doubtful.pop(0)
                if self.clients.ask(self._gateway(draw), load)["result"] == [["committed"]]:
                    kept.append(load)

    def _replacer(self, draw):
        while not self.stopped.wait(draw.uniform(1, 5)):
            way = draw.choice(["truncate", "delete", "drop"])
            self._deliver(draw, self.clients.new_load({"zones": draw.randint(2, 8)}, replaces=way))

    def _deliver(self, draw, load):
        """Sends a load under one label until it is acknowledged, and sometimes once more."""
        while self._attempt(draw, load)["error"]:
            if self.stopped.wait(draw.choice([0, 0.1, 1])):
                return
        if draw.random() < 0.1:
            self.clients.load(self._gateway(draw), load)

    def _attempt(self, draw, load):
        patience = draw.uniform(0.002, 0.08) if draw.random() < 0.2 else None
        return self.clients.load(self._gateway(draw), load, patience)

    def _mover(self, draw):
        while not self.stopped.wait(draw.uniform(0.5, 3)):
            workers = self._administer(draw, "SELECT name, state FROM system.workers ORDER BY name") or []
            draining = [name for name, state in workers if state == "draining"]
            up = [name for name, state in workers if state == "up"]
            if draining:
                self._administer(draw, f"CALL system.undrain('{draining[0]}')")
                self._administer(draw, "CALL system.rebalance()")
            elif len(up) > 4:
                self._administer(draw, f"CALL system.drain('{draw.choice(up)}')")

    def _lister(self, draw):
        after, layout = -1, {}
        while not self.stopped.wait(10):
            listed = self.clients.list_loads(self._gateway(draw), after)["result"] or []
            after = max([after] + [int(version) for _, version in listed])
            if tiles := dict(self._administer(draw, "SELECT id, replicas FROM system.tiles") or []):
                tiles = {tile: set(replicas.split(",")) for tile, replicas in tiles.items()}
                moved = sum(tiles[tile] != layout[tile] for tile in tiles.keys() & layout)
                self.clients.history.add("layout", moved=moved, new=len(tiles.keys() - layout) if layout else 0)
                layout = tiles

    def _administer(self, draw, sql):
        return self.clients.administer(self._gateway(draw), sql)["result"]

    def _gateway(self, draw):
        return draw.choice(self.clients.gateways)
