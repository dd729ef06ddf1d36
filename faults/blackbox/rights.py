"""Users and their rights under faults: one client changes and tries them, and the record is judged.

A user goes through some of STEPS in order. After a change whose outcome is unknown it is left alone, since
that request may still arrive, so at any time a user is at one of two known steps at most.
"""

import itertools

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
            self._try(connection, action, ACTIONS[action])

    def probe_all(self):
        for user, action in itertools.product(self.users, ("read", "write")):
            self.probe(user, action)

    def _change(self, user, step):
        """The change must also hold for a connection, and a transaction, that began before it."""
        action = self._action()
        before, after = ACTIONS[action]
        sql = self.draw.choice(STEPS[step][0].split("|")).format(user)
        with self._connection(user) as held:
            began = _succeeds(held, before)
            event = self.clients.request("grant", self._gateway(), lambda c: c.run(sql), user=user, step=step)
            if began:
                self._try(held, action, [after])
        return event["error"]

    def _try(self, connection, action, statements):
        def send(connection):
            for sql in statements:
                connection.run(sql)

        self.clients.record("probe", connection, send, user=connection.login.user, action=action)

    def _connection(self, user):
        return Connection(self._gateway(), self.clients.login._replace(user=user, password=f"secret of {user}"))

    def _action(self):
        return self.draw.choice(["read", "read", "write", "write", "administer"])

    def _gateway(self):
        return self.draw.choice(self.clients.gateways)


def _succeeds(connection, sql):
    try:
        connection.run(sql)
    except Failure:
        return False
    return True


def rights_violations(events):
    """A gateway that is cut off may deny by what it last knew, so denials count only while all are well."""
    calm = [(event["begin"], event["end"]) for event in events["calm"] + events["finished"]]
    steps = {}
    for event in sorted(events["grant"] + events["probe"], key=lambda event: event["begin"]):
        possible, code = steps.setdefault(event["user"], {0}), event["error"] and event["error"][0]
        if event["kind"] == "grant":
            if not code:
                possible.clear()
            if not code or code in UNDECIDED:
                possible.add(event["step"])
            continue
        allowed = {event["action"] in STEPS[step][1] for step in possible}
        if not code and True not in allowed:
            yield {"promise": "nobody does what their role does not allow", "event": event, "steps": sorted(possible)}
        if code in DENIALS and False not in allowed and any(a < event["begin"] and event["end"] < b for a, b in calm):
            yield {"promise": "an acknowledged right is kept", "event": event, "steps": sorted(possible)}
