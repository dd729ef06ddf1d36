"""The writers and readers. They record every request with its answer, and judge nothing."""

import itertools
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from blackbox import wire

from . import model

Event = dict[str, Any]
STORED_BEFORE = (wire.ALREADY_COMMITTED, wire.DUPLICATE)
CONNECTION: Any = wire.Connection


class Client:
    """One thread's connections, one for each gateway."""

    def __init__(self, feed: "Feed", name: str) -> None:
        self.feed = feed
        self.draw = random.Random(f"{feed.seed} {name}")
        self.connections: dict[str, Any] = {}
        self.outages: Counter[str] = Counter()

    def gateway(self, but: str = "") -> str:
        return self.draw.choice([name for name in self.feed.gateways if name != but])

    def send(self, kind: str, gateway: str, messages: list[tuple[str, str | None]], pause: float = 0, **fields: Any) -> Event:
        """An empty message stands for the pause."""
        feed, answers, error = self.feed, [], None
        self._drop_if_outdated(gateway)
        connection = self.connections.setdefault(gateway, CONNECTION(feed.gateways[gateway], feed.login))
        begin = feed.history.now()
        try:
            for sql, data in messages:
                if sql:
                    answers.append(connection.run(sql, data))
                else:
                    feed.stopped.wait(pause)
        except wire.Failure as failure:
            error = [failure.code, failure.message]
            if failure.code not in STORED_BEFORE or len(messages) > 2:
                self.connections.pop(gateway).__exit__()
        event: Event = feed.history.add(kind, begin=begin, gateway=gateway, answers=answers, error=error, **fields)
        if error and error[0] not in STORED_BEFORE:
            time.sleep(0.3)
        return event

    def _drop_if_outdated(self, gateway: str) -> None:
        """A connection may have died in a past episode that did not spare its gateway. It must outlast every other."""
        outages = self.feed.outages[gateway]
        if outages != self.outages[gateway] and gateway in self.connections:
            self.connections.pop(gateway).__exit__()
        self.outages[gateway] = outages


class Feed:
    def __init__(self, seed: int, history: Any, gateways: dict[str, str], login: wire.Login) -> None:
        self.seed, self.history, self.gateways, self.login = seed, history, gateways, login
        self.stopped = threading.Event()
        self.outages: Counter[str] = Counter()  # For each gateway, the finished episodes that did not spare it.
        self.attempts = itertools.count(1)
        jobs = [partial(self._write, writer) for writer in [*range(model.WRITERS), *range(model.TWINS)]]
        jobs += [partial(self._count)] * 4 + [partial(self._read)] * 2 + [partial(self._hold, seconds) for seconds in (0, 10, 45)]
        self.threads = [threading.Thread(target=job, args=[Client(self, str(i))], daemon=True) for i, job in enumerate(jobs)]

    def start(self, more_setup: Sequence[str] = (), more_jobs: Sequence[Callable[[Client], None]] = ()) -> None:
        self.threads += [threading.Thread(target=job, args=[Client(self, f"more {i}")], daemon=True) for i, job in enumerate(more_jobs)]
        pings = "".join(f"{i},-1,0,0,{model.point(*at)}\n" for i, at in enumerate(model.background(self.seed)))
        zones = "".join(f'{i},"{model.square(*zone)}"\n' for i, zone in enumerate(model.zones(self.seed)))
        messages: list[tuple[str, str | None]] = [(sql, None) for sql in (*model.SETUP, *more_setup)]
        messages += [("COPY pings FROM STDIN CSV", pings), ("COPY zones FROM STDIN CSV", zones)]
        client = Client(self, "setup")
        if error := client.send("setup", client.gateway(), messages)["error"]:
            raise RuntimeError(f"the tables could not be made: {error}")
        for thread in self.threads:
            thread.start()

    def finish(self) -> None:
        self.stopped.set()
        for thread in self.threads:
            thread.join()
        rows = " UNION ALL ".join(f"SELECT '{t}', id, v, {model.X}, attempt FROM {t} WHERE writer >= 0" for t in model.TABLES)
        texts = [model.DIGESTS, rows, "SELECT id, v FROM counters", "SELECT label FROM system.loads WHERE state = 'committed'"]
        for gateway in self.gateways:
            Client(self, "last").send("last", gateway, [(sql, None) for sql in texts])

    def _write(self, writer: int, client: Client) -> None:
        step = 1
        while not self.stopped.is_set():
            attempt, gateway = next(self.attempts), client.gateway()
            messages = model.statements(self.seed, writer, step, attempt)
            error = client.send("write", gateway, messages, writer=writer, step=step, attempt=attempt, sent=len(messages))["error"]
            if not error or error[0] in STORED_BEFORE:
                sql = model.lookup(model.changes(self.seed, writer, step))
                client.send("lookup", client.gateway(but=gateway), [(sql, None)], writer=writer, step=step)
                step += 1

    def _count(self, client: Client) -> None:
        while not self.stopped.wait(0.1):
            key = client.draw.randrange(3)
            sql = f"INSERT INTO counters VALUES ({key}, 1, '{model.point(*model.place(client.draw))}')"
            sql += " ON CONFLICT (id) DO UPDATE SET v = counters.v + 1, geom = excluded.geom RETURNING v"
            client.send("increment", client.gateway(), [(sql, None)], key=key)

    def _read(self, client: Client) -> None:
        while not self.stopped.wait(0.1):
            client.send("read", client.gateway(), [(model.DIGESTS, None)])

    def _hold(self, seconds: int, client: Client) -> None:
        while not self.stopped.wait(0.1):
            below = client.draw.randint(0, model.WRITERS)  # A join that recurs with different filters gets a rollup.
            joins = [model.JOIN.format(table, below) for table in model.TABLES]
            questions = [model.DIGESTS, *joins, "SELECT name, number FROM system.producers"]
            texts = ["BEGIN ISOLATION LEVEL REPEATABLE READ", *questions, "", *questions, "COMMIT"]
            client.send("snapshot", client.gateway(), [(sql, None) for sql in texts], pause=client.draw.uniform(0, seconds), below=below)
