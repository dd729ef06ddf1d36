"""The schedule of faults. Each episode starts from a healthy cluster and ends when it has healed.

An episode loses at most one disk, since an acknowledged load may have only two copies. Damage can lie
unseen for long, so only one worker's disk, and one coordinator's, is ever damaged.
"""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import faults
from .cluster import COORDINATORS, GATEWAYS, REPAIR_SECONDS
from .commands import geoquilt
from .foreign import ForeignDisks
from .labels import Labels
from .queries import SPILLING, TABLE_NAMES, VIEW
from .sickness import Sickness
from .upgrade import Upgrade
from .world import COLUMNS, FIRST_LOAD, LANDMARK, TABLES

MOST_WORKERS = 8
OLD_SNAPSHOTS = 12
CROWD = 300
SPILLED_BYTES = 64 << 20
REMEMBERED_SECONDS = 10  # How far behind a node's memory of the catalog's version may be.


class Episodes(Sickness, ForeignDisks, Labels, Upgrade):
    def worker_stops(self):
        """No query may fail, and loads go on."""
        begin = self.history.now()
        self._one_fault(self._pick(faults.STOPS), self.draw.choice(self.cluster.workers))
        self.history.add("calm", begin=begin)

    def spill_is_interrupted(self):
        """The worker that has spilled most stops in the middle of a large query. No query may fail."""
        begin, name, gateway = self.history.now(), self.draw.choice(list(SPILLING)), self._any_address()
        with ThreadPoolExecutor(1) as analyst:
            answer = analyst.submit(self.clients.query, gateway, name)
            while not answer.done() and max(map(self.cluster.spilled_bytes, self.cluster.hosts)) < SPILLED_BYTES:
                time.sleep(0.1)
            self.history.add("spill", name=name, interrupted=not answer.done())
            self._one_fault(self._pick(faults.STOPS), max(self.cluster.workers, key=self.cluster.spilled_bytes))
        self.history.add("calm", begin=begin)

    def controller_is_cut_off(self):
        """From one worker, which all others still reach. Even so, every tile must get three current replicas."""
        self._require(self.cluster.private, "network namespaces")
        begin, worker = self.history.now(), self.draw.choice(self.cluster.workers)
        with self._fault(faults.cut_from(self._leader()), worker):
            time.sleep(2 * REPAIR_SECONDS)
            self._await(f"progress beside {worker}", lambda: all(map(self._serves, GATEWAYS)))
            self._insist(["CALL system.rebalance()"])
            self._await(f"three replicas beside {worker}", self._has_three_replicas)
        self.history.add("calm", begin=begin)

    def crowd_is_admitted(self):
        """More queries than a gateway admits come at once, and a worker stops. Each must be answered."""
        gateway, names = self._any_address(), self.draw.choices(["window", "fields_in_fires", "two_levels"], k=CROWD)
        with self._period("calm"), ThreadPoolExecutor(CROWD) as analysts:
            for name in names:
                analysts.submit(self.clients.query, gateway, name)
            time.sleep(2)
            self._one_fault(self._pick(faults.STOPS), self.draw.choice(self.cluster.workers))

    def gateway_and_coordinator_part(self):
        kind = self.draw.choice([faults.kill_one_process, faults.pause_one_process])
        self._one_fault(kind, self.draw.choice(COORDINATORS))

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

    def rolling_restart(self):
        """The controller and four more go in turn, as docs/operations.md says. Nothing on another gateway may fail."""
        begin, leader = self.history.now(), self._leader()
        nodes = [leader, *self.draw.sample([node for node in self.cluster.hosts if node != leader], 4)]
        self._settle()
        away = [self._restart(node) for node in self.draw.sample(nodes, len(nodes))]
        self.history.add("rolled", begin=begin, away=[outage for outage in away if outage])

    def snapshots_age(self):
        """Snapshots are taken while one worker restarts, and read once the next has gone. No query may fail."""
        begin, (first, second) = self.history.now(), self.draw.sample(self.cluster.workers, 2)
        self._settle()
        with ThreadPoolExecutor(OLD_SNAPSHOTS) as analysts, contextlib.ExitStack() as outage:
            resumed = threading.Event()
            try:
                with self._fault(faults.terminate, first):
                    for _ in range(OLD_SNAPSHOTS):
                        time.sleep(1)
                        analysts.submit(self.clients.query, self._any_address(), "window", "census", pause=resumed.wait)
                self._settle()
                outage.enter_context(self._fault(faults.terminate, second))
                self._await(f"the end of {second}", lambda: not self.cluster.running(second))
            finally:
                resumed.set()
                analysts.shutdown()
        self.history.add("rolled", begin=begin, away=[])

    def _restart(self, node):
        """Returns the node's gateway and the times between which it was away, if it has one."""
        begin = self.history.now()
        with self._fault(faults.terminate, node):
            self._await(f"the end of {node}", lambda: not self.cluster.running(node))
        self._settle()
        if node not in GATEWAYS:
            return None
        self._await(f"the return of {node}", lambda: self._ask_tiles(node))
        return self.cluster.gateway(node), begin, self.history.now()

    def _settle(self):
        cluster = {"gateways": self.clients.gateways, "login": self.clients.login}
        self._await("settling", lambda: geoquilt("settle", "--timeout", 60, **cluster).returncode == 0)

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
        self._kill_all(self.cluster.hosts)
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

    def log_is_damaged(self):
        """The same, but the second keeps its disk, with a log that looks whole and is not."""
        self.just_damaged = self.damaged[1]
        behind, last = self.draw.sample([node for node in COORDINATORS if node != self.just_damaged], 2)
        self._lag(behind, self.just_damaged, last, faults.LOG_DAMAGE)

    def _lag(self, behind, forgetful, last, harms=faults.LOSSES):
        with self._fault(faults.kill, behind):
            self._await_progress(behind)
            away = self._inject(faults.kill, last)
            lost = self._inject(self._pick(harms), forgetful)
        self._undo(forgetful, lost)
        time.sleep(10)
        self._undo(last, away)

    def coordinator_is_gone(self):
        """The other two crash and are forced to recover. They hold every commit, so nothing may be lost."""
        gone, *others = self.draw.sample(COORDINATORS, 3)
        with self._fault(self._pick([faults.kill, *faults.LOSSES]), gone):
            self._await_progress(gone)
            for node, fault in [(node, self._inject(faults.kill, node)) for node in others]:
                self._undo(node, fault)
            time.sleep(4)
            for node in others:
                self.history.tell("fault", name="force_recover", node=node)
                self.cluster.kill(node)
                self.cluster.start(node, "--force-recover")
            self.has_forced_a_recovery = True
            self._await_progress(gone)

    def catalog_goes_back(self):
        """All coordinators get old or empty disks, and later their own again. No other node may believe them."""
        with self.clients.roaming:
            self._turn_catalog_back()

    def _turn_catalog_back(self):
        for node in COORDINATORS:
            self.cluster.copy_disk(node)
        everywhere, self.clients.gateways = self.clients.gateways, [self.cluster.gateway(GATEWAYS[-1])]
        time.sleep(REMEMBERED_SECONDS / 2)
        self._await_progress(None)
        time.sleep(REMEMBERED_SECONDS * 1.5)
        self._kill_all(COORDINATORS)
        kind = self._pick(faults.LOSSES)
        for node in COORDINATORS:
            self.cluster.copy_disk(node, "newest")
            self._undo(node, self._inject(kind, node))
        for _ in range(2):
            time.sleep(12)
            self._revive()
        self._kill_all(COORDINATORS)
        for node in COORDINATORS:
            self.cluster.restore_disk(node, "newest")
        self.clients.gateways = everywhere

    def one_replica_is_left(self):
        """Just two workers die, so no tile is lost, and only the lack of a second copy can make a load fail."""
        for _ in range(3):  # The tile may move meanwhile.
            dead = self._await("the landmark's tile", self._landmark_replicas)[:2]
            with self._fault(faults.kill, dead[0]), self._fault(faults.kill, dead[1]):
                if self._probe_outage(set(dead)):
                    return
            self._heal()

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

    def tile_is_gone(self):
        """Its replicas all lose their disks, and an administrator starts again. Only after the workload has ended."""
        replicas = self._await("the landmark's tile", self._landmark_replicas)
        for node, fault in [(node, self._inject(faults.empty_disk, node)) for node in replicas]:
            self._undo(node, fault)
        self._await("the emptied workers", self._all_are_up)
        # A former replica that has not cleaned up yet may still have the rows.
        if self.clients.query(self.clients.gateways[-1], "census")["error"]:
            self._probe_outage(set(replicas))
        self._drop_all_tables()
        self._load_anew()  # History still has the lost tables, and must not stand in the way.
        self._await("the release of all snapshots", self._release_snapshots)
        if self.has_forced_a_recovery:  # The rows of loads that were open then stay until an administrator gives them up.
            self._insist(["CALL system.forget_lost_commits()"])
        for history in ("10s", "0"):
            self.cluster.history = history
            for node in COORDINATORS:
                self.cluster.start(node)
            self._heal()
            self._drop_all_tables()
            self._await(f"the return of all space with GEOQUILT_HISTORY={history}", lambda: not self.cluster.segment_files())
            self._load_anew()

    def _release_snapshots(self):
        names = self._ask("SELECT name FROM system.snapshots")
        for (name,) in names or []:
            self._ask(f"CALL system.release_snapshot('{name}')")
        return names == []

    def _drop_all_tables(self):
        tables = self._await("the tables' names", lambda: self._ask(TABLE_NAMES))
        self._insist(f"DROP TABLE IF EXISTS {table} CASCADE" for (table,) in tables)

    def _load_anew(self):
        self._insist([*(f"CREATE TABLE IF NOT EXISTS {table} {COLUMNS}" for table in TABLES), VIEW])
        load = self.clients.new_load(FIRST_LOAD, replaces="truncate")
        self._await("loading again", lambda: not self.clients.load(self.clients.gateways[-1], load)["error"])
        self._heal()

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
        lasted = before and alive < 2 and self._landmark_replicas() == before
        if lasted:
            self.history.tell("outage", alive=alive, load=load["error"], query=query["error"])
        return lasted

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


FOREIGN = ["disk_is_foreign", "disk_is_foreign_and_nameless", "segment_is_foreign"]
SICK = ["worker_is_killed", "disk_hangs", "disk_is_read_only", "disk_stays_full", "descriptors_run_out"]
SICK += ["sickness_comes_and_goes", "sickness_spreads"]
ROTTEN = ["one_scratch_rots", "workers_scratch_rots", "gateways_scratch_rots"]
LAST = "tile_is_gone"
_MIXED = """worker_stops storm disk_is_lost tile_is_lost leader_fails storm disk_is_damaged node_fails storm
all_crash storm spill_is_interrupted controller_is_cut_off storm worker_joins lagging_coordinator storm
coordinator_was_full log_is_damaged storm coordinator_is_gone log_is_damaged catalog_goes_back
rolling_restart snapshots_age one_replica_is_left crowd_is_admitted gateway_and_coordinator_part""".split()
ALL = ["upgrade", *_MIXED, "label_is_reused", *FOREIGN, *SICK, *ROTTEN, LAST]
