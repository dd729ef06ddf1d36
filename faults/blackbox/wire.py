"""The least of PostgreSQL's protocol, with a limit on every wait and no hidden retry."""

import base64
import contextlib
import functools
import hashlib
import hmac
import secrets
import socket
import ssl
import struct
from typing import NamedTuple

PATIENCE_SECONDS = 180
TLS_REQUEST = 80877103
LOST = "lost"
SILENT = "silent"
DEADLOCK = "40P01"
REFUSED = "refused"  # by a command, which says that it changed nothing
HUNG_UP = "the client hung up"
UNAVAILABLE, IN_DOUBT, CONFLICT, DISK_FULL, SHUTDOWN = "58000", "08007", "40001", "53100", "57P01"
DUPLICATE, INTERNAL, CORRUPTED = "23505", "XX000", "XX001"
ALREADY_COMMITTED, OTHERS_LABEL, LABEL_FAILED = "23G01", "42710", "55000"
UNDECIDED = (LOST, SILENT, IN_DOUBT, SHUTDOWN)  # A write that ends so may have happened, or may yet.


class Failure(Exception):
    """A statement's end other than success. The code is a SQLSTATE, LOST, SILENT or REFUSED."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message


class Login(NamedTuple):
    user: str
    password: str
    authority: str = ""  # The file of its certificate, if the cluster speaks TLS.

    def environment(self):
        tls = {"PGSSLMODE": "verify-full", "PGSSLROOTCERT": self.authority} if self.authority else {}
        return {"PGUSER": self.user, "PGPASSWORD": self.password, "PGDATABASE": "geoquilt", **tls}


class Connection:
    def __init__(self, address, login):
        self.address = address
        self.login = login
        self.socket = None
        self.incoming = None
        self.impatient = False
        self.failed = False  # The last answer was read only as far as its error.
        self.tag = ""  # That of the last statement which succeeded, such as "UPDATE 1".

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for resource in filter(None, (self.incoming, self.socket)):
            resource.close()

    def run(self, sql: str, copy: str | None = None, finish: bool = True) -> list[list[str]]:
        """Returns the rows, as text. Without `finish`, hangs up before the end of the COPY."""
        with failures(impatient=self.impatient):
            if not self.socket:
                self._open()
            if self.failed:
                self.failed = False
                self._answer(None, True)
            self._send(b"Q", sql.encode() + b"\0")
            return self._answer(copy, finish)

    def hang_up_after(self, seconds: float) -> None:
        """From now on, gives up on any answer that takes so long."""
        self.impatient = True
        self.socket.settimeout(seconds)

    def _open(self):
        host, port = self.address.split(":")
        self.socket = connect(host, int(port))
        if self.login.authority:
            self._send(b"", struct.pack("!I", TLS_REQUEST))
            if self.socket.recv(1) != b"S":
                raise ConnectionResetError("the gateway did not begin TLS")
            self.socket = tls(self.login.authority).wrap_socket(self.socket, server_hostname=host)
        self.incoming = self.socket.makefile("rb")
        self._send(b"", struct.pack("!I", 3 << 16) + f"user\0{self.login.user}\0database\0geoquilt\0\0".encode())
        self._answer(None, True)

    def _answer(self, copy, finish):
        rows, scram = [], _Scram(self.login.password)
        while True:
            kind, length = struct.unpack("!cI", self._read(5))
            body = self._read(length - 4)
            if kind == b"D":
                rows.append(_values(body))
            elif kind == b"R" and (reply := scram.reply(*struct.unpack_from("!I", body), body[4:].decode())):
                self._send(b"p", reply)
            elif kind == b"G":
                self._send(b"d", copy.encode())
                if not finish:
                    raise ConnectionAbortedError(f"{HUNG_UP} in the middle of its COPY")
                self._send(b"c", b"")
            elif kind == b"E":
                fields = {field[:1]: field[1:] for field in body.decode(errors="replace").split("\0")}
                self.failed = True
                raise Failure(fields["C"], fields["M"])
            elif kind == b"C":
                self.tag = body[:-1].decode()
            elif kind == b"Z":
                return rows

    def _send(self, kind, body):
        self.socket.sendall(kind + struct.pack("!I", len(body) + 4) + body)

    def _read(self, count):
        data = self.incoming.read(count)
        if len(data) < count:
            raise ConnectionResetError("the gateway closed the connection")
        return data


class _Scram:
    """The client's side of RFC 5802. It does not check the server."""

    def __init__(self, password):
        self.password = password
        self.first = "n=,r=" + secrets.token_hex(12)

    def reply(self, step, challenge):
        if step == 10:
            return b"SCRAM-SHA-256\0" + struct.pack("!I", len(self.first) + 3) + b"n,," + self.first.encode()
        if step != 11:
            return None
        given = dict(field.split("=", 1) for field in challenge.split(","))
        key, last = _client_key(self.password, given["s"], int(given["i"])), "c=biws,r=" + given["r"]
        signature = hmac.digest(hashlib.sha256(key).digest(), f"{self.first},{challenge},{last}".encode(), "sha256")
        return f"{last},p=".encode() + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature)))


def connect(host, port):
    link = socket.create_connection((host, port), PATIENCE_SECONDS)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # As in libpq. A machine that lost power says nothing until it is asked; a stuck gateway stays SILENT.
    link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in ((socket.TCP_KEEPIDLE, 2), (socket.TCP_KEEPINTVL, 2), (socket.TCP_KEEPCNT, 120)):
        link.setsockopt(socket.IPPROTO_TCP, option, value)
    return link


@contextlib.contextmanager
def failures(*losses, impatient=False):
    """Turns the network's errors, and `losses`, into a Failure."""
    try:
        yield
    except TimeoutError as error:
        if impatient:
            raise Failure(LOST, f"{HUNG_UP} before the answer") from error
        raise Failure(SILENT, f"nothing for {PATIENCE_SECONDS} s") from error
    except (OSError, *losses) as error:
        raise Failure(LOST, str(error)) from error


@functools.cache
def tls(authority):
    return ssl.create_default_context(cafile=authority)


@functools.cache
def _client_key(password, salt, rounds):
    salted = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), rounds)
    return hmac.digest(salted, b"Client Key", "sha256")


def _values(body):
    values, at = [], 2
    while at < len(body):
        (length,) = struct.unpack_from("!i", body, at)
        values.append(None if length < 0 else body[at + 4 : at + 4 + length].decode(errors="replace"))
        at += 4 + max(length, 0)
    return values
