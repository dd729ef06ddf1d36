"""The console's HTTP interface, in the shape of a `wire.Connection`. Each run is a session of its own."""

import base64
import http.client
import json
import secrets

from .wire import Failure, connect, failures, tls

PORTS_ABOVE_SQL = 5


class Console:
    def __init__(self, address, login):
        self.address = address
        self.login = login
        self.authorization = "Basic " + base64.b64encode(f"{login.user}:{login.password}".encode()).decode()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass

    def log_in(self):
        """From now on, sends a token in place of the password."""
        (self.authorization,) = self._post("login", "")

    def run(self, sql):
        events = self._post(f"run?id={secrets.token_hex(8)}", sql)
        if not events or events[-1]["event"] != "Done":
            raise Failure("no verdict", "a complete response ended with neither Done nor Failure")
        return [row for event in events if event["event"] == "Rows" for row in event["rows"]]

    def _post(self, path, body):
        host, port = self.address.split(":")
        headers = {"Geoquilt-Console": "1", "Authorization": self.authorization}
        web = http.client.HTTPConnection(host, int(port) + PORTS_ABOVE_SQL)
        try:
            with failures(http.client.HTTPException):
                web.sock = connect(web.host, web.port)
                if self.login.authority:
                    web.sock = tls(self.login.authority).wrap_socket(web.sock, server_hostname=host)
                web.request("POST", f"/api/{path}", body, headers)
                response = web.getresponse()
                text = response.read().decode()
        finally:
            web.close()
        if "json" not in response.headers.get("Content-Type", ""):
            raise Failure(f"HTTP {response.status}", text)
        events = [json.loads(line) for line in text.splitlines()]
        if events and isinstance(events[-1], dict) and events[-1]["event"] == "Failure":
            raise Failure(events[-1]["code"], events[-1]["message"])
        return events
