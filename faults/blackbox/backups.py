"""Backups taken under faults. Each is restored into a smaller cluster, which is then asked every query.

Those answers are recorded with the times of the backup, and so are judged like any query's.
"""

import shutil

from .clients import Clients
from .commands import geoquilt, output
from .queries import QUERIES, TABLE_NAMES
from .wire import Login


class Archive:
    def __init__(self, clients, directory, port):
        self.clients = clients
        self.backup = directory / "backup"
        self.spare = directory / "spare"
        self.port = port

    def __enter__(self):
        size = ["--workers", 2, "--coordinators", 1, "--memory", "768m", "--threads", 1]
        output(geoquilt("up", "--dir", self.spare, "--port", self.port, *size))
        return self

    def __exit__(self, *_):
        geoquilt("down", "--dir", self.spare)

    def back_up_and_restore(self, gateway):
        history = self.clients.history
        shutil.rmtree(self.backup, ignore_errors=True)
        begin = history.now()
        saving = geoquilt("backup", self.backup, gateways=[gateway], login=self.clients.login)
        backdated = _Backdated(history, begin, history.now())
        restoring = geoquilt("restore", self.backup, "--dir", self.spare)
        answered = restoring.returncode == 0 and self._ask_and_empty(backdated)
        messages = [saving.stderr[-500:], restoring.stderr[-500:]]
        history.add("backup", begin=begin, saved=saving.returncode == 0, answered=answered, messages=messages)

    def _ask_and_empty(self, history):
        gateway, login = f"127.0.0.1:{self.port}", Login("geoquilt", (self.spare / "password").read_text().strip())
        spare = Clients(self.clients.world, history, [gateway], login)
        spare.atlas = self.clients.atlas
        outcomes = [spare.query(gateway, *QUERIES, *list(spare.atlas)[:10]), spare.read_ledger(gateway)]
        for (table,) in spare.insist(spare.administer(gateway, TABLE_NAMES)):
            spare.insist(spare.administer(gateway, f"DROP TABLE {table}"))
        return not any(outcome["error"] for outcome in outcomes)


class _Backdated:
    def __init__(self, history, begin, end):
        self.history = history
        self.now = history.now
        self.times = {"begin": begin, "end": end}

    def add(self, kind, **fields):
        return self.history.add(kind, **fields | self.times)
