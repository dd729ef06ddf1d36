"""Starts the runs of runs.ini in their order, as many at once as the memory allows."""

import configparser
import json
import os
import subprocess
import time
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = Path(os.environ.get("GEOQUILT", ROOT / "geoquilt")).resolve()
LIMIT_SECONDS = 2700


class Run(NamedTuple):
    name: str
    place: int
    command: str
    gib: float
    promises: str  # These hold if the run passes. A run that prints verdicts of its own needs none.


def listed() -> list[Run]:
    file = configparser.ConfigParser(interpolation=None)
    file.read(Path(__file__).with_name("runs.ini"))
    return [Run(name, place, " ".join(file[name]["command"].split()), float(file[name]["gib"]), file[name].get("promises", ""))
            for place, name in enumerate(file.sections(), 1)]


def run_all(directory: Path, names: list[str], seed: int, gib: float, port: int, outside: Path | None) -> bool:
    if unknown := set(names) - {run.name for run in listed()}:
        raise SystemExit(f"runs.ini has no {' '.join(sorted(unknown))}")
    due = [run for run in listed() if (not names or run.name in names) and (outside or "$OUTSIDE" not in run.command)]
    if earlier := [run.name for run in due if (directory / run.name).exists()]:
        raise SystemExit(f"{directory} already has {' '.join(earlier)}, and no result is ever replaced")
    subprocess.run([LAUNCHER, "--version"], check=True)  # This builds.
    running: dict[Future[bool], Run] = {}
    results = []
    with ThreadPoolExecutor(len(due)) as threads:
        while due or running:
            for run in list(due):
                if not running or run.gib + sum(other.gib for other in running.values()) <= gib:
                    due.remove(run)
                    running[threads.submit(_perform, run, directory / run.name, seed + run.place, port + run.place, outside)] = run
            for ended in wait(running, return_when=FIRST_COMPLETED).done:
                results.append(ended.result())
                del running[ended]
    return all(results)


def _perform(run: Run, directory: Path, seed: int, port: int, outside: Path | None) -> bool:
    (directory / "tmp").mkdir(parents=True)
    variables = {"DIR": directory / "record", "TMPDIR": directory / "tmp", "SEED": seed, "CASE_PORT": port, "OUTSIDE": outside,
                 "GEOQUILT": LAUNCHER, "PYTHONDONTWRITEBYTECODE": 1, "PYTHONUNBUFFERED": 1}
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("PG")}
    commit = subprocess.run(["git", "-C", LAUNCHER.parent, "rev-parse", "--short=8", "HEAD"], capture_output=True, text=True).stdout.strip()
    began = time.monotonic()
    with (directory / "output").open("w") as output:
        code = subprocess.run(["timeout", str(LIMIT_SECONDS), "unshare", "--net", "bash", "-c", f"ip link set lo up; {run.command}"],
                              env=inherited | {name: str(value) for name, value in variables.items()}, cwd=ROOT,
                              stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.STDOUT).returncode
    seconds = round(time.monotonic() - began)
    result = {"name": run.name, "commit": commit, "seed": seed if "$SEED" in run.command else None, "code": code, "seconds": seconds,
              "promises": run.promises.split(), "load": round(os.getloadavg()[1])}
    (directory / "result.json").write_text(json.dumps(result))
    print(f"{run.name}: {'passed' if code == 0 else f'FAILED with {code}'} after {seconds} s", flush=True)
    return code == 0
