"""The writers, analysts and administrator that keep the cluster busy."""

import contextlib
import functools
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import atlas, fieldwork, streams
from .accounts import Tellers
from .console import Console
from .past import Historian
from .policies import Gamekeeper
from .queries import EXCHANGED, FORCED, QUERIES
from .rights import Warden
from .savepoints import Registrar
from .saving import Saver
from .sequences import Drawers
from .watchers import Watcher
from .wire import Connection
from .world import ALTERED, COLUMNS

ANALYSTS = 4
WRITERS = 3
LOADS_KEPT = 6
MOST_RERUNS = 100
MOST_ROWS = {"nests": 1500, "fields": 120, "fires": 12, "parks": 3}


class Workload:
    """Runs while it is entered. The seed fixes each client's choices, but not how they interleave."""

    def __init__(self, clients, archive):
        self.clients = clients
        self.archive = archive
        self.stopped = threading.Event()
        self.failure = None
        self.warden = Warden(clients, random.Random(f"{clients.world.seed} warden"))
        roles = [self._analyst] * ANALYSTS + [self._writer] * WRITERS + [self._replacer, self._mover, self._lister]
        roles += [self._slow_analyst, self._bulk_writer, self._clerk, self._auditor, self._rivals, self._warden]
        roles += [self._alterer, self._refresher, self._file_writer, self._saver, self._streamer, self._exporter]
        if archive:
            roles.append(self._archivist)
        if clients.atlas:
            roles += [self._late_writer] + [self._atlas_analyst] * atlas.ANALYSTS
        if clients.tracks:
            roles += [self._tracker, self._scanner]
        if clients.questions:
            roles += [self._late_writer, self._field_saver] + [self._fieldworker] * fieldwork.ANALYSTS
        roles += [self._tellers, self._registrar, self._drawers, self._gamekeeper, self._historian, self._watcher]
        self.threads = [threading.Thread(target=self._play, args=role, daemon=True) for role in enumerate(roles)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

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
            choice = [name for name in self._queries() if name not in EXCHANGED or draw.random() < 0.4]
            names = draw.sample(choice, 2 if draw.random() < 0.1 else 1)
            door = Console if len(names) == 1 and draw.random() < 0.2 else Connection
            self.clients.query(self._gateway(draw), *names, door=door)

    def _slow_analyst(self, draw):
        """Keeps a snapshot while tiles move, and tables are compacted and cleaned up."""
        while not self.stopped.wait(draw.uniform(0, 4)):
            names = draw.sample(self._queries(), draw.randint(1, 2))
            pause = functools.partial(time.sleep, draw.choice([1, 2, 5, 12]))
            self.clients.query(self._gateway(draw), *names, pause=pause)

    def _refresher(self, draw):
        while not self.stopped.wait(draw.uniform(2, 8)):
            self.clients.refresh(self._gateway(draw), self._gateway(draw))

    def _atlas_analyst(self, draw):
        while not self.stopped.is_set():
            if self.clients.query(self._gateway(draw), draw.choice(list(self.clients.atlas)))["error"]:
                self.stopped.wait(0.5)

    def _fieldworker(self, draw):
        """Asks the benchmark's own questions as often as the many random ones."""
        names = [name for name, statements in self.clients.questions.items() if len(statements) == 1]
        own = [name for name in names if "random" not in name]
        while not self.stopped.wait(draw.uniform(0, 0.2)):
            name = draw.choice(draw.choice([own, names]))
            self.clients.question(self._gateway(draw), name, draw.choice(fieldwork.LIMITS))

    def _field_saver(self, draw):
        saver = Saver(self.clients, draw, self.stopped, "answered")
        while not self.stopped.wait(draw.uniform(1, 6)):
            saver.answer(draw.choice([name for name, steps in self.clients.questions.items() if len(steps) > 1]))

    def _saver(self, draw):
        self._await_upgrade()
        saver = Saver(self.clients, draw, self.stopped, "saved")
        while not self.stopped.wait(draw.uniform(1, 6)):
            saver.save_a_join()

    def _streamer(self, draw):
        self._await_upgrade()
        while not self.stopped.wait(draw.uniform(0, 4)):
            streams.read_slowly(self.clients, self._gateway(draw), draw)

    def _exporter(self, draw):
        self._await_upgrade()
        while not self.stopped.wait(draw.uniform(1, 6)):
            streams.export(self.clients, draw.choices(self.clients.gateways, k=draw.randint(3, 6)), draw)

    def _late_writer(self, draw):
        ways = itertools.cycle(["add", "remove"])
        while not self.stopped.wait(15):
            self._deliver(draw, self.clients.new_load({}, late=next(ways)))

    def _tracker(self, draw):
        """Replaces the oldest batch, so that the large table is merged again and again."""
        batches = list(self.clients.tracks)
        while not self.stopped.wait(draw.uniform(1, 4)):
            load = self.clients.new_load({}, batch=True, deletes={"tracks": batches.pop(0)})
            self._deliver(draw, load)
            batches.append(load.number)

    def _scanner(self, draw):
        while not self.stopped.wait(draw.uniform(0.5, 2)):
            self.clients.query(self._gateway(draw), draw.choice(["tracks", "tracks", "tracks_in_parks", "places"]))

    def _clerk(self, draw):
        entries = itertools.count(1)
        while not self.stopped.wait(draw.uniform(0.5, 2.5)):
            self.clients.enter(self._gateway(draw), next(entries))

    def _rivals(self, draw):
        keys = itertools.count()
        with ThreadPoolExecutor(2) as rivals:
            while not self.stopped.wait(draw.uniform(1, 5)):
                list(rivals.map(self.clients.claim, [self._gateway(draw), self._gateway(draw)], [next(keys)] * 2))
                list(rivals.map(self.clients.increment, [self._gateway(draw), self._gateway(draw)]))

    def _warden(self, _):
        self.warden.run(self.stopped)

    def _archivist(self, draw):
        while not self.stopped.wait(draw.uniform(10, 50)):
            self.archive.back_up_and_restore(self._gateway(draw), self.warden.users)

    def _auditor(self, draw):
        while not self.stopped.wait(draw.uniform(2, 10)):
            self.clients.audit(self._gateway(draw))

    def _tellers(self, draw):
        self._repeat_once_upgraded(draw, Tellers(self.clients, draw).transfer_at_once)

    def _registrar(self, draw):
        self._repeat_once_upgraded(draw, Registrar(self.clients, draw).register)

    def _drawers(self, draw):
        self._repeat_once_upgraded(draw, Drawers(self.clients, draw).draw_at_once)

    def _gamekeeper(self, draw):
        self._repeat_once_upgraded(draw, Gamekeeper(self.clients, draw).change_and_look)

    def _historian(self, draw):
        self._repeat_once_upgraded(draw, Historian(self.clients, draw).change_and_look_back)

    def _watcher(self, draw):
        self._repeat_once_upgraded(draw, Watcher(self.clients, draw).look)

    def _repeat_once_upgraded(self, draw, step):
        self._await_upgrade()
        while not self.stopped.wait(draw.uniform(0.5, 3)):
            step()

    def _writer(self, draw):
        """Appends, and updates and deletes its own old loads, so that the effect is known whenever it commits."""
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
                failed = self.clients.load(self._gateway(draw), load, _patience(draw))["error"]
                (doubtful if failed else kept).append(load)
            elif way < 0.45 and kept:
                self._update(draw, draw.choice(kept))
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

    def _update(self, draw, old):
        table = draw.choice(list(old.adds))
        shape = draw.randrange(len(self.clients.world.stock[table]))
        self._deliver(draw, self.clients.new_load({}, update=(table, old.number, shape)))

    def _replacer(self, draw):
        while not self.stopped.wait(draw.uniform(1, 5)):
            way = draw.choice(["truncate", "delete", "drop", "rename"])
            self._deliver(draw, self.clients.new_load({"zones": draw.randint(2, 8)}, replaces=way))

    def _alterer(self, draw):
        while not self.stopped.wait(draw.uniform(3, 12)):
            self._deliver(draw, self.clients.new_load({}, alters=ALTERED))

    def _file_writer(self, draw):
        while not self.stopped.wait(draw.uniform(10, 40)):
            table, machines = draw.choice(["nests", "fields"]), draw.choice([0, 1, 2])
            adds = {table: draw.randint(10, MOST_ROWS[table])}
            load = self.clients.new_load(adds, files=draw.randint(1, 4), machines=machines)
            if machines:
                with self.clients.roaming:
                    loaded = _side_by_side(draw, machines, lambda k, own: self._feed(own, load, k + 1))
            else:  # It is not sent again, so that its exit code is put to the test.
                loaded = not self.clients.load_files(self._gateway(draw), load)["error"]
            if loaded:
                self._deliver(draw, self.clients.new_load({}, deletes={table: load.number}))

    def _feed(self, draw, load, machine):
        """Goes on even after the run has ended, since the other machine waits for this one."""
        for _ in range(MOST_RERUNS):
            patience = draw.uniform(1, 12) if draw.random() < 0.3 else None
            if not self.clients.load_files(self._gateway(draw), load, machine, patience)["error"]:
                return True
            time.sleep(2)
        self.clients.history.tell("stuck", what=f"machine {machine} of {load.label}")
        return False

    def _bulk_writer(self, draw):
        """Loads through a staging table, as docs/files.md says, and later deletes the rows again."""
        while not self.stopped.wait(draw.uniform(1, 6)):
            table = draw.choice(list(MOST_ROWS))
            adds, spoiled = {table: draw.randint(1, 2 * MOST_ROWS[table])}, "give up" * (draw.random() < 0.15)
            load = self.clients.new_load(adds, writers=draw.randint(2, 4), spoiled=spoiled)
            with contextlib.ExitStack() as held:
                if draw.random() < 0.4:
                    sample = self.clients.new_load(adds, spoiled="rollback")
                    held.enter_context(self.clients.reservation(self._gateway(draw), sample))
                if not self._stage(draw, load):
                    return
                if spoiled:
                    self._administer_surely(draw, f"DROP TABLE IF EXISTS {load.staging}")
                elif not self._deliver(draw, load):
                    return
            if not spoiled and not self.stopped.wait(draw.uniform(1, 6)):
                self._deliver(draw, self.clients.new_load({}, deletes={table: load.number}))

    def _stage(self, draw, load):
        def write(writer, own_draw):
            return self._repeat(own_draw, functools.partial(self.clients.share, load=load, writer=writer))

        if not self._administer_surely(draw, f"CREATE TABLE IF NOT EXISTS {load.staging} {COLUMNS}"):
            return False
        return _side_by_side(draw, load.writers, write)

    def _deliver(self, draw, load):
        delivered = self._repeat(draw, functools.partial(self.clients.load, load=load))
        if delivered and draw.random() < 0.2:
            self.clients.ask(self._gateway(draw), load)
        return delivered

    def _repeat(self, draw, request):
        """Sends a labelled request until it is acknowledged, and sometimes once more. False if the run ends first."""
        while request(self._gateway(draw), patience=_patience(draw))["error"]:
            if self.stopped.wait(draw.choice([0, 0.1, 1])):
                return False
        if draw.random() < 0.1:
            request(self._gateway(draw))
        return True

    def _mover(self, draw):
        while not self.stopped.wait(draw.uniform(0.5, 3)):
            workers = self._administer(draw, "SELECT name, state FROM system.workers ORDER BY name") or []
            draining = [name for name, state in workers if state == "draining"]
            up = [name for name, state in workers if state == "up"]
            if draining:
                self._administer(draw, f"CALL system.undrain('{draining[0]}')")
                self._administer(draw, "CALL system.rebalance()")
            elif len(up) > 4:
                rates = [16, 64] if self.clients.tracks else [1, 32]  # MiB a second
                self._administer(draw, f"CALL system.throttle({draw.choice(rates)})")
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

    def _administer_surely(self, draw, sql):
        while self._administer(draw, sql) is None:
            if self.stopped.wait(0.5):
                return False
        return True

    def _queries(self):
        return [name for name in QUERIES if self.clients.world.is_upgraded or name not in FORCED]

    def _await_upgrade(self):
        while not self.clients.world.is_upgraded and not self.stopped.is_set():
            time.sleep(1)

    def _gateway(self, draw):
        return draw.choice(self.clients.gateways)


def _side_by_side(draw, count, write):
    draws = [random.Random(draw.random()) for _ in range(count)]
    with ThreadPoolExecutor(count) as writers:
        return all(writers.map(write, range(count), draws))


def _patience(draw):
    return draw.uniform(0.002, 0.08) if draw.random() < 0.2 else None
