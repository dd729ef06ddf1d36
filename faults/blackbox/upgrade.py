"""The directories of an earlier release, opened by this one, whose first starts are killed.

The workload runs throughout, so the usual verdict says whether every row, answer, label and user was kept.
"""

import contextlib
import time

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
        time.sleep(EARLIER_SECONDS)
        # One writer's share is stored, and the other's is not. In the end all of its rows must be there once, or none.
        half_done = self.clients.new_load({"nests": 400}, files=2, machines=1)
        self.clients.load_files(self._any_address(), half_done, ends_in_bad_row=True)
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
        self.clients.load_files(self._any_address(), half_done)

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
