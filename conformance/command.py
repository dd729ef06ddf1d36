"""What the runners share: their options, their two servers and their report."""

import argparse
import os
import sys
from collections import Counter
from pathlib import Path

import verdict
from servers import Lockstep

SHOWN_ROWS = 12


def parser(usage):
    options = argparse.ArgumentParser(description=usage, formatter_class=argparse.RawDescriptionHelpFormatter)
    options.add_argument("--postgis", required=True, help="a superuser's connection string")
    options.add_argument("--wipe", action="store_true", help="drop what the cluster holds")
    options.add_argument("--details", type=Path, default="conformance.txt", help="gets all that is not equal")
    return options


def connect(options):
    """To an empty cluster, which the PG* variables name, and to a new database of PostGIS."""
    geoquilt = " ".join(
        f"{key}='{os.environ.pop(name)}'"
        for name, key in dict(PGHOST="host", PGPORT="port", PGUSER="user", PGDATABASE="dbname").items()
        if name in os.environ
    )
    servers = Lockstep(geoquilt, options.postgis)
    if servers.leftovers() and not options.wipe:
        sys.exit("The cluster is not empty. --wipe drops all its tables.")
    servers.wipe()
    return servers


def show(name, answer, other):
    if answer.state:
        return f"  {name}: {answer.state} {answer.message}\n"
    own = list((Counter(answer.rows) - Counter(other.rows)).elements()) or answer.rows
    lines = [f"  {name}: {answer.message} {answer.columns}"]
    lines += ["    " + " | ".join("NULL" if c is None else c for c in row)[:2000] for row in own[:SHOWN_ROWS]]
    return "\n".join(lines) + "\n"


def report(counts, what):
    for kind, count in sorted(counts.items()):
        print(f"{count:7} {kind}")
    print(f"{counts.total():7} {what}")


def status(counts):
    return 1 if counts[verdict.DIFFERENT] or counts[verdict.INTERNAL] else 0
