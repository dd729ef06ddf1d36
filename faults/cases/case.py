"""What each case in this folder uses: a cluster of its own, PostGIS to compare with, and a verdict. See README.md."""

import atexit
import contextlib
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NoReturn

import psycopg

LAUNCHER = Path(os.environ.get("GEOQUILT", Path(__file__).parents[2] / "geoquilt")).resolve()
PORT = int(os.environ.get("CASE_PORT", "6400"))
SCRATCH = Path(tempfile.mkdtemp(prefix="case-"))
atexit.register(shutil.rmtree, SCRATCH, ignore_errors=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def verdict(holds: object, seen: str) -> NoReturn:
    print(f"{'HOLDS' if holds else 'BUG'}: {seen}", flush=True)
    sys.exit(0 if holds else 1)


def wait_until(condition: Callable[[], object], seconds: float, pause: float = 0.2) -> bool:
    """Returns whether the condition came true in time. A database's error counts as not yet."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(psycopg.Error):
            if condition():
                return True
        time.sleep(pause)
    return False


class Server:
    """A database that the PG variables in `env` describe."""

    env: dict[str, str]

    def connect(self, **options: Any) -> Any:
        names = {"host": "PGHOST", "port": "PGPORT", "user": "PGUSER", "password": "PGPASSWORD", "dbname": "PGDATABASE"}
        settings: dict[str, Any] = {option: self.env.get(variable) for option, variable in names.items()}
        settings.update(autocommit=True, connect_timeout=30, prepare_threshold=None)
        return psycopg.connect(**settings | options)

    def sql(self, *statements: str, **options: Any) -> Any:
        """Returns the rows of the last statement. All run on one new connection."""
        with self.connect(**options) as connection:
            last = [connection.execute(statement) for statement in statements][-1]
            return last.fetchall() if last.description else None

    def one(self, *statements: str, **options: Any) -> Any:
        return self.sql(*statements, **options)[0][0]

    def run(self, *command: object, **options: Any) -> Any:
        settings: dict[str, Any] = {"env": {**os.environ, **self.env}, "capture_output": True, "text": True}
        return subprocess.run(list(map(str, command)), **settings | options)


class Cluster(Server):
    """A cluster of `geoquilt up`, on 100 ports from CASE_PORT + offset. It is killed when the case ends."""

    def __init__(self, workers: int = 3, *options: object, offset: int = 0, launcher: Any = LAUNCHER) -> None:
        self.port, self.launcher, self.dir, self.env = PORT + offset, launcher, SCRATCH / f"cluster-{offset}", {}
        sizes = [word for pair in (("--memory", "1g"), ("--threads", "2")) if pair[0] not in options for word in pair]
        self.options = ["--workers", str(workers), *sizes, *map(str, options)]
        atexit.register(self.kill_all)
        self.up()

    def up(self, *options: object, check: bool = True, timeout: float = 400) -> Any:
        done = self.geoquilt("up", "--dir", self.dir, "--port", self.port, *self.options, *options, timeout=timeout, env=os.environ)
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

    def geoquilt(self, *arguments: object, **options: Any) -> Any:
        return self.run(self.launcher, *arguments, **options)

    def gateway(self, number: int) -> dict[str, Any]:
        """Returns the options of a connection to one gateway, counted from 1."""
        return {"host": "127.0.0.1", "port": self.port + number - 1}

    def nodes(self) -> list[str]:
        return sorted(file.parent.name for file in self.dir.glob("*/pid"))

    def pid(self, node: str) -> int:
        return int((self.dir / node / "pid").read_text())

    def alive(self, node: str) -> bool:
        with contextlib.suppress(OSError, ValueError):
            return bytes(self.dir) in Path(f"/proc/{self.pid(node)}/cmdline").read_bytes()
        return False

    def signal(self, node: str, number: int) -> None:
        if self.alive(node):
            os.kill(self.pid(node), number)

    def kill(self, *nodes: str) -> None:
        for node in nodes:
            self.signal(node, signal.SIGKILL)
        wait_until(lambda: not any(map(self.alive, nodes)), 30, 0.05)

    def kill_all(self) -> None:
        self.kill(*self.nodes())


class Postgis(Server):
    """Debian's PostGIS, on CASE_PORT - 1. It needs root."""

    def __init__(self) -> None:
        name, self.env, self.databases = f"case{os.getpid()}", {}, 0
        atexit.register(self.run, "pg_dropcluster", "--stop", 15, name)
        self.run("pg_createcluster", 15, name, "-p", PORT - 1, "--locale", "C.UTF-8", "--start", "--", "-A", "trust", check=True)
        self.env = {"PGHOST": "127.0.0.1", "PGPORT": str(PORT - 1), "PGUSER": "postgres", "PGDATABASE": "postgres"}

    def fresh(self) -> None:
        """Goes on in a new, empty database."""
        self.databases += 1
        self.sql(f"CREATE DATABASE d{self.databases}")
        self.env["PGDATABASE"] = f"d{self.databases}"
        self.sql("CREATE EXTENSION postgis")
