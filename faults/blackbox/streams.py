"""A join's rows, read through a slow cursor or in shards at several gateways. The client adds them up."""

import collections
import contextlib
import hashlib
import time
from concurrent.futures import ThreadPoolExecutor

from .queries import NEARBY, limiting
from .wire import Connection, Failure

WIDTH = 16  # Enough to make tasks wait for their reader.
_ROWS = f"SELECT b.shape, a.tag * b.tag AS product, a.shape AS nest, repeat(md5(a.shape::text), {WIDTH}) AS padding"
_JOIN = f"{_ROWS} FROM nests a JOIN parks b ON ST_Intersects(a.geom, b.geom)"
SPELLINGS = {
    "plain": _JOIN,
    "computed": f"{_ROWS} FROM nests a JOIN parks b ON ST_Intersects(a.geom, ST_Reverse(b.geom))",
    "halo": f"{_ROWS} FROM nests a JOIN fires b ON ST_DWithin(a.geom, b.geom, {NEARBY})",
    "hashed": f"{_JOIN} JOIN places p ON p.shape = a.shape",
    "sorted": f"{_JOIN} ORDER BY product",
}


def read_slowly(clients, gateway, draw):
    """The pauses are long enough for the tasks to end, and to start again without the rows that were delivered."""
    spelling, limit = draw.choice(list(SPELLINGS)), draw.choice([None, 64])
    fetches = [(draw.choice([1, 700, 5000]), draw.choice([0, 1, 4, 8])) for _ in range(draw.randint(1, 3))]

    def send(connection):
        connection.run(f"{limiting(limit)}; BEGIN; DECLARE slow CURSOR FOR {SPELLINGS[spelling]}")
        rows = []
        for count, pause in fetches:
            rows += connection.run(f"FETCH {count} FROM slow")
            time.sleep(pause)
        return [_totals(rows + connection.run("FETCH ALL FROM slow"), spelling == "sorted")]

    return clients.request("query", gateway, send, **_about("cursor", spelling, limit))


def export(clients, gateways, draw):
    """As docs/files.md says. The first session only shares its snapshot, and ends once the others have joined."""
    spelling, limit, pause = draw.choice(list(SPELLINGS)), draw.choice([None, 64]), draw.choice([0, 0, 3, 10])

    def send(holder):
        ((snapshot,),) = holder.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()")
        with contextlib.ExitStack() as sessions, ThreadPoolExecutor(len(gateways)) as threads:
            readers = [sessions.enter_context(Connection(gateway, clients.login)) for gateway in gateways[1:]]
            for shard, reader in enumerate(readers, 1):
                _join(reader, holder, snapshot, limit)
                reader.run(f"SET LOCAL geoquilt.result_shard = '{shard}/{len(readers)}'")
            holder.run("COMMIT")
            time.sleep(pause)
            shards = threads.map(lambda reader: reader.run(SPELLINGS[spelling]), readers)
            return [_totals([row for shard in shards for row in shard], False)]

    return clients.request("query", gateways[0], send, **_about("shards", spelling, limit), readers=gateways[1:])


def _about(door, spelling, limit):
    name = "nests_near_fires" if spelling == "halo" else "nests_in_parks"
    return {"names": [name], "door": door, "spelling": spelling, "limit": limit}


def _join(reader, holder, snapshot, limit):
    reader.run(f"{limiting(limit)}; BEGIN ISOLATION LEVEL REPEATABLE READ")
    try:
        reader.run(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
    except Failure:
        holder.run("SELECT count(*) FROM places")  # If the snapshot was lost with its gateway, that is the error.
        raise


def _totals(rows, ordered):
    """Spoiled rows, and rows out of order, count for a park that does not exist."""
    totals, last = collections.defaultdict(lambda: [0, 0]), 0
    for park, product, nest, padding in rows:
        sound = padding == hashlib.md5(nest.encode()).hexdigest() * WIDTH and (not ordered or int(product) >= last)
        total, last = totals[int(park) if sound else -1], int(product)
        total[0] += 1
        total[1] += last
    return sorted([park, *total] for park, total in totals.items())
