"""The Atlas mix as more load, with every answer checked.

The benchmark loads its tables, compares ten answers with PostGIS's, and runs its mix for a moment. The
statements of that mix are read from `system.queries`, and answered once more on the quiet cluster, with
and without the rows that arrive late. Under faults, analysts send them again while those rows come and go.
"""

import os
import subprocess

from .cluster import ROOT
from .wire import Connection

ANALYSTS = 40
STATEMENTS = 300
LATE_TABLES = ("sightings", "burns")


def prepare(clients):
    gateway = clients.gateways[0]
    host, port = gateway.split(":")
    environment = {**os.environ, "PGHOST": host, "PGPORT": port, **clients.login.environment()}
    for command in (["load"], ["check"], ["mix", "--seconds", "15", "--load-every", "0"]):
        _geoquilt("bench", *command, env=environment)
    clients.world.late = {table: _geoquilt("generate", table, "--part", "100", "--parts", "100") for table in LATE_TABLES}
    with Connection(gateway, clients.login) as connection:
        sent = connection.run("SELECT sql FROM system.queries WHERE application_name = 'atlas' AND sql LIKE '%JOIN%'")
    clients.atlas = {f"atlas {k}": sql for k, (sql,) in enumerate(sent[:STATEMENTS])}
    answers = {}
    for late in ("add", "remove"):
        clients.insist(clients.load(gateway, clients.new_load({}, late=late)))
        answers[late] = {name: clients.insist(clients.query(gateway, name))[0] for name in clients.atlas}
    clients.history.add("atlas", statements=clients.atlas, answers=answers)


def _geoquilt(*arguments, env=None):
    done = subprocess.run([ROOT / "geoquilt", *arguments], env=env, stdout=subprocess.PIPE, text=True)
    if done.returncode:
        raise RuntimeError(f"{arguments} failed before any fault:\n{done.stdout}")
    return done.stdout
