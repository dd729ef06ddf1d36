"""The `geoquilt` commands that an operator runs."""

import os
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = Path(os.environ.get("GEOQUILT", ROOT / "geoquilt")).resolve()
PATIENCE_SECONDS = 600


def geoquilt(*arguments, gateways=(), login=None, patience=PATIENCE_SECONDS, launcher=LAUNCHER):
    """Returns the finished process, with what it printed as text."""
    environment = {name: value for name, value in os.environ.items() if not name.startswith("PG")}
    if gateways:
        hosts, ports = zip(*(gateway.split(":") for gateway in gateways))
        environment |= {"PGHOST": ",".join(hosts), "PGPORT": ",".join(ports), **login.environment()}
    command = ["timeout", "--signal=KILL", str(patience), launcher, *map(str, arguments)]
    return subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True)


def output(process):
    if process.returncode:
        raise RuntimeError(f"{process.args[4:]} failed, and no fault was to blame:\n{process.stdout}{process.stderr}")
    return process.stdout
