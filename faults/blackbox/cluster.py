"""The processes, disks, clocks and links of a cluster on this machine."""

import contextlib
import glob
import http.client
import os
import shutil
import signal
import subprocess

from .commands import ROOT, geoquilt, output
from .disks import BlockDisk
from .nodes import Nodes
from .scratch import scratch_files
from .wire import Login

NETWORK = ROOT / "faults/network"
COORDINATORS = ["coordinator-1", "coordinator-2", "coordinator-3"]
GATEWAYS = COORDINATORS + ["gateway-1"]
DISK_SIZE = "2g"
REPAIR_SECONDS = 20
SMALL_POOL_MIB = 16
SETTINGS = ["--min-tiles", "200", "--repair-after", str(REPAIR_SECONDS)]


class Cluster(Nodes):
    """A private cluster runs inside `faults/network empty`, with a namespace and a disk for each node.

    Any other gives each node a loopback address, and can neither cut a link nor fill a disk. The workers of
    a `large` one have small heaps and buffer pools, one core, and where the machine allows it, block devices.
    """

    def __init__(self, directory, workers, private, port, tls, large, launcher):
        self.directory = directory
        self.large = large
        self.launcher = launcher
        self.block_disks = {}
        self.history = os.environ.get("GEOQUILT_HISTORY", "")  # It applies to the nodes that start from now on.
        self.private = private
        self.port = port
        self.hosts = {}
        self.processes = {}
        for part in ("disks", "copies", "newest", "foreign", "images", "logs", "clocks"):
            (directory / part).mkdir(parents=True)
        if private:  # Shared, so that a disk is unmounted in every node's namespace too.
            subprocess.run(["mount", "--bind", "--make-shared", directory / "disks", directory / "disks"], check=True)
            subprocess.run(["mount", "-t", "tmpfs", "images", directory / "images"], check=True)
        self.certificates = directory / "certificates" if tls else None
        for node in GATEWAYS:
            self._attach(node)
        for _ in range(workers):
            self.add_worker()
        authority = self.certificates / self.hosts[GATEWAYS[0]] / "ca.crt" if tls else ""
        self.login = Login("geoquilt", os.urandom(16).hex(), str(authority))
        (directory / "password").write_text(self.login.password)

    def __enter__(self):
        for node in self.hosts:
            self.start(node)
        return self

    def __exit__(self, *_):
        self.kill_all()

    @property
    def workers(self):
        return [node for node in self.hosts if node not in GATEWAYS]

    def add_worker(self):
        return self._attach(f"worker-{len(self.workers) + 1}")

    def gateway(self, node):
        return f"{self.hosts[node]}:{self.port + list(self.hosts).index(node)}"

    def peer_address(self, node, above=0):
        return f"{self.hosts[node]}:{self.port + 10 + 4 * list(self.hosts).index(node) + above}"

    def disk(self, node):
        return self.directory / "disks" / node

    def nodes(self):
        return list(self.hosts)

    def running(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def pids(self, node):
        """Its own, and for a coordinator its gateway's."""
        pids = [self.processes[node].pid]
        if node in COORDINATORS:
            with contextlib.suppress(OSError, ValueError):
                child = int((self.disk(node) / "gateway/pid").read_text())
                pids += [child] if os.getpgid(child) == pids[0] else []
        return pids

    def spilled_bytes(self, node):
        """The size of the nameless files that it has open in its `spill` directory."""
        files = [file for pid in self.pids(node) for file in scratch_files(pid)]
        spills = (f"{self.disk(node)}/spill/", f"{self.disk(node)}/gateway/spill/")
        return sum(size for _, name, size in files if name.startswith(spills))

    def bytes_read(self, node):
        """By its system calls, whether from the disk or from the kernel's cache."""
        with open(f"/proc/{self.processes[node].pid}/io") as counters:
            return int(counters.readline().removeprefix("rchar:"))

    def readiness(self, worker):
        """The status of its /ready, or None if it gives none."""
        with contextlib.closing(http.client.HTTPConnection(self._monitor_address(worker), timeout=2)) as web:
            with contextlib.suppress(OSError, http.client.HTTPException):
                web.request("GET", "/ready")
                return web.getresponse().status
        return None

    def logs(self, coordinator):
        """ZooKeeper's transaction logs, oldest first."""
        return sorted(self.disk(coordinator).rglob("version-2/log.*"), key=lambda path: int(path.suffix[1:], 16))

    def segment_files(self):
        return [path for node in self.workers for path in self.disk(node).glob("segments/*")]

    def start(self, node, *flags):
        namespace = ["ip", "netns", "exec", node] if self.private else []
        command = [*namespace, self.launcher, *self._arguments(node), *flags]
        self.kill(node)
        on_its_disk = node in self.block_disks  # As under `up`, so that its log hangs and fills too.
        with open(self.disk(node) / "log", "w") if on_its_disk else open(self.directory / "logs" / node, "a") as log:
            self.processes[node] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self._environment(node), process_group=0
            )

    def _addressee(self, node):
        return -self.processes[node].pid

    def _await_exit(self, node):
        if node in self.processes:
            self.processes.pop(node).wait()
            if node in self.block_disks:
                with open(self.directory / "logs" / node, "ab") as log:
                    log.write((self.disk(node) / "log").read_bytes())

    def network(self, *arguments):
        return subprocess.check_output([NETWORK, *arguments], text=True).strip()

    def set_clock(self, node, offset_seconds):
        draft = self.directory / "clocks" / "draft"
        draft.write_text(f"{offset_seconds:+d}\n")
        draft.rename(draft.with_name(node))

    def resize_disk(self, node, size=DISK_SIZE):
        return subprocess.run(["mount", "-o", f"remount,size={size}", self.disk(node)]).returncode == 0

    def empty_disk(self, node):
        subprocess.run(["find", self.disk(node), "-mindepth", "1", "-delete"], check=True)

    def copy_disk(self, node, shelf="copies"):
        """Keeps the disk as a crash at this moment would leave it."""
        copy = self.directory / shelf / node
        shutil.rmtree(copy, ignore_errors=True)
        self.signal(node, signal.SIGSTOP)
        if self.running(node):
            os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        subprocess.run(["cp", "-a", self.disk(node), copy], check=True)
        self.signal(node, signal.SIGCONT)

    def keep_disks(self, name):
        subprocess.run(["cp", "-a", self.directory / "disks", self.directory / name], stderr=subprocess.DEVNULL)

    def restore_disk(self, node, shelf="copies"):
        self.empty_disk(node)
        subprocess.run(["cp", "-aT", self.directory / shelf / node, self.disk(node)], check=True)

    def _attach(self, node):
        self.disk(node).mkdir()
        (self.directory / "copies" / node).mkdir()
        self.set_clock(node, 0)
        block_disk = BlockDisk(self.directory / "images" / node, self.disk(node))
        if self.private and self._is_cramped(node) and block_disk.format():
            self.block_disks[node] = block_disk
        elif self.private:
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", node, self.disk(node)], check=True)
        self.hosts[node] = self.network("attach", node) if self.private else f"127.0.0.{len(self.hosts) + 1}"
        if self.certificates:
            output(geoquilt("certificates", "--dir", self.certificates, self.hosts[node]))
        return node

    def _is_cramped(self, node):
        return self.large and node not in GATEWAYS

    def _monitor_address(self, worker):
        return self.peer_address(worker, above=1)

    def _arguments(self, node):
        role, number = node.split("-")
        memory, threads = ("256m", "1") if self._is_cramped(node) else ("768m", "2")
        arguments = [role, "--dir", self.disk(node), "--memory", memory, "--threads", threads]
        arguments += ["--certificates", self.certificates / self.hosts[node]] if self.certificates else ["--insecure"]
        arguments += ["--coordinators", ",".join(map(self.peer_address, COORDINATORS))]
        if node in GATEWAYS:
            arguments += ["--port", self.gateway(node).split(":")[1]]
        else:
            arguments += ["--monitor", self._monitor_address(node)]
        if node in COORDINATORS:
            return arguments + ["--number", number, "--password-file", self.directory / "password", *SETTINGS]
        return arguments + ["--name", node, "--bind", self.peer_address(node)]

    def _environment(self, node):
        """Only the wall clock is faked, as when an operator or NTP sets it."""
        libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        if not libraries:
            raise RuntimeError("install libfaketime")
        return {
            **os.environ,
            **({"_JAVA_OPTIONS": f"-Dgeoquilt.buffers={SMALL_POOL_MIB}"} if self._is_cramped(node) else {}),
            "GEOQUILT_HISTORY": self.history,
            "LD_PRELOAD": libraries[0],
            "FAKETIME_TIMESTAMP_FILE": str(self.directory / "clocks" / node),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
