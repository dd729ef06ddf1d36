"""Real file systems for workers: ext4 on a loop device, which can hang, turn read-only and stay full."""

import contextlib
import os
import subprocess
import tempfile
import threading

SIZE = 4 << 30


class BlockDisk:
    def __init__(self, image, path):
        self.image = image
        self.path = path

    def format(self):
        """False if this machine does not allow it."""
        with open(self.image, "x") as image:
            image.truncate(SIZE)
        try:
            subprocess.run(["mkfs.ext4", "-q", "-m", "0", self.image], check=True)
            self.mount()
        except (OSError, subprocess.CalledProcessError):
            return False
        return True

    def mount(self):
        subprocess.run(["mount", "-o", "loop,discard", self.image, self.path], check=True)

    def remount(self):
        """Replays the journal, as the start of a machine does."""
        subprocess.run(["umount", self._own()], check=True)
        self.mount()

    def abort(self):
        """What the kernel does after an error of the device: all writes fail, also to open files, until `remount`."""
        subprocess.run(["mount", "-o", "remount,abort", self._own()], check=True)

    @contextlib.contextmanager
    def frozen(self):
        """Every write waits. A shell thaws it when its input ends, and so even if this process is killed."""
        script = 'fsfreeze --freeze "$0" || exit; trap "" PIPE; echo; read -r _; fsfreeze --unfreeze "$0"'
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(["sh", "-c", script, self._own()], start_new_session=True, **pipes) as shell:
            if not shell.stdout.readline():
                raise RuntimeError(f"{self.path} could not be frozen")
            yield

    @contextlib.contextmanager
    def full(self):
        """Another program takes all the space, and all that is freed."""
        ended = threading.Event()

        def crowd(filler):
            while not ended.wait(0.02):
                _take_space(filler.fileno())

        with tempfile.TemporaryFile(dir=self._own()) as filler:
            _take_space(filler.fileno())
            thread = threading.Thread(target=crowd, args=[filler], daemon=True)
            thread.start()
            try:
                yield
            finally:
                ended.set()
                thread.join()

    @contextlib.contextmanager
    def cramped(self, room):
        """Another program leaves only so many bytes, once."""
        with tempfile.TemporaryFile(dir=self._own()) as filler:
            _take_space(filler.fileno())
            filler.truncate(max(0, os.fstat(filler.fileno()).st_size - room))
            yield

    def _own(self):
        """The path, once it is certain that our image is mounted there, and not a file system of the machine."""
        device = os.stat(self.path).st_dev
        with open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file") as backing:
            if not os.path.samefile(backing.read().strip(), self.image):
                raise RuntimeError(f"{self.path} is not on {self.image}")
        return self.path


def _take_space(descriptor):
    space = os.fstatvfs(descriptor)
    with contextlib.suppress(OSError):  # It asks for more than there is, and keeps what it got.
        os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, space.f_bfree * space.f_frsize + space.f_frsize)
