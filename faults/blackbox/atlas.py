"""The Atlas mix as more load, with every answer checked.

The benchmark loads its tables, compares ten answers with PostGIS's, and runs its mix for a moment. The
statements of that mix are read from `system.queries`, and answered once more on the quiet cluster, with
and without the rows that arrive late. Under faults, analysts send them again while those rows come and go.
"""

from .commands import geoquilt, output
from .wire import Connection

ANALYSTS = 40
STATEMENTS = 300
LATE_TABLES = ("sightings", "burns")


def prepare(clients):
    gateway = clients.gateways[0]
    for command in (["load"], ["check"], ["mix", "--seconds", 15, "--load-every", 0]):
        output(geoquilt("bench", *command, gateways=[gateway], login=clients.login))
    for table in LATE_TABLES:
        clients.world.late[table] = output(geoquilt("generate", table, "--part", 100, "--parts", 100))
    with Connection(gateway, clients.login) as connection:
        sent = connection.run("SELECT sql FROM system.queries WHERE application_name = 'atlas' AND sql LIKE '%JOIN%'")
    clients.atlas = {f"atlas {k}": sql for k, (sql,) in enumerate(sent[:STATEMENTS])}
    answers = {}
    for late in ("add", "remove"):
        clients.insist(clients.load(gateway, clients.new_load({}, late=late)))
        answers[late] = {name: clients.insist(clients.query(gateway, name))[0] for name in clients.atlas}
    clients.history.add("atlas", statements=clients.atlas, answers=answers)
