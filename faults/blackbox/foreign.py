"""Files of an earlier cluster, whose nodes, tables and first parts had the same names and other rows."""

import time

from . import faults
from .cluster import GATEWAYS
from .director import Director

ROUNDS = 3


class ForeignDisks(Director):
    def shelve_an_earlier_cluster(self):
        """Only before the workload. Leaves a new, empty cluster running."""
        self.clients.create_places(every=2)
        self._await("the earlier cluster's replicas", self._is_healthy)
        self._kill_all(self.cluster.hosts)
        for node in self.cluster.hosts:
            self.cluster.copy_disk(node, "foreign")
            self.cluster.empty_disk(node)
        self._revive()
        self.await_start()

    def disk_is_foreign(self):
        self._estrange(faults.foreign_disk)

    def disk_is_foreign_and_nameless(self):
        self._estrange(faults.foreign_disk_without_lineage)

    def segment_is_foreign(self):
        self._estrange(faults.foreign_segments)

    def _estrange(self, kind):
        """The worker may stop, or serve. No query may fail, and then it gets its own disk back."""
        worker = self._await("a worker with tiles", self._largest_worker)
        with self._period("calm"), self._fault(kind, worker):
            self.cluster.start(worker)
            self._await(f"{worker} stopping or serving", lambda: self._has_decided(worker))
            self.history.tell("foreign", node=worker, serves=self.cluster.running(worker))
            for _ in range(ROUNDS):
                for node in GATEWAYS:
                    self.clients.query(self.cluster.gateway(node), "places")
                time.sleep(1)

    def _largest_worker(self):
        rows = self._ask("SELECT name FROM system.workers WHERE state = 'up' ORDER BY tiles DESC LIMIT 1")
        return rows and rows[0][0]

    def _has_decided(self, worker):
        return not self.cluster.running(worker) or self.cluster.readiness(worker) == 200
