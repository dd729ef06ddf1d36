"""The directories of an earlier release, opened by this one, whose first starts are killed.

The workload runs throughout, so the usual verdict says whether every row, answer, label and user was kept.
"""

import contextlib
import time

from .cluster import COORDINATORS
from .commands import LAUNCHER
from .director import STUCK_SECONDS, Director

EARLIER_SECONDS = 30
MOST_KILLS = 12
SENT_AGAIN = 20


class Upgrade(Director):
    def upgrade(self):
        self._require(self.cluster.launcher != LAUNCHER, "--upgrade-from, and only once")
        time.sleep(EARLIER_SECONDS)
        earlier = [load for load in self.clients.acknowledged if load.adds]
        self.history.tell("fault", name="upgrade", node="all")
        self._kill_all(self.cluster.hosts)
        self.cluster.launcher = LAUNCHER
        writes = 1
        for _ in range(MOST_KILLS):  # Each start gets further than the last.
            self._revive()
            if not self._await_writes(round(writes)):
                break
            self.history.tell("fault", name="kill", node="all")
            self._kill_all(self.cluster.hosts)
            writes *= self.draw.uniform(1.1, 1.9)
        self._heal()
        for load in self.draw.sample(earlier, min(SENT_AGAIN, len(earlier))):
            self._await(f"{load.label} again", lambda: not self.clients.load(self._any_address(), load)["error"])

    def _await_writes(self, count):
        """Until the catalog's logs or the workers' segments have changed so often. False if they come to rest."""
        deadline, last = time.monotonic() + STUCK_SECONDS, self._stamps()
        while count and time.monotonic() < deadline:
            time.sleep(0.005)
            stamps = self._stamps()
            count, last = count - (stamps != last), stamps
        return not count

    def _stamps(self):
        stamps = {}
        paths = [self.cluster.disk(worker) / "segments" for worker in self.cluster.workers]
        for path in paths + [log for node in COORDINATORS for log in self.cluster.logs(node)]:
            with contextlib.suppress(FileNotFoundError):
                stamps[path] = path.stat().st_mtime_ns
        return stamps
