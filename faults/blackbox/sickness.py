"""A worker that runs and cannot work, and scratch files that rot. Both need `--large`.

The episodes, and then the verdict on them. `worker_is_killed` goes through the same steps as the sick ones, and
is their measure.
"""

import collections
import contextlib
import subprocess
import sys
import threading
import time

from . import faults, scratch
from .cluster import REPAIR_SECONDS
from .director import Director
from .wire import DISK_FULL

SPILLED_BYTES = 4 << 20
ROTTING_SECONDS = 20
QUERY_KINDS = ("places", "spilled_places", "other query")
PROMPT_DOORS = ("Connection", "Console")  # At the others, the client itself takes time.
EXTRA_SECONDS = 5  # What a sick worker may cost, beyond a killed one.


class Sickness(Director):
    def worker_is_killed(self):
        self._sicken(faults.kill)

    def disk_hangs(self):
        self._sicken(faults.hang_disk)

    def disk_is_read_only(self):
        self._sicken(faults.abort_disk)

    def disk_stays_full(self):
        self._sicken(faults.fill_disk)

    def descriptors_run_out(self):
        self._sicken(faults.use_up_descriptors)

    def _sicken(self, kind):
        """It begins while the worker spills, and lasts until the worker has been repaired around."""
        self._require(self.cluster.large, "--large")
        worker = self.draw.choice(self.cluster.workers)
        if kind not in (faults.kill, faults.use_up_descriptors):
            self._require(worker in self.cluster.block_disks, "a loop device")
        self._await("a large grouping", self._groups)
        with self._period("calm"), self._asking("spilled_places"), self._asking("places"):
            self._await(f"a spill on {worker}", lambda: self._is_spilling(worker))
            with self._fault(kind, worker), self._period("sickness", name=kind.__name__) as sickness:
                sickness["told"] = self._timed(f"{worker} saying that it is sick", lambda: self._tells(worker, kind))
                self._await_progress(worker)
                self._await(f"a large grouping without {worker}", self._groups)
                if len(self.cluster.workers) > 3:
                    self._await(f"repair around {worker}", lambda: self._is_repaired_around(worker))
            self._await(f"the return of {worker}", lambda: self._is_back(worker))

    def sickness_comes_and_goes(self):
        """Often before anybody has noticed it. No query may fail."""
        worker = self.draw.choice(self.cluster.workers)
        self._require(worker in self.cluster.block_disks, "--large and a loop device")
        with self._period("calm"), self._asking("spilled_places"), self._asking("spilled_tracks"):
            for kind in faults.PASSING_SICKNESSES * 2:
                self._await(f"a spill on {worker}", lambda: self._is_spilling(worker))
                with self._fault(kind, worker):
                    time.sleep(self.draw.choice([0.5, 2, 3.5, 8]))
                self._await(f"the return of {worker}", lambda: self._is_back(worker))

    def sickness_spreads(self):
        """To any number of workers, and the controller dies. Nothing need be served, but nothing may be wrong."""
        self._require(self.cluster.block_disks, "--large and loop devices")
        workers = self.draw.sample(self.cluster.workers, self.draw.randint(2, len(self.cluster.workers)))
        leader = self._leader()
        with self._asking("spilled_places"), contextlib.ExitStack() as epidemic:
            for worker in workers:
                epidemic.enter_context(self._fault(self.draw.choice(faults.SICKNESSES), worker))
                time.sleep(self.draw.uniform(0, 6))
            with self._fault(faults.kill, leader):
                time.sleep(self.draw.choice([2, 10, 2 * REPAIR_SECONDS]))

    def _is_spilling(self, worker):
        for _ in range(50):
            if self.cluster.spilled_bytes(worker) >= SPILLED_BYTES:
                return True
            time.sleep(0.02)
        return False

    def _tells(self, worker, kind):
        """One that has stopped, or has no descriptor for the connection, cannot answer."""
        stopped = not self.cluster.running(worker)
        mute = stopped or kind is faults.use_up_descriptors
        status = self.cluster.readiness(worker)
        shown = self._ask(f"SELECT state, sickness IS NULL FROM system.workers WHERE name = '{worker}'")
        is_shown = shown == [["down", "f"]] or (stopped and shown == [["down", "t"]])
        return is_shown and (status == 503 or (mute and not status))

    def _groups(self):
        return not self.clients.query(self._any_address(), "spilled_places")["error"]

    def _is_repaired_around(self, worker):
        tiles = self._ask_tiles(self._any_gateway())
        return tiles and all(int(healthy) >= 3 and worker not in replicas.split(",") for replicas, healthy, _ in tiles)

    def _is_back(self, worker):
        shown = self._ask(f"SELECT state, tiles > 0 FROM system.workers WHERE name = '{worker}'")
        return shown == [["up", "t"]] and self.cluster.readiness(worker) == 200

    def one_scratch_rots(self):
        """On one worker, which is then a sick one: no query may fail."""
        with self._period("calm"):
            self._rot([self.draw.choice(self.cluster.workers)])

    def workers_scratch_rots(self):
        """On all, so that a merge's wrong rows are seen whichever replica is read."""
        self._rot(self.cluster.workers)

    def gateways_scratch_rots(self):
        self._rot([node for node in self.cluster.hosts if node not in self.cluster.workers])

    def _rot(self, nodes):
        self._require(self.cluster.large, "--large")
        self.history.tell("fault", name="rot_scratch", node=nodes[0] if len(nodes) == 1 else "all")
        pids = [str(pid) for node in nodes for pid in self.cluster.pids(node)]
        command = [sys.executable, "-I", scratch.__file__, f"{self.clients.world.seed} {self.played}", *pids]
        with self._period("rot") as rot, self._asking("spilled_tracks"), self._asking("exported_tracks"):
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as flipper:
                time.sleep(ROTTING_SECONDS)
                rot["flips"] = collections.Counter(flipper.communicate()[0].split())
        if not rot["flips"]:
            self.history.tell("skipped", why="no scratch file could be reached")
        self._await("an audit of the tracks", lambda: not self.clients.query(self._any_address(), "tracks")["error"])

    @contextlib.contextmanager
    def _asking(self, name):
        """One more analyst sends this query over and over."""
        ended = threading.Event()

        def ask():
            while not ended.wait(0.3):
                self.clients.query(self._any_address(), name)

        analyst = threading.Thread(target=ask, daemon=True)
        analyst.start()
        try:
            yield
        finally:
            ended.set()
            analyst.join()


