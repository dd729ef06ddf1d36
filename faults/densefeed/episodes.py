"""The faults. Each episode starts from a healthy cluster, and ends when it has healed."""

import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from blackbox.cluster import GATEWAYS
from blackbox.wire import PATIENCE_SECONDS

from .clients import Client, Feed
from .locks import current_keeper

LONE_GATEWAY = GATEWAYS[-1]
EPISODES_THAT_HARM_GATEWAYS = ("committer_", "sender_", "leader_", "zone_", "all_die")
ALL = """committer_is_killed committer_is_paused committer_is_cut_off worker_is_killed worker_is_paused two_workers_fail all_workers_die
    disk_is_wiped disk_is_old log_is_torn leader_is_killed leader_is_paused worker_is_drained worker_joins all_die
    committer_is_unheard disk_hangs move_is_interrupted sender_is_killed sender_is_paused sender_is_cut_off sender_is_unheard
    zone_is_paused""".split()


class Episodes:
    def __init__(self, cluster: Any, feed: Feed) -> None:
        self.cluster, self.history = cluster, feed.history
        self.client = Client(feed, "operator")
        self.draw = random.Random(f"{feed.seed} faults")

    def play(self, name: str) -> None:
        time.sleep(4)
        begin = self.history.now()
        self.history.tell("episode", name=name)
        spared = getattr(self, name)()  # An episode returns the gateways at which nothing may fail.
        self.heal()
        if name.startswith(EPISODES_THAT_HARM_GATEWAYS):
            self.client.feed.outages.update(set(self.client.feed.gateways) - set(spared or []))
        self.history.add("played", name=name, begin=begin, spared=spared or [])

    def heal(self) -> None:
        self._await("three healthy replicas of every tile, at every gateway", self._is_healthy)

    def _committer(self) -> str:
        return current_keeper(self.cluster)

    def _sender(self) -> str:
        return str(next(gateway for gateway in GATEWAYS if gateway != self._committer()))

    def committer_is_killed(self, sender: str | None = None) -> list[str]:
        node = sender or self._committer()
        self.history.tell("fault", what="kill the gateway", nodes=[node])
        os.kill(self.cluster.pids(node)[-1], signal.SIGKILL)
        if node == LONE_GATEWAY:  # A coordinator starts its gateway again by itself.
            self.cluster.kill(node)
        time.sleep(5)
        return [gateway for gateway in GATEWAYS if gateway != node]

    def committer_is_paused(self, choose: Callable[[], str] | None = None) -> list[str]:
        """The role moves, so each pause looks for its victim anew, and is judged by itself."""
        spared = set(GATEWAYS)
        for seconds in (0.25, 0.35, 1.1, 1.3, 2.9, 3.3, 7):  # A gateway is silent after 0.3 s, and lost after 1.2 s.
            node, begin = (choose or self._committer)(), self.history.now()
            pid = self.cluster.pids(node)[-1]
            self.history.tell("fault", what="pause the gateway", nodes=[node])
            with self._gateways_apart():
                os.kill(pid, signal.SIGSTOP)
                time.sleep(seconds)
                os.kill(pid, signal.SIGCONT)
            time.sleep(3)
            spared.discard(node)
            self.history.add("played", name="committer_pause", begin=begin, spared=[other for other in GATEWAYS if other != node])
        return sorted(spared)

    def committer_is_cut_off(self, sender: str | None = None) -> None:
        node = sender or self._committer()
        self.history.tell("fault", what="isolate", nodes=[node])
        with self._gateways_apart():
            self.cluster.network("isolate", node)
            time.sleep(10)
            self.cluster.network("heal")

    def committer_is_unheard(self, reverse: bool = False) -> None:
        """It goes on committing, and one gateway hears none of its answers."""
        for _ in range(2):
            link = (self._sender(), self._committer()) if reverse else (self._committer(), self._sender())
            self.history.tell("fault", what="cut one way", nodes=link)
            with self._gateways_apart():
                self.cluster.network("cut", *link)
                time.sleep(7)
                self.cluster.network("heal")
            time.sleep(3)

    def sender_is_killed(self) -> list[str]:
        return self.committer_is_killed(self._sender())

    def sender_is_paused(self) -> list[str]:
        return self.committer_is_paused(self._sender)

    def sender_is_cut_off(self) -> None:
        self.committer_is_cut_off(self._sender())

    def sender_is_unheard(self) -> None:
        self.committer_is_unheard(reverse=True)

    def worker_is_killed(self) -> list[str]:
        self._kill(*self._workers(1))
        time.sleep(self.draw.choice([3, 25]))
        return GATEWAYS

    def worker_is_paused(self) -> list[str]:
        self._pause(*self._workers(1))
        return GATEWAYS

    def two_workers_fail(self) -> None:
        first, second = self._workers(2)
        self._kill(first)
        self.draw.choice([self._kill, self._pause])(second)
        time.sleep(8)

    def all_workers_die(self) -> None:
        """On block devices this is a power loss, which drops all that was not synced."""
        for worker in self.cluster.workers:
            self.cluster.signal(worker, signal.SIGSTOP)
        for disk in self.cluster.block_disks.values():
            disk.abort()
        self._kill(*self.cluster.workers)
        for disk in self.cluster.block_disks.values():
            disk.remount()

    def disk_hangs(self) -> list[str]:
        (worker,) = self._workers(1)
        if worker not in self.cluster.block_disks:
            self.history.tell("skipped", why="disk_hangs needs --block-disks")
            return GATEWAYS
        self.history.tell("fault", what="hang the disk", nodes=[worker])
        with self.cluster.block_disks[worker].frozen():
            time.sleep(12)
        return GATEWAYS

    def all_die(self) -> None:
        self._kill(*self.cluster.hosts)

    def disk_is_wiped(self) -> None:
        (worker,) = self._workers(1)
        self._kill(worker)
        self.cluster.empty_disk(worker)

    def disk_is_old(self) -> None:
        (worker,) = self._workers(1)
        self.cluster.copy_disk(worker)
        time.sleep(8)
        self._kill(worker)
        self.cluster.restore_disk(worker)

    def log_is_torn(self) -> None:
        (worker,) = self._workers(1)
        self._kill(worker)
        for path in self.cluster.disk(worker).glob("segments/*.wal"):
            if data := bytearray(path.read_bytes().rstrip(b"\0")):
                data[self.draw.randrange(len(data))] ^= 16
                path.write_bytes(data[: len(data) * 9 // 10])
                self.history.tell("fault", what="tear a log", nodes=[worker])

    def leader_is_killed(self) -> None:
        self._kill(self._leader())
        time.sleep(5)

    def leader_is_paused(self) -> None:
        leader = self._leader()
        with self._gateways_apart():
            self._pause(leader)

    def zone_is_paused(self) -> None:
        """The committer, one coordinator and a worker fall silent together."""
        committer = self._committer()
        zone = [committer, *([self._leader()] if committer == LONE_GATEWAY else []), *self._workers(1)]
        with self._gateways_apart():
            self._pause(*zone)

    def worker_is_drained(self) -> list[str]:
        (worker,) = self._workers(1)
        for call in (f"drain('{worker}')", f"undrain('{worker}')", "rebalance()"):
            self._ask(GATEWAYS[-1], f"CALL system.{call}")
        return GATEWAYS

    def move_is_interrupted(self) -> None:
        """Two workers restart, one after the other, while a third is drained."""
        drained, *victims = self.draw.sample(self.cluster.workers, 3)
        arguments = ["operator", GATEWAYS[-1], [(f"CALL system.drain('{drained}')", None)]]
        drain = threading.Thread(target=Client(self.client.feed, "drainer").send, args=arguments)
        drain.start()
        for victim in victims:
            time.sleep(self.draw.uniform(1, 6))
            self._kill(victim)
            self.cluster.start(victim)
        drain.join()
        self._await("an undrain", lambda: self._undrain(drained))

    def worker_joins(self) -> list[str]:
        worker = self.cluster.add_worker()
        self.cluster.start(worker)
        self._await(worker, lambda: bool(self._ask(GATEWAYS[-1], f"SELECT 1 FROM system.workers WHERE name = '{worker}' AND state = 'up'")))
        self._ask(GATEWAYS[-1], "CALL system.rebalance()")
        return GATEWAYS

    @contextlib.contextmanager
    def _gateways_apart(self) -> Iterator[None]:
        begin = self.history.now()
        yield
        self.history.add("apart", begin=begin)

    def _workers(self, count: int) -> list[str]:
        """Workers that share a tile."""
        sets = self._ask(GATEWAYS[-1], "SELECT DISTINCT replicas FROM system.tiles ORDER BY 1")
        return self.draw.sample(self.draw.choice(sets)[0].split(","), count)

    def _undrain(self, worker: str) -> bool:
        return not self.client.send("operator", GATEWAYS[-1], [(f"CALL system.undrain('{worker}')", None)])["error"]

    def _leader(self) -> str:
        return self._ask(GATEWAYS[-1], "SELECT name FROM system.coordinators WHERE leader")[0][0]

    def _kill(self, *nodes: str) -> None:
        self.history.tell("fault", what="kill", nodes=nodes)
        for node in nodes:
            self.cluster.signal(node, signal.SIGKILL)
        for node in nodes:
            with contextlib.suppress(OSError):  # The log on an aborted disk cannot be saved.
                self.cluster.kill(node)

    def _pause(self, *nodes: str) -> None:
        self.history.tell("fault", what="pause", nodes=nodes)
        for number, seconds in ((signal.SIGSTOP, self.draw.uniform(5, 14)), (signal.SIGCONT, 0)):
            for node in nodes:
                self.cluster.signal(node, number)
            time.sleep(seconds)

    def _ask(self, gateway: str, sql: str) -> list[list[str]]:
        answers = self.client.send("operator", gateway, [(sql, None)], sql=sql)["answers"]
        return list(answers[0]) if answers else []

    def _is_healthy(self) -> bool:
        for node in self.cluster.hosts:
            if not self.cluster.running(node):
                if node in self.cluster.processes:
                    self.history.tell("exited", node=node)
                self.cluster.start(node)
        if any(self.cluster.readiness(worker) != 200 for worker in self.cluster.workers):
            return False
        least = (self._ask(gateway, "SELECT min(healthy_replicas) FROM system.tiles") for gateway in GATEWAYS)
        return all(rows and int(rows[0][0] or 0) >= 3 for rows in least)

    def _await(self, what: str, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                self.history.tell("stuck", what=what)
                raise TimeoutError(what)
            time.sleep(1)
