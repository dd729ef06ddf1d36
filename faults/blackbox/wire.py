"""The least of PostgreSQL's protocol, with a limit on every wait and no hidden retry."""

import base64
import functools
import hashlib
import hmac
import os
import socket
import struct

PATIENCE_SECONDS = 180
LOST = "lost"
SILENT = "silent"


class Failure(Exception):
    """A statement's end other than success. The code is a SQLSTATE, LOST or SILENT."""

    def __init__(self, code, message):
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message


class Connection:
    def __init__(self, address):
        self.address = address
        self.socket = None
        self.incoming = None
        self.impatient = False
        self.greeting = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.socket:
            self.incoming.close()
            self.socket.close()

    def run(self, sql, copy=None, finish=True):
        """Returns the rows, as text. Without `finish`, hangs up before the end of the COPY."""
        try:
            if not self.socket:
                self._open()
            self._send(b"Q", sql.encode() + b"\0")
            return self._answer(copy, finish)
        except TimeoutError as error:
            if self.impatient:
                raise Failure(LOST, "the client hung up before the answer") from error
            raise Failure(SILENT, f"nothing for {PATIENCE_SECONDS} s") from error
        except OSError as error:
            raise Failure(LOST, str(error)) from error

    def hang_up_after(self, seconds):
        """From now on, gives up on any answer that takes so long."""
        self.impatient = True
        self.socket.settimeout(seconds)

    def _open(self):
        host, port = self.address.split(":")
        self.socket = socket.create_connection((host, int(port)), PATIENCE_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # As in libpq. A machine that lost power says nothing until it is asked; a stuck gateway stays SILENT.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in ((socket.TCP_KEEPIDLE, 2), (socket.TCP_KEEPINTVL, 2), (socket.TCP_KEEPCNT, 120)):
            self.socket.setsockopt(socket.IPPROTO_TCP, option, value)
        self.incoming = self.socket.makefile("rb")
        self._send(b"", struct.pack("!I", 3 << 16) + b"user\0geoquilt\0database\0geoquilt\0\0")
        self._answer(None, True)

    def _log_in(self, step, data):
        """SCRAM-SHA-256, with the password in PGPASSWORD."""
        if step == 10:
            self.greeting = b"n=,r=" + os.urandom(12).hex().encode()
            self._send(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(self.greeting) + 3) + b"n,," + self.greeting)
        elif step == 11:
            nonce, salt, iterations = (field[2:] for field in data.split(b","))
            key = _client_key(os.environ["PGPASSWORD"], salt, int(iterations))
            last = b"c=biws,r=" + nonce
            signature = hmac.digest(hashlib.sha256(key).digest(), b",".join((self.greeting, data, last)), "sha256")
            self._send(b"p", last + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature))))

    def _answer(self, copy, finish):
        rows = []
        while True:
            kind, length = struct.unpack("!cI", self._read(5))
            body = self._read(length - 4)
            if kind == b"D":
                rows.append(_values(body))
            elif kind == b"R":
                self._log_in(int.from_bytes(body[:4], "big"), body[4:])
            elif kind == b"G":
                self._send(b"d", copy.encode())
                if not finish:
                    raise ConnectionAbortedError("the client hung up in the middle of its COPY")
                self._send(b"c", b"")
            elif kind == b"E":
                fields = {field[:1]: field[1:] for field in body.decode().split("\0")}
                raise Failure(fields["C"], fields["M"])
            elif kind == b"Z":
                return rows

    def _send(self, kind, body):
        self.socket.sendall(kind + struct.pack("!I", len(body) + 4) + body)

    def _read(self, count):
        data = self.incoming.read(count)
        if len(data) < count:
            raise ConnectionResetError("the gateway closed the connection")
        return data


@functools.cache
def _client_key(password, salt, iterations):
    salted = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), iterations)
    return hmac.digest(salted, b"Client Key", "sha256")


def _values(body):
    values, at = [], 2
    while at < len(body):
        (length,) = struct.unpack_from("!i", body, at)
        values.append(None if length < 0 else body[at + 4 : at + 4 + length].decode())
        at += 4 + max(length, 0)
    return values
