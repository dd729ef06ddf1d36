"""What the direct trials of the numbered promises share. A file of trials takes promises such as P97 as arguments, or tries them all."""

import math
import re
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any

import psycopg
from case import LAUNCHER, Cluster, Postgis, Server, verdict, wait_until

Outcomes = Iterator[tuple[str, object, object]]  # What was tried, what came of it, and what is promised.
Trial = Callable[[], Outcomes]
ROOT = LAUNCHER.parent
PASSWORD = "a long password"
NUMBER = re.compile(r"-?\d+\.?\d*(?:e[-+]?\d+)?")
background = ThreadPoolExecutor(100)


def try_all(trials: dict[Trial, str]) -> None:
    """Runs the trials in this order. Each comes with the promises that it decides."""
    broken, asked = [], set(sys.argv[1:])
    chosen = [(promises, function) for function, promises in trials.items() if not asked or asked & set(promises.split())]
    for promises, function in chosen:
        outcomes: list[tuple[str, object, object]] = []
        began = time.monotonic()
        try:
            outcomes.extend(function())
        except Exception as error:
            outcomes.append((f"after {outcomes[-1][0] if outcomes else 'the start'}", f"{error!r} {getattr(error, 'stderr', '')}", "more"))
        wrong = [outcome for outcome in outcomes if outcome[1] != outcome[2]]
        broken += [promises] * bool(wrong)
        print(f"{promises}: {'BROKEN' if wrong else 'held'}, {len(outcomes)} checks, {time.monotonic() - began:.0f} s", flush=True)
        for what, got, promised in wrong:
            print(f"    {what[:400]}: {str(got)[:500]} instead of {str(promised)[:300]}", flush=True)
    verdict(chosen and not broken, f"{len(broken)} of {len(chosen)} trials broke {' '.join(broken)}".strip())


@cache
def shared() -> Cluster:
    """The cluster of the trials that do it no harm."""
    return settled(Cluster(3, "--coordinators", 1, "--memory", "384m", "--min-tiles", 32))


@cache
def postgis() -> Postgis:
    server = Postgis()
    server.fresh()
    return server


def settled(cluster: Cluster) -> Cluster:
    cluster.geoquilt("settle", "--timeout", 240, check=True)
    return cluster


def user(server: Server, name: str, options: str = "") -> dict[str, str]:
    server.sql(f"CREATE USER {name} PASSWORD '{PASSWORD}' {options}")
    return {"user": name, "password": PASSWORD}


def answer(where: Any, *statements: str, **options: Any) -> Any:
    """Returns the last statement's rows, None if it has none, or the SQLSTATE of an error. `where` is a server or a connection."""
    try:
        if isinstance(where, Server):
            return where.sql(*statements, **options)
        last = [where.execute(statement) for statement in statements][-1]
        return last.fetchall() if last.description else None
    except psycopg.Error as error:
        return error.sqlstate or "lost"


def expect(where: Any, promised: dict[str, object], **options: Any) -> Outcomes:
    for statement, result in promised.items():
        yield statement, answer(where, statement, **options), result


def plan(server: Server, query: str, **options: Any) -> str:
    return "\n".join(line for line, in server.sql(f"EXPLAIN {query}", **options))


def printed(connection: Any, statement: str) -> list[Any]:
    """Returns the types and the rows as the server printed them."""
    try:
        cursor = connection.execute(statement)
        while cursor.nextset():
            pass
    except psycopg.Error as error:
        return [error.sqlstate, str(error)[:150]]
    result, columns = cursor.pgresult, range(cursor.pgresult.nfields)
    types = [result.ftype(column) if result.ftype(column) < 10000 else "an extension's" for column in columns]
    return [types, [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]]


def alike(ours: str, theirs: str, slack: float) -> bool:
    pairs = zip(NUMBER.findall(ours), NUMBER.findall(theirs))
    return NUMBER.sub("", ours) == NUMBER.sub("", theirs) and all(math.isclose(float(a), float(b), abs_tol=slack) for a, b in pairs)


def as_in_postgis(*statements: str, slack: float | None = None) -> Outcomes:
    """Compares byte for byte, or with `slack` to one part in a billion or that much. Errors must have the same SQLSTATE."""
    with shared().connect() as first, postgis().connect(options="-c TimeZone=UTC") as second:
        for statement in statements:
            ours, theirs = printed(first, statement), printed(second, statement)
            same_error = isinstance(theirs[0], str) and ours[0] == theirs[0]
            near = slack is not None and alike(str(ours), str(theirs), slack)
            yield statement, theirs if same_error or near else ours, theirs


def on_both(*statements: str) -> None:
    for server in (shared(), postgis()):
        server.sql(*statements)


def points(server: Server, name: str, rows: int) -> list[tuple[int, int]]:
    """Makes a table of points all over the map, and returns what `totals` must give."""
    place = "ST_Point(n::bigint * 7919 % 34000 / 100.0 - 170, n::bigint * 104729 % 15991 / 100.0 - 80, 4326)"
    server.sql(f"CREATE TABLE {name} AS SELECT n, {place} geom FROM generate_series(1, {rows}) n")
    return [(rows, rows * (rows + 1) // 2)]


def totals(server: Any, name: str) -> Any:
    """Counts by a join with the quarters of the map, which no total in the catalog can answer."""
    quarters = "SELECT ST_MakeEnvelope(x, y, x + 200, y + 100, 4326) box FROM (VALUES (-200.001), (-.001)) a (x), "
    quarters += "(VALUES (-100.001), (-.001)) b (y)"
    return answer(server, f"SELECT count(*), sum(n) FROM {name} JOIN ({quarters}) q ON ST_Intersects(box, geom)")


def healed(cluster: Cluster, seconds: float = 180) -> bool:
    return bool(wait_until(lambda: cluster.one("SELECT min(healthy_replicas) FROM system.tiles") == 3, seconds, 1))
