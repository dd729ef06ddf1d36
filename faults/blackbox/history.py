"""The record: one JSON object a line. Times are seconds on the recording process's monotonic clock."""

import json
import threading
import time


class History:
    def __init__(self, directory):
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.file = open(directory / "history.jsonl", "x", buffering=1)
        self.lock = threading.Lock()
        self.start = time.monotonic()

    def now(self):
        return time.monotonic() - self.start

    def add(self, kind, **fields):
        """Records an event that has just ended, and returns it."""
        event = {"kind": kind, "end": self.now(), **fields}
        with self.lock:
            self.file.write(json.dumps(event, separators=(",", ":")) + "\n")
        return event

    def tell(self, kind, **fields):
        self.add(kind, **fields)
        print(f"{time.strftime('%T')} {self.now():7.1f} {kind}", *fields.values(), flush=True)


def read(directory):
    """The events by kind. The run may still be going on."""
    events = {}
    with open(directory / "history.jsonl") as file:
        for line in file:
            if line.endswith("\n"):
                event = json.loads(line)
                events.setdefault(event["kind"], []).append(event)
    return events
