"""Writes whose rows come from queries, done by the workers. Each is sent under a label until it is acknowledged.

After every attempt the table is read at another gateway. It must be as it was before the step or after it.
"""

import itertools

from .queries import limiting
from .wire import UNDECIDED, Connection, Failure

NO_TABLE = "42P01"
PARALLEL = "SET geoquilt.small_write_rows = 0"
_PLACED = "EXISTS (SELECT 1 FROM places p WHERE ST_Intersects(p.geom, s.geom) AND p.shape = s.nest)"
# Each step, and the copies of the join's rows that the table then has. Flipping moves a row to another tile.
STEPS = [
    (
        "CREATE TABLE {0} AS SELECT 1 AS copy, b.shape AS park, a.shape AS nest,"
        " a.tag * b.tag AS product, a.geom FROM nests a JOIN parks b ON ST_Intersects(a.geom, b.geom){1}",
        [1],
    ),
    ("INSERT INTO {0} SELECT 2, park, nest, product, ST_FlipCoordinates(geom) FROM {0}{1}", [1, 2]),
    ("UPDATE {0} SET copy = copy + 1, geom = ST_FlipCoordinates(geom) WHERE copy >= 2", [1, 3]),
    (f"DELETE FROM {{0}} s WHERE copy = 1 AND {_PLACED}", [3]),
]
_TOTALS = "SELECT copy, park, count(*), sum(product) FROM {0} s"
READING = f"{_TOTALS} WHERE copy = 2 GROUP BY 1, 2 UNION ALL {_TOTALS} WHERE copy <> 2 AND {_PLACED} GROUP BY 1, 2"


class Saver:
    def __init__(self, clients, draw, stopped, prefix):
        self.clients = clients
        self.draw = draw
        self.stopped = stopped
        self.tables = (f"{prefix}_{number}" for number in itertools.count())

    def save_a_join(self):
        """The first copy is judged as an answer of the join, and all later ones must equal it."""
        table, order = next(self.tables), self.draw.choice(["", "", " ORDER BY product"])
        begin, before = self.clients.history.now(), []
        for step, (sql, after) in enumerate(STEPS):
            for possible in self._write(f"{table} {step}", [sql.format(table, order)], before, after):
                end = self.clients.history.now()
                read = self.clients.request("saved", self._gateway(), _copies(table), table=table, possible=possible)
                if possible == [[1]] and step == 0 and read["result"]:
                    self._answered("nests_in_parks", read["result"][0][1], read, begin, end)
            before = after
        self._drop(table)

    def answer(self, name):
        """A question that makes a table, reads it and drops it. Its writes are one transaction."""
        *writes, reading, dropping = self.clients.questions[name]
        own, table = dropping.split()[-1], next(self.tables)
        writes, begin = [sql.replace(own, table) for sql in writes], self.clients.history.now()
        block = ["BEGIN ISOLATION LEVEL REPEATABLE READ", *writes, "COMMIT"] if len(writes) > 1 else writes
        if [True] in list(self._write(table, block, False, True)):
            end, sql = self.clients.history.now(), reading.replace(own, table)
            read = self.clients.request("reading", self._gateway(), lambda connection: connection.run(sql))
            if not read["error"]:
                self._answered(name, read["result"], read, begin, end)
        self._drop(table)

    def _write(self, label, statements, before, after):
        """After each attempt, yields the states that are then possible. Now and then it is sent once too often."""
        possible = [before]
        while not self.stopped.is_set():
            error = self._attempt(label, statements)
            if not error:
                yield [after]
                if self.draw.random() > 0.15:
                    return
                possible = [after]
                continue
            if error[0] in UNDECIDED and after not in possible:
                possible = [before, after]
            yield possible
            self.stopped.wait(0.5)

    def _attempt(self, label, statements):
        limit = self.draw.choice([None, 64])
        patience = self.draw.uniform(0.05, 2) if self.draw.random() < 0.2 else None

        def send(connection):
            connection.run(f"{limiting(limit)}; {PARALLEL}; SET geoquilt.load_label = '{label}'")
            for sql in statements:
                if patience and sql is statements[-1]:
                    connection.hang_up_after(patience)
                connection.run(sql)

        with Connection(self._gateway(), self.clients.login) as connection:
            return self.clients.labelled("save", connection, label, send, limit=limit)["error"]

    def _answered(self, name, rows, read, begin, end):
        about = {"names": [name], "door": "saved", "gateway": read["gateway"], "begin": begin, "end": end}
        self.clients.history.add("query", result=[rows], error=None, **about)

    def _drop(self, table):
        while not self.stopped.is_set():
            if not self.clients.administer(self._gateway(), f"DROP TABLE IF EXISTS {table}")["error"]:
                return
            self.stopped.wait(0.5)

    def _gateway(self):
        return self.draw.choice(self.clients.gateways)


def _copies(table):
    def send(connection):
        try:
            rows = sorted([int(value) for value in row] for row in connection.run(READING.format(table)))
        except Failure as failure:
            if failure.code != NO_TABLE:
                raise
            return []
        return [[copy, [row[1:] for row in same]] for copy, same in itertools.groupby(rows, lambda row: row[0])]

    return send


def saving_violations(events):
    first = {}
    for read in events["saved"]:
        if read["error"]:
            continue
        copies = dict(read["result"])
        whole = all(rows == first.setdefault(read["table"], rows) for rows in copies.values())
        if list(copies) not in read["possible"] or not whole:
            yield {"promise": "a write by the workers is whole or absent, and done once", "event": read}
