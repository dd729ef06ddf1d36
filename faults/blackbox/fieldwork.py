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

# A buffer's vertices are not PostGIS's, so both systems are given PostGIS's, in a table of this name. For each:
# its source and the buffer as their question writes them, and the rows that need one.
STORED_BUFFERS = {
    "reserve_buffers": ("reserves r", "ST_Buffer(r.geom, 0.005)", "r.category NOT IN ('coast', 'river')"),
    "burn_buffers": ("burns b", "ST_Buffer(b.geom::geography, 300)::geometry", "b.severity = 3"),
}


class Answer(list):
    """Rows of text. Fractions agree to five digits. All else must be equal."""

    def __eq__(self, rows):
        return len(self) == len(rows) and all(all(map(self._agree, *pair)) for pair in zip(self, rows))

    def _agree(self, one, other):
        try:
            leeway = 0 if (one + other).replace("-", "").isdigit() else 1e-5
            return one == other or math.isclose(float(one), float(other), rel_tol=leeway)
        except (TypeError, ValueError):
            return one == other


def ask_postgis(address, random, first):
    """It needs an empty database `geoquilt` with the extension, and to trust the user `postgres`."""
    login = Login("postgres", "")
    texts = output(geoquilt("bench", "questions", "--print"))
    texts += output(geoquilt("bench", "questions", "--print", "--random", random, "--first", first))
    texts = _with_stored_buffers(texts)
    questions = {f"question {name}": _statements(sql) for name, sql in _pairs(re.split(r"-- name: (\w+)", texts)[1:])}
    _load(address, login, "--postgis")
    buffers = _buffers(address, login)
    _store(address, login, buffers)
    answers = {}
    for late in ("remove", "add"):
        with Connection(address, login) as connection:
            if late == "add":
                _add_late_rows(connection)
            connection.run("VACUUM ANALYZE")
        with ThreadPoolExecutor(POSTGIS_SESSIONS) as sessions:
            rows = sessions.map(lambda name: _answer(address, login, name, questions[name]), questions)
            answers[late] = {name: answer for name, answer in zip(questions, rows) if answer is not None}
        questions = {name: questions[name] for name in answers[late]}
    return {"questions": questions, "answers": answers, "buffers": buffers}


def prepare(clients, file):
    known = json.loads(file.read_text())
    _load(clients.gateways[0], clients.login)
    _store(clients.gateways[0], clients.login, known.pop("buffers"))
    clients.world.late, clients.questions = _late_rows(), known["questions"]
    clients.history.add("fieldwork", **known)


def _load(address, login, *flags):
    output(geoquilt("bench", "load", "--scale", SCALE, *flags, gateways=[address], login=login))
    with Connection(address, login) as connection:
        connection.run(f"DELETE FROM sightings WHERE id >= {SIGHTINGS}")


def _with_stored_buffers(texts):
    """Moving a buffer by nothing keeps it a computed shape, which a join treats otherwise than a stored one."""
    for table, (source, buffer, _) in STORED_BUFFERS.items():
        joined = f"FROM {source} JOIN {table} ON {table}.id = {source.split()[-1]}.id"
        question = f"FROM {source}([^;]*){re.escape(buffer)}"
        texts = re.sub(question, rf"{joined}\1ST_Translate({table}.geom, 0, 0)", texts)
    if "ST_Buffer" in texts:
        raise ValueError("a question has a buffer that is not stored")
    return texts


def _buffers(address, login):
    """Rows of an id and a shape for each table, those of the late rows included."""
    with Connection(address, login) as connection:
        connection.run("BEGIN")
        _add_late_rows(connection)
        buffers = {
            table: connection.run(f"SELECT id, {buffer} FROM {source} WHERE {needed}")
            for table, (source, buffer, needed) in STORED_BUFFERS.items()
        }
        connection.run("ROLLBACK")
    return buffers


def _store(address, login, buffers):
    with Connection(address, login) as connection:
        for table, rows in buffers.items():
            connection.run(f"CREATE TABLE {table} (id bigint, geom geometry)")
            connection.run(f"COPY {table} FROM STDIN CSV", "".join(",".join(row) + "\n" for row in rows))


def _add_late_rows(connection):
    for table, csv in _late_rows().items():
        connection.run(f"COPY {table} FROM STDIN CSV HEADER", csv)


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
