"""`./geoquilt load`, which here fails as a connection would, by its exit code."""

import shutil

from .commands import PATIENCE_SECONDS, geoquilt
from .wire import HUNG_UP, IN_DOUBT, LOST, REFUSED, SILENT, Failure

EXIT_CODES = {1: REFUSED, 3: IN_DOUBT}


def load_files(clients, gateway, load, machine, patience, texts):
    """One machine's command, which is killed after `patience`. With many writers, it may go on to other gateways."""
    arguments, gateways = ["--label", load.label, "--srid", 0], [gateway]
    if load.machines:
        arguments += ["--writers", 2, "--machine", machine, "--machines", load.machines]
        gateways += [other for other in clients.gateways if other != gateway]
    directory = clients.history.directory / f"{load.label}-{machine}"
    paths = _write(directory, texts)
    how = {"gateways": gateways, "login": clients.login, "patience": patience or PATIENCE_SECONDS}
    process = geoquilt("load", min(load.adds), *paths, *arguments, **how, launcher=clients.launcher)
    shutil.rmtree(directory)
    raise_failure(process, patience)


def raise_failure(process, patience=None):
    if process.returncode in EXIT_CODES:
        raise Failure(EXIT_CODES[process.returncode], process.stderr[-500:])
    if process.returncode:
        raise Failure(LOST, f"{HUNG_UP} by kill -9") if patience else Failure(SILENT, process.stderr[-500:])


def _write(directory, texts):
    directory.mkdir()
    paths = [directory / f"{k}.csv" for k in range(len(texts))]
    for path, text in zip(paths, texts):
        path.write_text(text)
    return paths