def delays(events):
    """For each sickness, the seconds of the slowest requests that met it. Analysts who pause are left out."""
    kinds = {kind: [] for kind in QUERY_KINDS} | {"load": [load for load in events["load"] if "machine" not in load]}
    for query in events["query"]:
        if not query.get("paused") and query.get("door") in PROMPT_DOORS and not query.get("restored"):
            kinds[query["names"][0] if query["names"][0] in QUERY_KINDS else "other query"].append(query)
    for sickness in events["sickness"]:
        slowest = {kind: max(map(_seconds, overlapping(sickness, kinds[kind])), default=0) for kind in kinds}
        yield sickness["name"], slowest | {"told": round(sickness.get("told", -1), 1)}


def sickness_violations(events, timed):
    writes = [write for kind in ("load", "share", "entry") for write in events[kind] if write["error"]]
    for sickness in events["sickness"]:
        for write in overlapping(sickness, writes):
            if write["error"][0] == DISK_FULL:
                yield {"promise": "a sick worker refuses no load that a dead one would allow", "event": write}
    measured = list(delays(events))
    killed = [slowest for name, slowest in measured if name == faults.kill.__name__]
    for name, slowest in measured if timed else []:
        for kind in QUERY_KINDS:
            limit = max((measure[kind] for measure in killed), default=0) + EXTRA_SECONDS
            if slowest[kind] > limit:
                evidence = {"fault": name, kind: slowest[kind], "limit": limit}
                yield {"promise": "a sick worker costs at most 5 s more than a dead one", **evidence}


def overlapping(period, events):
    return [event for event in events if event["begin"] < period["end"] and period["begin"] < event["end"]]


def _seconds(event):
    return round(event["end"] - event["begin"], 1)
