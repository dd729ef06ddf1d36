"""Signals and kills the nodes of a cluster on this machine, for the fault checks and the cases alike."""

import contextlib
import os
import shlex
import signal
import subprocess
import time
from abc import ABC, abstractmethod
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

EXIT_SECONDS = 30


class Nodes(ABC):
    """The processes of one cluster. `cluster.Cluster` starts each of them itself, and `UpCluster` leaves that to `geoquilt up`."""

    @abstractmethod
    def nodes(self) -> list[str]:
        """Returns the names of all nodes, whether they run or not."""

    @abstractmethod
    def running(self, node: str) -> bool:
        """A paused node counts as running."""

    @abstractmethod
    def _addressee(self, node: str) -> int:
        """Returns the id of a running node's process, or the negated id of its process group."""

    @abstractmethod
    def _await_exit(self, node: str) -> None:
        """Waits for a node that has been killed."""

    def signal(self, node: str, number: int) -> None:
        if self.running(node):
            os.kill(self._addressee(node), number)

    def kill(self, *nodes: str) -> None:
        """Kills the nodes at once, and waits until they are gone."""
        for node in nodes:
            self.signal(node, signal.SIGKILL)
        for node in nodes:
            self._await_exit(node)

    def kill_all(self) -> None:
        self.kill(*self.nodes())


class UpCluster(Nodes):
    """A cluster of `geoquilt up`, as a user starts it. `env` has its PG variables once it is up."""

    def __init__(self, directory: Path, port: int, launcher: Any, options: list[str]) -> None:
        self.dir, self.port, self.launcher, self.options = directory, port, launcher, options
        self.env: dict[str, str] = {}

    def up(self, *options: object, check: bool = True, timeout: float = 400) -> Any:
        command = [self.launcher, "up", "--dir", self.dir, "--port", self.port, *self.options, *options]
        done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=timeout)
        if check and done.returncode:
            raise RuntimeError(f"up failed: {done.stdout}{done.stderr}")
        with contextlib.suppress(FileNotFoundError):
            words = shlex.split((self.dir / "env").read_text(), comments=True)
            self.env = {name: value for name, equals, value in (word.partition("=") for word in words) if equals}
        return done

    def start(self, nodes: list[str], *options: str) -> None:
        """Starts some nodes at the same time, and waits until each serves or has given up."""
        with ThreadPoolExecutor(len(nodes) + 1) as threads:
            starts = [threads.submit(self.up, "--only", node, *options, check=False) for node in nodes]
        for each in starts:
            each.result()

    def nodes(self) -> list[str]:
        return sorted(file.parent.name for file in self.dir.glob("*/pid"))

    def pid(self, node: str) -> int:
        return int((self.dir / node / "pid").read_text())

    def running(self, node: str) -> bool:
        """Another process may have got a dead node's id, so the command line must name this cluster."""
        with contextlib.suppress(OSError, ValueError):
            return bytes(self.dir) in Path(f"/proc/{self.pid(node)}/cmdline").read_bytes()
        return False

    def _addressee(self, node: str) -> int:
        return self.pid(node)

    def _await_exit(self, node: str) -> None:
        end = time.monotonic() + EXIT_SECONDS
        while self.running(node) and time.monotonic() < end:
            time.sleep(0.05)
