"""The table that is larger than the workers' buffer pools, and the evidence that it is."""

import contextlib
import time

from .cluster import SMALL_POOL_MIB
from .world import TRACKS

BATCHES = 5
MIB = 1 << 20


def prepare(clients, cluster):
    """A scan that is repeated must read most of the table again. The scrub reads too, and so is measured apart."""
    gateway = clients.gateways[0]
    clients.insist(clients.administer(gateway, f"CREATE TABLE {TRACKS}"))
    for _ in range(BATCHES):
        load = clients.new_load({}, batch=True)
        clients.insist(clients.load(gateway, load))
        clients.tracks.append(load.number)
    clients.insist(clients.query(gateway, "tracks"))
    begin = time.monotonic()
    scanning = _read_during(cluster, lambda: clients.insist(clients.query(gateway, "tracks")))
    seconds = time.monotonic() - begin
    idle = _read_during(cluster, lambda: time.sleep(seconds))
    pools = SMALL_POOL_MIB * len(cluster.workers)
    mib = {"all pools": pools, "all segments": _held(cluster), "read by a second scan": scanning, "and when idle": idle}
    clients.history.tell("pools", mib=mib)
    if scanning < pools:
        raise RuntimeError(f"the table seems to fit in the buffer pools: {mib}")


def _held(cluster):
    total = 0
    for path in cluster.segment_files():
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total // MIB


def _read_during(cluster, action):
    before = sum(map(cluster.bytes_read, cluster.workers))
    action()
    return (sum(map(cluster.bytes_read, cluster.workers)) - before) // MIB
