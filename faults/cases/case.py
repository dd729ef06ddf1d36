"""What each case in this folder uses: a cluster of its own, PostGIS to compare with, and a verdict. See README.md."""

import atexit
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

import psycopg

sys.path.append(str(Path(__file__).resolve().parents[2]))
from faults.blackbox.commands import LAUNCHER as LAUNCHER  # noqa: E402
from faults.blackbox.nodes import UpCluster  # noqa: E402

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


def run_within(*command: object, **variables: str) -> None:
    """Starts this case anew under a command such as `unshare --mount`, and returns only there."""
    if "CASE_PRIVATE" not in os.environ:
        shutil.rmtree(SCRATCH)
        os.execvpe(str(command[0]), [*map(str, command), *sys.argv], os.environ | {"CASE_PRIVATE": "1"} | variables)


def small_disk(node: str, size: str) -> Path:
    """Gives a node of the first cluster a disk of this size, or with "" one disk to all. The case must run within `unshare --mount`."""
    disk = SCRATCH / "cluster-0" / node
    disk.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", disk], check=True)
    atexit.register(subprocess.call, ["umount", "--lazy", disk])
    return disk


def hidden_quota(size: str) -> None:
    """Puts the first cluster under one quota, which the free space does not show. It needs btrfs-progs, and `unshare --mount`."""
    image, disk = SCRATCH / "image", SCRATCH / "cluster-0"
    disk.mkdir()
    for command in (f"truncate -s 20G {image}", f"mkfs.btrfs -q {image}", f"mount -o loop {image} {disk}",
                    f"btrfs quota enable {disk}", f"btrfs qgroup limit {size} {disk}"):
        subprocess.run(command.split(), check=True, capture_output=True)
    atexit.register(subprocess.call, ["umount", "--lazy", disk])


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


class Cluster(UpCluster, Server):
    """A cluster of `geoquilt up`, on 100 ports from CASE_PORT + offset. It is killed when the case ends."""

    def __init__(self, workers: int = 3, *options: object, offset: int = 0, launcher: Any = LAUNCHER) -> None:
        sizes = [word for pair in (("--memory", "1g"), ("--threads", "2")) if pair[0] not in options for word in pair]
        super().__init__(SCRATCH / f"cluster-{offset}", PORT + offset, launcher, ["--workers", str(workers), *sizes, *map(str, options)])
        atexit.register(self.kill_all)
        self.up()

    def geoquilt(self, *arguments: object, **options: Any) -> Any:
        return self.run(self.launcher, *arguments, **options)

    def gateway(self, number: int) -> dict[str, Any]:
        """Returns the options of a connection to one gateway, counted from 1."""
        return {"host": "127.0.0.1", "port": self.port + number - 1}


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
