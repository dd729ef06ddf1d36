"""Chains of backups, taken under faults. Each link is restored into a smaller cluster, where queries and rights are tried.

The outcomes are recorded with the times of the backup, and so are judged like any others.
"""

import itertools
import random
import shutil

from .clients import Clients
from .commands import geoquilt, output
from .policies import look_as_ranger, read_records
from .queries import QUERIES, TABLE_NAMES
from .rights import Warden
from .wire import Login

USERS_TRIED = 5  # of the newest, and as many of the others
LONGEST_CHAIN = 8


class Archive:
    def __init__(self, clients, directory, port):
        self.clients = clients
        self.backups = directory / "backups"
        self.numbers = itertools.count(1)
        self.chain = []
        self.spare = directory / "spare"
        self.port = port

    def __enter__(self):
        size = ["--workers", 2, "--coordinators", 1, "--memory", "768m", "--threads", 1]
        output(geoquilt("up", "--dir", self.spare, "--port", self.port, *size))
        return self

    def __exit__(self, *_):
        geoquilt("down", "--dir", self.spare)

    def back_up_and_restore(self, gateway, users):
        history = self.clients.history
        if len(self.chain) == LONGEST_CHAIN:
            shutil.rmtree(self.backups)
            self.chain = []
        backup, since = self.backups / str(next(self.numbers)), ["--since", self.chain[-1]] if self.chain else []
        begin = history.now()
        saving = geoquilt("backup", backup, *since, gateways=[gateway], login=self.clients.login)
        backdated = _Backdated(history, begin, history.now())
        self.chain += [backup] if saving.returncode == 0 else []
        restoring = geoquilt("restore", backup, "--dir", self.spare)
        answered = restoring.returncode == 0 and self._ask_and_empty(backdated, list(users))
        messages = [saving.stderr[-500:], restoring.stderr[-500:]]
        # A backup that finds the changes wrong writes the table whole, or fails, and so would hide them from the restore.
        miscounted = any(words in saving.stdout + saving.stderr for words in ("do not add up", "were read"))
        outcome = {"saved": saving.returncode == 0, "answered": answered, "miscounted": miscounted, "messages": messages}
        history.add("backup", begin=begin, links=len(self.chain), notices=saving.stdout[-2000:], **outcome)

    def _ask_and_empty(self, history, users):
        gateway, login = f"127.0.0.1:{self.port}", Login("geoquilt", (self.spare / "password").read_text().strip())
        spare = Clients(self.clients.world, history, [gateway], login)
        spare.atlas = self.clients.atlas
        outcomes = [spare.query(gateway, *QUERIES, *list(spare.atlas)[:10])]
        outcomes += [*spare.audit(gateway), look_as_ranger(spare, gateway)]
        if outcomes[-1]["result"]:
            outcomes.append(read_records(spare, gateway))
        draw = random.Random(len(users))
        Warden(spare, draw).probe_all(users[-USERS_TRIED:] + draw.choices(users, k=USERS_TRIED))
        spare.insist(spare.administer(gateway, f"DROP USER IF EXISTS {', '.join(users)}"))
        for (table,) in spare.insist(spare.administer(gateway, TABLE_NAMES)):
            spare.insist(spare.administer(gateway, f"DROP TABLE {table} CASCADE"))
        return not any(outcome["error"] for outcome in outcomes)


class _Backdated:
    def __init__(self, history, begin, end):
        self.history = history
        self.now = history.now
        self.marks = {"begin": begin, "end": end, "restored": True}

    def add(self, kind, **fields):
        return self.history.add(kind, **fields | self.marks)
