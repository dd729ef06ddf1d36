"""The directories of an earlier release, opened by this one, whose first starts are killed.

The workload runs throughout, so the usual verdict says whether every row, answer, label and user was kept.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from .cluster import COORDINATORS
from .commands import LAUNCHER
from .director import STUCK_SECONDS, Director

EARLIER_SECONDS = 30
KILLS = 8
LOG_STEP_BLOCKS = 64  # of 512 bytes
SENT_AGAIN = 20


class Upgrade(Director):
    def upgrade(self):
        self._require(self.cluster.launcher != LAUNCHER, "--upgrade-from, and only once")
        half_done = self.clients.new_load({"nests": 400}, files=2, machines=2)
        with ThreadPoolExecutor(1) as machines:
            fed = machines.submit(self._feed, half_done, machine=1)
            time.sleep(EARLIER_SECONDS)
            fed.result()
        earlier = [load for load in self.clients.acknowledged if load.adds]
        with self.clients.roaming:  # A `load` of an earlier release stores no digest, so this one cannot resume it.
            self.history.tell("fault", name="upgrade", node="all")
            self._kill_all(self.cluster.hosts)
            self.cluster.launcher = self.clients.launcher = LAUNCHER
            self.clients.world.is_upgraded = True
        for kill in range(KILLS):
            self._revive()
            changed = self._await_changes(self.draw.randint(1, 1 + kill))
            self._kill_all(self.cluster.hosts)
            self.history.tell("fault", name="kill", node="all", writing=changed)
        self._heal()
        for load in self.draw.sample(earlier, min(SENT_AGAIN, len(earlier))):
            self._await(f"{load.label} again", lambda: not self.clients.load(self._any_address(), load)["error"])
        with ThreadPoolExecutor(2) as machines:
            list(machines.map(self._feed, [half_done] * 2, [1, 2]))

    def _feed(self, load, machine):
        """A load that an earlier release left half done may be refused. The verdict demands all of its rows once, or none."""
        self.clients.load_files(self._any_address(), load, machine, patience=EARLIER_SECONDS)

    def _await_changes(self, count):
        """Until the catalog or the segments have been seen to change so often. Returns which did last."""
        deadline, last, changed = time.monotonic() + STUCK_SECONDS, self._stamps(), []
        while len(changed) < count and time.monotonic() < deadline:
            time.sleep(0.002)
            stamps = self._stamps()
            changed += [path.parent.name for path in stamps.keys() & last if stamps[path] != last[path]][:1]
            last = stamps
        if len(changed) < count:
            self.history.tell("stuck", what="a start after the upgrade was killed")
        return changed and ("segments" if changed[-1] in self.cluster.workers else "catalog")

    def _stamps(self):
        """The logs' sizes are in steps so large that the new sessions of each start seldom show."""
        stamps = {}
        with contextlib.suppress(FileNotFoundError):
            for log in (log for node in COORDINATORS for log in self.cluster.logs(node)):
                stamps[log] = log.stat().st_blocks // LOG_STEP_BLOCKS
            for segments in (self.cluster.disk(worker) / "segments" for worker in self.cluster.workers):
                stamps[segments] = segments.stat().st_mtime_ns
        return stamps
