"""Flips bits in the nameless files that nodes have open, until its input ends. Prints the directory of each.

    scratch.py SEED PID...

It is a process of its own, since some of those files live for a tenth of a second.
"""

import contextlib
import os
import random
import select
import stat
import sys
import time


def scratch_files(pid):
    """The (path in /proc, former name, size) of each. A deleted segment is not one."""
    with contextlib.suppress(OSError):
        for entry in list(os.scandir(f"/proc/{pid}/fd")):
            with contextlib.suppress(OSError):
                name = os.readlink(entry)
                if name.endswith(" (deleted)") and not name.endswith((".segment (deleted)", ".corrupt (deleted)")):
                    status = os.stat(entry)
                    if stat.S_ISREG(status.st_mode) and "/zookeeper/" not in name:
                        yield entry.path, name, status.st_size


def _flip(path, name, size, draw):
    with contextlib.suppress(OSError, IndexError), open(path, "r+b", buffering=0) as file:
        if os.readlink(f"/proc/self/fd/{file.fileno()}") == name:  # The number may be another file's by now.
            at = draw.randrange(size)
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1 << draw.randrange(8)]), at)
            print(os.path.basename(os.path.dirname(name)), flush=True)


def _damage(seed, pids):
    """Few bits, so that work gets to its later steps, and as many in a directory of rare files as in a busy one."""
    draw, sizes, due = random.Random(seed), {}, {}
    while not select.select([sys.stdin], [], [], 0.01)[0]:
        for path, name, size in (file for pid in pids for file in scratch_files(pid)):
            if size > 4 * sizes.get(name, 0):
                sizes[name], directory = size, os.path.dirname(name)
                if time.monotonic() > due.get(directory, 0):
                    due[directory] = time.monotonic() + draw.uniform(0, 3)
                    _flip(path, name, size, draw)


if __name__ == "__main__":
    _damage(sys.argv[1], sys.argv[2:])
