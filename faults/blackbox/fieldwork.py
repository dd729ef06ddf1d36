"""The benchmark's questions beside Atlas's, and random ones, with answers that PostGIS gave beforehand.

Each has two answers, with and without the rows that come and go. Most are asked under low limits, so that
a small Atlas goes the ways of a large one.
"""

import json
import math
import re
from concurrent.futures import ThreadPoolExecutor

from .commands import geoquilt, output
from .wire import Connection, Failure, Login

ANALYSTS = 4
SCALE, SIGHTINGS = 0.0001, 100_000
LIMITS = (None, 6, 64, 64, 64, 2000)
POSTGIS_SESSIONS, POSTGIS_SECONDS = 3, 180
LATE_TABLES = ("sightings", "burns")


class Answer(list):
    """Rows of text. Fractions agree to five digits. At a buffer's rim, one row, or one in 1,000, may differ."""

    def __init__(self, name, rows):
        super().__init__(rows)
        self.rims = "buffer" in name

    def __eq__(self, rows):
        return len(self) == len(rows) and all(all(map(self._agree, *pair)) for pair in zip(self, rows))

    def _agree(self, one, other):
        try:
            leeway = 1e-3 if self.rims else 0 if (one + other).replace("-", "").isdigit() else 1e-5
            return one == other or math.isclose(float(one), float(other), rel_tol=leeway, abs_tol=self.rims)
        except (TypeError, ValueError):
            return one == other


def ask_postgis(address, random, first):
    """It needs an empty database `geoquilt` with the extension, and to trust the user `postgres`."""
    login = Login("postgres", "")
    texts = output(geoquilt("bench", "questions", "--print"))
    texts += output(geoquilt("bench", "questions", "--print", "--random", random, "--first", first))
    questions = {f"question {name}": _statements(sql) for name, sql in _pairs(re.split(r"-- name: (\w+)", texts)[1:])}
    _load(address, login, "--postgis")
    answers = {}
    for late in ("remove", "add"):
        with Connection(address, login) as connection:
            for table, csv in _late_rows().items() if late == "add" else ():
                connection.run(f"COPY {table} FROM STDIN CSV HEADER", csv)
            connection.run("VACUUM ANALYZE")
        with ThreadPoolExecutor(POSTGIS_SESSIONS) as sessions:
            rows = sessions.map(lambda name: _answer(address, login, name, questions[name]), questions)
            answers[late] = {name: answer for name, answer in zip(questions, rows) if answer is not None}
        questions = {name: questions[name] for name in answers[late]}
    return {"questions": questions, "answers": answers}


def prepare(clients, file):
    known = json.loads(file.read_text())
    _load(clients.gateways[0], clients.login)
    clients.world.late, clients.questions = _late_rows(), known["questions"]
    clients.history.add("fieldwork", **known)


def _load(address, login, *flags):
    output(geoquilt("bench", "load", "--scale", SCALE, *flags, gateways=[address], login=login))
    with Connection(address, login) as connection:
        connection.run(f"DELETE FROM sightings WHERE id >= {SIGHTINGS}")


def _late_rows():
    part = ["--scale", SCALE, "--part", 100, "--parts", 100]
    return {table: output(geoquilt("generate", table, *part)) for table in LATE_TABLES}


def _answer(address, login, name, statements):
    with Connection(address, login) as connection:
        try:
            connection.run(f"SET statement_timeout = '{POSTGIS_SECONDS}s'")
            return [row for sql in statements for row in connection.run(sql)]
        except Failure as failure:
            print(f"{name} is left out: {failure}", flush=True)
            return None


def _statements(text):
    return [sql.strip() for sql in re.sub("--.*", "", text).split(";") if sql.strip()]


def _pairs(values):
    return zip(values[::2], values[1::2])
