"""Users and their rights under faults: one client changes and tries them, and the record is judged.

A user goes through some of STEPS in order. After a change whose outcome is unknown it is left alone, since
that request may still arrive, so at any time a user is at one of two known steps at most.
"""

import collections
import itertools
import math

from .console import Console
from .wire import UNDECIDED, Connection, Failure, Login

STEPS = [
    ("", ()),
    ("CREATE USER {0} PASSWORD 'secret of {0}' IN ROLE reader", ("read",)),
    ("GRANT loader TO {0}", ("read", "write")),
    ("REVOKE loader FROM {0}", ("read",)),
    ("DROP USER {0}|ALTER USER {0} NOLOGIN|ALTER USER {0} PASSWORD 'another'", ()),
]
# What a connection sends before a change, and what after it.
ACTIONS = {
    "read": ("SELECT 1", "SELECT count(*) FROM scratch"),
    "write": ("BEGIN; INSERT INTO scratch VALUES (1)", "COMMIT"),
    "administer": ("SELECT 1", "CREATE USER intruder PASSWORD 'intruder'"),
}
DENIALS = ("28P01", "28000", "42501")


class Warden:
    def __init__(self, clients, draw):
        self.clients = clients
        self.draw = draw
        self.users = []

    def run(self, stopped):
        for number in itertools.count():
            self.users.append(f"user_{number}")
            for step in range(1, self.draw.choice([2, 3, 4, 5, 5, 5])):
                while (error := self._change(self.users[-1], step)) and error[0] not in UNDECIDED:
                    if stopped.wait(1):
                        return
                self.probe(self.draw.choice([self.users[-1], self.draw.choice(self.users)]), self._action())
                if stopped.wait(self.draw.uniform(0.5, 2)):
                    return
                if error:
                    break

    def probe(self, user, action):
        with self._connection(user) as connection:
            self._try(connection, action, "; ".join(ACTIONS[action]))

    def probe_all(self, users):
        for user, action in itertools.product(users, ("read", "write")):
            self.probe(user, action)

    def _change(self, user, step):
        """The change must also hold for a connection, a transaction, and a console's login that began before it."""
        action = self._action()
        sql = self.draw.choice(STEPS[step][0].split("|")).format(user)
        with self._connection(user) as held:
            rest = _begin(held, action)
            event = self.clients.request("grant", self._gateway(), lambda c: c.run(sql), user=user, step=step)
            if rest:
                self._try(held, action, rest)
        return event["error"]

    def _try(self, connection, action, sql):
        about = {"user": connection.login.user, "action": action, "door": type(connection).__name__}
        self.clients.record("probe", connection, lambda _: connection.run(sql), **about)

    def _connection(self, user):
        door = self.draw.choice([Connection, Connection, Connection, Console])
        return door(self._gateway(), self.clients.login._replace(user=user, password=f"secret of {user}"))

    def _action(self):
        return self.draw.choice(["read", "read", "write", "write", "administer"])

    def _gateway(self):
        return self.draw.choice(self.clients.gateways)


def _begin(connection, action):
    """Returns what is still to send, or None if that failed. A console's transaction cannot wait."""
    try:
        if isinstance(connection, Console):
            connection.log_in()
            return "; ".join(ACTIONS[action])
        connection.run(ACTIONS[action][0])
    except Failure:
        return None
    return ACTIONS[action][1]


def rights_violations(events):
    """A gateway that is cut off may deny by what it last knew, so denials count only while all are well."""
    calm = [(event["begin"], event["end"]) for event in events["calm"] + events["finished"]]
    spans = _spans(events["grant"])
    for probe in events["probe"]:
        begin, end, code = probe["begin"], probe["end"], probe["error"] and probe["error"][0]
        steps = sorted({step for step, since, until in spans[probe["user"]] if since < end and begin < until})
        allowed = {probe["action"] in STEPS[step][1] for step in steps}
        well = probe.get("restored") or any(since < begin and end < until for since, until in calm)
        if not code and True not in allowed:
            yield {"promise": "nobody does what their role does not allow", "event": probe, "steps": steps}
        if code in DENIALS and False not in allowed and well:
            yield {"promise": "an acknowledged right is kept", "event": probe, "steps": steps}


def _spans(grants):
    """For each user, the (step, since, until) at which it may have been."""
    spans = collections.defaultdict(lambda: [(0, -math.inf, math.inf)])
    for grant in grants:
        user = grant["user"]
        if not grant["error"]:
            spans[user] = [(step, since, min(until, grant["end"])) for step, since, until in spans[user]]
        if not grant["error"] or grant["error"][0] in UNDECIDED:
            spans[user].append((grant["step"], grant["begin"], math.inf))
    return spans
