"""The faults. Each is a generator that does its harm to one node, yields, and then undoes it.

None starts a node again: the episode does, as a service manager would.
"""

import contextlib
import os
import resource
import shutil
import signal


def kill(cluster, node, draw):
    cluster.kill(node)
    yield


def terminate(cluster, node, draw):
    cluster.signal(node, signal.SIGTERM)
    yield
    cluster.kill(node)


def pause(cluster, node, draw):
    cluster.signal(node, signal.SIGSTOP)
    yield
    cluster.signal(node, signal.SIGCONT)


def kill_one_process(cluster, node, draw):
    """A coordinator, or the gateway that it runs, without the other."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(draw.choice(cluster.pids(node)), signal.SIGKILL)
    yield


def pause_one_process(cluster, node, draw):
    with contextlib.suppress(ProcessLookupError):
        os.kill(draw.choice(cluster.pids(node)), signal.SIGSTOP)
    yield
    cluster.signal(node, signal.SIGCONT)


def isolate(cluster, node, draw):
    cluster.network("isolate", node)
    yield
    cluster.network("heal")


def cut_outgoing(cluster, node, draw):
    yield from _cut(cluster, [(node, other) for other in cluster.hosts if other != node])


def cut_incoming(cluster, node, draw):
    yield from _cut(cluster, [(other, node) for other in cluster.hosts if other != node])


def cut_some(cluster, node, draw):
    others = draw.sample([other for other in cluster.hosts if other != node], 3)
    yield from _cut(cluster, [link for other in others for link in ((node, other), (other, node))])


def cut_from(other):
    def cut_link(cluster, node, draw):
        yield from _cut(cluster, [(node, other), (other, node)])

    return cut_link


def jump_clock(cluster, node, draw):
    cluster.set_clock(node, draw.choice([-1, 1]) * draw.choice([20, 600, 86400, 400 * 86400]))
    yield
    cluster.set_clock(node, 0)


def fill_disk(cluster, node, draw):
    if node in cluster.block_disks:
        with cluster.block_disks[node].full():
            yield
        return
    for _ in range(20):  # The size is refused if the node has written more meanwhile.
        if cluster.resize_disk(node, max(4096, shutil.disk_usage(cluster.disk(node)).used)):
            break
    yield
    cluster.resize_disk(node)


def hang_disk(cluster, node, draw):
    with cluster.block_disks[node].frozen():
        yield


def cramp_disk(cluster, node, draw):
    """Small writes succeed, and a large spill does not."""
    with cluster.block_disks[node].cramped(draw.choice([1, 30, 70, 120]) << 20):
        yield


def abort_disk(cluster, node, draw):
    """It turns read-only, and only a restart of the machine mends that."""
    cluster.block_disks[node].abort()
    yield
    cluster.kill(node)
    cluster.block_disks[node].remount()


def use_up_descriptors(cluster, node, draw):
    """As in a leak, which also takes every one that is closed."""
    pid = cluster.processes[node].pid
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    yield
    with contextlib.suppress(ProcessLookupError):
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)


def foreign_disk(cluster, node, draw):
    with _own_disk_kept(cluster, node):
        cluster.restore_disk(node, "foreign")
        yield


def foreign_disk_without_lineage(cluster, node, draw):
    with _own_disk_kept(cluster, node):
        cluster.restore_disk(node, "foreign")
        for path in cluster.disk(node).iterdir():
            if path.is_file():  # Only the segments are left to tell.
                path.unlink()
        yield


def foreign_segments(cluster, node, draw):
    """They take the place of its own for the same parts, under their names or under those."""
    with _own_disk_kept(cluster, node):
        segments = cluster.disk(node) / "segments"
        for foreign in sorted((cluster.directory / "foreign" / node).glob("segments/*.segment")):
            own = sorted(segments.glob(foreign.name.split("-")[0] + "-*.segment"))
            for path in own:
                path.unlink()
            shutil.copy(foreign, draw.choice([segments, *own[:1]]))
        yield


@contextlib.contextmanager
def _own_disk_kept(cluster, node):
    cluster.kill(node)
    cluster.copy_disk(node)
    yield
    cluster.kill(node)
    cluster.restore_disk(node)


def empty_disk(cluster, node, draw):
    cluster.kill(node)
    cluster.empty_disk(node)
    yield


def old_disk(cluster, node, draw):
    cluster.kill(node)
    cluster.restore_disk(node)
    yield


def corrupt_disk(cluster, node, draw):
    cluster.kill(node)
    for path in _some_files(cluster, node, draw):
        if draw.random() < 0.2:
            os.truncate(path, int(draw.random() * path.stat().st_size))
        else:
            _flip_bits(path, draw)
    yield


def rot_disk(cluster, node, draw):
    """Bits flip under a running node."""
    for path in _some_files(cluster, node, draw):
        try:
            _flip_bits(path, draw)
        except FileNotFoundError:
            continue
    yield


def shorten_log(cluster, node, draw):
    """A coordinator's newest log loses its end, as if the disk had lied about a sync."""
    cluster.kill(node)
    for path in cluster.logs(node)[-1:]:
        size, used = path.stat().st_size, len(path.read_bytes().rstrip(b"\0"))
        os.truncate(path, max(0, used - draw.randint(1, draw.choice([300, 30000, used + 1]))))
        if draw.random() < 0.5:
            os.truncate(path, size)
    yield


def hole_in_log(cluster, node, draw):
    """One block of one of its last logs reads as zeros."""
    cluster.kill(node)
    for path in _one_of(cluster.logs(node)[-2:], draw):
        with open(path, "r+b", buffering=0) as file:
            blocks = len(file.read().rstrip(b"\0")) // 512
            os.pwrite(file.fileno(), bytes(512), 512 * draw.randint(0, blocks))
    yield


def lose_log(cluster, node, draw):
    cluster.kill(node)
    for path in _one_of(cluster.logs(node)[-3:], draw):
        path.unlink()
    yield


def _one_of(paths, draw):
    return draw.sample(paths, min(1, len(paths)))


def _cut(cluster, links):
    for link in links:
        cluster.network("cut", *link)
    yield
    cluster.network("heal")


def _some_files(cluster, node, draw):
    paths = sorted(path for path in cluster.disk(node).rglob("*") if path.is_file())
    return [path for path in paths if draw.random() < 0.5]


def _flip_bits(path, draw):
    with open(path, "r+b", buffering=0) as file:
        data = file.read().rstrip(b"\0")  # A log ends in space that is set aside and holds nothing.
        for _ in range(3 if data else 0):
            at = draw.randrange(len(data))
            os.pwrite(file.fileno(), bytes([data[at] ^ 1 << draw.randrange(8)]), at)


STOPS = [kill, terminate, pause, isolate]
CUTS = [isolate, cut_outgoing, cut_incoming, cut_some]
LOSSES = [empty_disk, old_disk]
DAMAGE = [corrupt_disk, rot_disk]
SICKNESSES = [hang_disk, abort_disk, fill_disk, use_up_descriptors]
PASSING_SICKNESSES = [hang_disk, fill_disk, cramp_disk, use_up_descriptors]
LOG_DAMAGE = [shorten_log, hole_in_log, lose_log]
HARMLESS_TO_DISKS = [kill, terminate, pause, *CUTS, jump_clock, fill_disk]
NEED_ROOT = [*CUTS, fill_disk]
