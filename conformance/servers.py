"""Sends each statement to Geoquilt and to PostGIS, and keeps the two in the same state.

A statement takes effect in both or in neither: it runs in a transaction on each, and both commit
only if both succeeded. Inside a script's own transaction, a failure rolls both back and repeats the
changes so far, as psql's ON_ERROR_ROLLBACK would do with a savepoint.
"""

import re
from dataclasses import dataclass, field

import psycopg
from psycopg import pq

DATABASE = "conformance"
TIMEOUT = "30s"
BEGIN = re.compile(r"(begin|start\s+transaction)\b", re.I)
END = re.compile(r"(commit|end|abort|rollback)(\s+(work|transaction))?(\s+and\s+(no\s+)?chain)?$", re.I)
READ = re.compile(r"(select(?!.*\binto\b)|values|explain|show|table)\b", re.I | re.S)


@dataclass
class Answer:
    state: str | None = None  # the SQLSTATE, if it failed
    message: str = ""  # the error, or the command tag
    columns: list = field(default_factory=list)  # (name, type oid)
    rows: list = field(default_factory=list)  # of text, or None for NULL


def text(raw):
    return None if raw is None else bytes(raw).decode(errors="surrogateescape")


class Server:
    def __init__(self, conninfo):
        self.conninfo = conninfo
        self.connection = None
        self.reconnect()

    def reconnect(self):
        if self.connection:
            self.connection.close()
        self.connection = psycopg.connect(self.conninfo, autocommit=True, client_encoding="UTF8")
        self.wire = self.connection.pgconn
        self.wire.nonblocking = 0
        self.ask(f"set statement_timeout = '{TIMEOUT}'")

    def in_transaction(self):
        return self.wire.transaction_status != pq.TransactionStatus.IDLE

    def ask(self, sql, data=b""):
        try:
            self.wire.send_query(sql.encode(errors="surrogateescape"))
            answer = Answer()
            while result := self.wire.get_result():
                self.take(result, answer, data)
            if self.wire.status == pq.ConnStatus.OK:
                return answer
        except psycopg.OperationalError:
            pass
        self.reconnect()
        return Answer("08006", "the connection was lost")

    def take(self, result, answer, data):
        if result.status == pq.ExecStatus.COPY_IN:
            self.wire.put_copy_data(data)
            self.wire.put_copy_end()
        elif result.status == pq.ExecStatus.COPY_OUT:
            while (line := self.wire.get_copy_data(0))[0] > 0:
                answer.rows.append((text(line[1]),))
        elif result.status == pq.ExecStatus.FATAL_ERROR:
            answer.state = text(result.error_field(pq.DiagnosticField.SQLSTATE)) or "08006"
            answer.message = text(result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY)) or ""
        else:
            answer.message = text(result.command_status) or ""
            columns = range(result.nfields)
            answer.columns += [(text(result.fname(c)), result.ftype(c)) for c in columns]
            answer.rows += [tuple(text(result.get_value(r, c)) for c in columns) for r in range(result.ntuples)]


class Lockstep:
    def __init__(self, geoquilt, postgis):
        self.owner = Server(postgis)
        self.owner.ask(f"drop database if exists {DATABASE} with (force)")
        self.owner.ask(f"create database {DATABASE}")
        self.ours = Server(geoquilt)
        self.theirs = Server(psycopg.conninfo.make_conninfo(postgis, dbname=DATABASE))
        self.theirs.ask("create extension postgis")
        self.referee = Server(self.theirs.conninfo)  # outside the scripts' transactions
        self.block = []  # the script's open transaction: its BEGIN and its changes

    def leftovers(self):
        """The statements that would empty the cluster."""
        kinds = {"r": "table", "v": "view", "m": "materialized view"}
        relations = self.ours.ask(
            "select relkind, quote_ident(relname) from pg_class c join pg_namespace n on n.oid = relnamespace"
            " where nspname = 'public' and relkind in ('r', 'v', 'm')"
            " and relname not in ('spatial_ref_sys', 'geometry_columns', 'geography_columns')"
        )
        roles = self.ours.ask("select quote_ident(rolname) from pg_roles where rolname like 'regress%'")
        return [f"drop {kinds[kind]} if exists {name} cascade" for kind, name in relations.rows] + [
            f"drop role if exists {name}" for name, in roles.rows
        ]

    def wipe(self):
        for drop in self.leftovers():
            self.both(drop)

    def new_session(self):
        self.block = []
        self.ours.reconnect()
        self.theirs.reconnect()

    def both(self, sql, data=b""):
        return self.ours.ask(sql, data), self.theirs.ask(sql, data)

    def run(self, statement):
        """Returns Geoquilt's answer and PostGIS's."""
        sql = statement.sql
        if END.match(sql):
            ours = self.ours.ask(sql)
            theirs = self.theirs.ask("rollback" if ours.state else sql)
            self.block = []
            self.restore()
            return ours, theirs
        alone = not self.block and not BEGIN.match(sql)
        if alone:
            self.both("begin")
        ours, theirs = self.both(sql, statement.data)
        if alone and not ours.state and theirs.state == "25001":  # VACUUM and its like
            self.theirs.ask("rollback")
            theirs = self.theirs.ask(sql)
        if alone and not ours.state and theirs.state in (None, "23505"):  # keys are checked at commit
            commit = self.ours.ask("commit")
            ours = commit if commit.state else ours
            self.theirs.ask("rollback" if commit.state else "commit")
        elif ours.state or theirs.state:
            self.restore()
        elif not READ.match(sql):
            self.block.append(statement)
        return ours, theirs

    def restore(self):
        self.both("rollback")
        for statement in self.block:
            if any(answer.state for answer in self.both(statement.sql, statement.data)):
                self.block = self.block[:1] if statement is not self.block[0] else []
                return self.restore()
