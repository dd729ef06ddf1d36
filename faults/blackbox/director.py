"""What every episode needs: doing and undoing harm, and waiting for progress and for healing."""

import contextlib
import itertools
import random
import signal
import time

from . import faults
from .cluster import COORDINATORS, GATEWAYS

# The only limit that depends on speed. It is meant to tell slow from stuck.
STUCK_SECONDS = 180


class Stuck(Exception):
    pass


class Skipped(Exception):
    pass


class Director:
    def __init__(self, cluster, clients):
        self.cluster = cluster
        self.clients = clients
        self.history = clients.history
        self.draw = random.Random(f"{clients.world.seed} faults")
        self.damaged = [self.draw.choice(cluster.workers), self.draw.choice(COORDINATORS)]
        self.played = 0
        self.just_damaged = None
        self.has_forced_a_recovery = False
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
            except Skipped as skipped:
                self.history.tell("skipped", why=f"{name} needs {skipped}")
            except Stuck:
                self._rescue()
            self.cluster.copy_disk(self.draw.choice(list(self.cluster.hosts)))

    @staticmethod
    def _require(condition, what):
        if not condition:
            raise Skipped(what)

    @contextlib.contextmanager
    def _period(self, kind, **fields):
        """Records when it began and ended, even if it gets stuck. More fields can be added meanwhile."""
        begin = self.history.now()
        try:
            yield fields
        finally:
            self.history.add(kind, begin=begin, **fields)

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

    def _kill_all(self, nodes):
        for node in nodes:
            self.cluster.signal(node, signal.SIGKILL)
        for node in nodes:
            self.cluster.kill(node)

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

    def _all_are_up(self):
        workers = self._ask("SELECT count(*) FROM system.workers WHERE state <> 'down'")
        coordinators = self._ask("SELECT count(*) FROM system.coordinators WHERE state = 'up'")
        return workers == [[str(len(self.cluster.workers))]] and coordinators == [["3"]]

    def _is_healthy(self):
        return self._all_are_up() and self._has_three_replicas()

    def _has_three_replicas(self):
        tiles = self._ask_tiles(self._any_gateway())
        return bool(tiles) and all(int(healthy) >= 3 for _, healthy, _ in tiles)

    def _ask_tiles(self, node):
        sql = "SELECT replicas, healthy_replicas, count(*) FROM system.tiles GROUP BY 1, 2"
        return self.clients.administer(self.cluster.gateway(node), sql)["result"]

    def _leader(self):
        return self._await("a leader", lambda: self._ask("SELECT name FROM system.coordinators WHERE leader"))[0][0]

    def _ask(self, sql):
        return self.clients.administer(self._any_address(), sql)["result"]

    def _insist(self, statements):
        for sql in statements:
            self._await(sql, lambda: self._ask(sql) is not None)

    def _any_address(self):
        return self.cluster.gateway(self._any_gateway())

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
