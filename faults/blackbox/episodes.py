"""The schedule of faults. Each episode starts from a healthy cluster and ends when it has healed.

An episode loses at most one disk, since an acknowledged load may have only two copies. Damage can lie
unseen for long, so only one worker's disk, and one coordinator's, is ever damaged.
"""

import contextlib
import itertools
import random
import signal
import time

from . import faults
from .cluster import COORDINATORS, GATEWAYS
from .world import LANDMARK

# The only limit that depends on speed. It is meant to tell slow from stuck.
STUCK_SECONDS = 180
MOST_WORKERS = 8


class Stuck(Exception):
    pass


class Episodes:
    def __init__(self, cluster, clients):
        self.cluster = cluster
        self.clients = clients
        self.history = clients.history
        self.draw = random.Random(f"{clients.world.seed} faults")
        self.damaged = [self.draw.choice(cluster.workers), self.draw.choice(COORDINATORS)]
        self.played = 0
        self.just_damaged = None
        self.spared = GATEWAYS

    def await_start(self):
        self._await("the first start", lambda: self._is_healthy() and all(map(self._ask_tiles, GATEWAYS)))

    def play(self, names, seconds):
        """Plays each of the named episodes once, and then over and over until the time is up."""
        for node in self.cluster.hosts:
            self.cluster.copy_disk(node)
        end = self.history.now() + seconds
        for name in itertools.cycle(names):
            if self.played >= len(names) and self.history.now() > end:
                return
            self.history.tell("episode", name=name)
            self.played += 1
            self.just_damaged = None
            try:
                getattr(self, name)()
                self._heal()
            except Stuck:
                self._rescue()
            self.cluster.copy_disk(self.draw.choice(list(self.cluster.hosts)))

    def worker_stops(self):
        """No query may fail, and loads go on."""
        begin = self.history.now()
        self._one_fault(self._pick(faults.STOPS), self.draw.choice(self.cluster.workers))
        self.history.add("calm", begin=begin)

    def leader_fails(self):
        self._one_fault(self._pick(faults.STOPS + faults.LOSSES), self._leader())

    def node_fails(self):
        self._one_fault(self._pick(faults.HARMLESS_TO_DISKS), self.draw.choice(list(self.cluster.hosts)))

    def disk_is_lost(self):
        self._one_fault(self._pick(faults.LOSSES), self.draw.choice(self.cluster.workers))

    def disk_is_damaged(self):
        kind = self._pick(faults.DAMAGE)
        self.just_damaged = self.damaged[self.draw.random() < 0.3]
        self._one_fault(kind, self.just_damaged)

    def storm(self):
        """Faults overlap on any nodes. Nothing need be served, but nothing may be wrong."""
        nodes = self.draw.sample(list(self.cluster.hosts), 8)
        kinds = [self._pick(faults.HARMLESS_TO_DISKS) for _ in nodes]
        kinds[self.draw.randrange(len(kinds))] = self._pick(faults.LOSSES)
        active = []
        for kind, node in zip(kinds, nodes):
            active.append((node, self._inject(kind, node)))
            time.sleep(self.draw.uniform(0.2, 3))
            if len(active) > self.draw.randint(1, 3):
                self._undo(*active.pop(0))
        for node, fault in active:
            self._undo(node, fault)

    def all_crash(self):
        """Every node at once, and one comes back with an empty or old disk."""
        self.history.tell("fault", name="kill", node="all")
        for node in self.cluster.hosts:
            self.cluster.signal(node, signal.SIGKILL)
        for node in self.cluster.hosts:
            self.cluster.kill(node)
        with self._fault(self._pick(faults.LOSSES), self.draw.choice(COORDINATORS + self.cluster.workers[:3])):
            pass

    def lagging_coordinator(self):
        """One misses commits; one that has them loses its disk; the third is away when those two return."""
        self._lag(*self.draw.sample(COORDINATORS, 3))

    def coordinator_was_full(self):
        """The same, just after the third, which will hold the only copy, has had a full disk."""
        behind, forgetful, last = self.draw.sample(COORDINATORS, 3)
        with self._fault(faults.fill_disk if self.cluster.private else faults.pause, last):
            time.sleep(2)
        self._heal()
        self._lag(behind, forgetful, last)

    def _lag(self, behind, forgetful, last):
        with self._fault(faults.kill, behind):
            self._await_progress(behind)
            away = self._inject(faults.kill, last)
            lost = self._inject(self._pick(faults.LOSSES), forgetful)
        self._undo(forgetful, lost)
        time.sleep(10)
        self._undo(last, away)

    def tile_is_lost(self):
        """A tile's replicas die one after another: first loads must be refused, and then queries too."""
        dead = set()
        with contextlib.ExitStack() as outage:
            while alive := set(self._await("the landmark's tile", self._landmark_replicas)) - dead:
                # The tile may move meanwhile, so this can take more than three.
                dead.add(min(alive))
                outage.enter_context(self._fault(faults.kill, min(alive)))
                if len(alive) <= 2:
                    self._probe_outage(dead)

    def worker_joins(self):
        if len(self.cluster.workers) < MOST_WORKERS:
            self.cluster.start(self.cluster.add_worker())

    def _probe_outage(self, dead):
        before, gateway = self._landmark_replicas(), self.cluster.gateway(GATEWAYS[-1])
        alive = len(set(before) - dead)
        if alive == 0:
            self._await("system.tiles showing no replica", lambda: self._looks_lost(before))
        # With no replica, even a load that does not touch the tile is refused.
        load = self.clients.load(gateway, self.clients.new_load({"nests" if alive else "fields": 1}))
        query = self.clients.query(gateway, "census")
        if before and alive < 2 and self._landmark_replicas() == before:
            self.history.tell("outage", alive=alive, load=load["error"], query=query["error"])

    def _looks_lost(self, replicas):
        tile = self._landmark_tile()
        return tile and (tile[1] == "0" or sorted(tile[0].split(",")) != replicas)

    def _landmark_replicas(self):
        tile = self._landmark_tile()
        return sorted(tile[0].split(",")) if tile else []

    def _landmark_tile(self):
        where = f"ST_Intersects(geom, ST_GeomFromText('{LANDMARK}', ST_SRID(geom)))"
        rows = self._ask(f"SELECT replicas, healthy_replicas FROM system.tiles WHERE {where}")
        return rows[0] if rows else None

    def _one_fault(self, kind, node):
        with self._fault(kind, node):
            until = time.monotonic() + self.draw.choice([1, 2, 4, 8, 15, 35])
            self._await_progress(node)
            time.sleep(max(0, until - time.monotonic()))

    def _await_progress(self, without):
        self.spared = [node for node in GATEWAYS if node != without]
        seconds = self._timed(f"progress without {without}", lambda: self._serves(self._any_gateway()))
        self.history.add("progress", seconds=seconds)

    def _heal(self):
        self.spared = GATEWAYS
        seconds = self._timed("healing", lambda: self._revive() and all(map(self._serves, GATEWAYS)))
        seconds += self._timed("three healthy replicas of every tile", lambda: self._revive() and self._is_healthy())
        self.history.tell("healed", seconds=round(seconds, 1))

    def _rescue(self):
        """The run has failed. Does what an operator would, so that it can look for more."""
        self.cluster.keep_disks(f"disks-at-{self.history.now():.0f}")
        for node in self.cluster.hosts:
            self.cluster.kill(node)
        if self.just_damaged:
            self.cluster.empty_disk(self.just_damaged)
        self._heal()

    def _revive(self):
        stopped = [node for node in self.cluster.hosts if not self.cluster.running(node)]
        for node in stopped:
            self._start(node)
        return not stopped

    def _start(self, node):
        if node in self.cluster.processes:
            self.history.tell("exited", node=node, status=self.cluster.processes[node].returncode)
        self.cluster.start(node)

    def _serves(self, node):
        gateway = self.cluster.gateway(node)
        if self.clients.query(gateway, "census")["error"]:
            return False
        return not self.clients.load(gateway, self.clients.new_load({"nests": 3}))["error"]

    def _is_healthy(self):
        workers = self._ask("SELECT count(*) FROM system.workers WHERE state <> 'down'")
        coordinators = self._ask("SELECT count(*) FROM system.coordinators WHERE state = 'up'")
        if workers != [[str(len(self.cluster.workers))]] or coordinators != [["3"]]:
            return False
        tiles = self._ask_tiles(self._any_gateway())
        return bool(tiles) and all(int(healthy) >= 3 for _, healthy, _ in tiles)

    def _ask_tiles(self, node):
        sql = "SELECT replicas, healthy_replicas, count(*) FROM system.tiles GROUP BY 1, 2"
        return self.clients.administer(self.cluster.gateway(node), sql)["result"]

    def _leader(self):
        return self._await("a leader", lambda: self._ask("SELECT name FROM system.coordinators WHERE leader"))[0][0]

    def _ask(self, sql):
        return self.clients.administer(self.cluster.gateway(self._any_gateway()), sql)["result"]

    def _any_gateway(self):
        return random.choice(self.spared)  # Not `draw`, or the speed of healing would change the schedule.

    def _pick(self, kinds):
        return self.draw.choice([kind for kind in kinds if self.cluster.private or kind not in faults.NEED_ROOT])

    def _inject(self, kind, node):
        self.history.tell("fault", name=kind.__name__, node=node)
        fault = kind(self.cluster, node, random.Random(f"{self.clients.world.seed} {self.played} {node}"))
        next(fault)
        return fault

    def _undo(self, node, fault):
        next(fault, None)
        self.history.add("undone", node=node)
        if not self.cluster.running(node):
            self._start(node)

    @contextlib.contextmanager
    def _fault(self, kind, node):
        fault = self._inject(kind, node)
        try:
            yield
        finally:
            self._undo(node, fault)

    def _timed(self, what, condition):
        begin = time.monotonic()
        self._await(what, condition)
        return time.monotonic() - begin

    def _await(self, what, condition):
        deadline = time.monotonic() + STUCK_SECONDS
        while not (result := condition()):
            if time.monotonic() > deadline:
                self.history.tell("stuck", what=what)
                raise Stuck(what)
            time.sleep(0.3)
        return result


ALL = """worker_stops storm disk_is_lost tile_is_lost leader_fails storm disk_is_damaged node_fails storm
all_crash storm worker_joins lagging_coordinator storm coordinator_was_full""".split()
