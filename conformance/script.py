"""Splits a psql script into the statements that psql would send.

Variables, \\set, \\getenv, \\gset, \\if, \\i, \\cd, \\copy, \\quit and the data of COPY are followed.
Other backslash commands only describe or format, and are passed over. \\; ends a statement too.
"""

import re
from dataclasses import dataclass
from pathlib import Path

TOKEN = re.compile(
    r"""(?P<comment>--[^\n]*)
      | (?P<nested>/\*)
      | (?P<quoted>[eE]'(?:[^'\\]|\\.|'')*' | '(?:[^']|'')*' | "[^"]*"
                  | \$(?P<tag>(?:[^\W\d]\w*)?)\$.*?\$(?P=tag)\$)
      | (?P<word>[^\W\d][\w$]*)
      | :: | :(?P<variable>\w+|'\w+'|"\w+")
      | \\(?P<escaped>[;:])
      | \\(?P<command>[^\s\\]*)(?P<arguments>(?:'[^'\n]*'|[^\n\\])*)(?:\\\\)?
      | .""",
    re.X | re.S,
)
COPY_FILE = re.compile(r"(copy\s.*?\b)(from|to)\s+'([^']*)'(.*)", re.I | re.S)
COPY_INLINE = re.compile(r"copy\s+[^(\s][^;]*?\bfrom\s+std(in|out)\b", re.I)
END_OF_DATA = re.compile(r"^\\\.\r?\n?|\Z", re.M)


@dataclass
class Statement:
    place: str
    sql: str
    data: bytes = b""  # what COPY FROM reads
    into: str | None = None  # the prefix of the variables that \gset fills
    file: Path | None = None  # where COPY TO would have written


def outline(sql):
    """The statement in lower case, without its comments, literals and whatever is in parentheses."""
    depth, kept = 0, []
    for token in TOKEN.finditer(sql):
        depth -= token[0] == ")"
        if depth == 0 and not token["comment"]:
            kept.append("''" if token["quoted"] and token[0][0] != '"' else token[0].lower())
        depth += token[0] == "("
    return " ".join("".join(kept).split())


def end_of_comment(text, start):
    depth = 0
    for mark in re.compile(r"/\*|\*/").finditer(text, start):
        depth += 1 if mark[0] == "/*" else -1
        if depth == 0:
            return mark.end()
    return len(text)


class Psql:
    """The state of one run of psql. Nothing is written to disk: `files` holds what COPY TO wrote."""

    def __init__(self, directory, variables, environment):
        self.directory = directory
        self.variables = dict(variables)
        self.environment = environment
        self.files = {}
        self.conditions = []  # for each open \if: whether its branch is taken

    def statements(self, path):
        text = path.read_text(errors="surrogateescape")
        at, start, sql, depth = 0, 0, "", 0
        while at < len(text):
            token = TOKEN.match(text, at)
            at, command = token.end(), token["command"]
            if not sql:
                start = token.start()
            if token["nested"]:
                at = end_of_comment(text, token.start())
                sql += " " if sql else ""
            elif command in ("q", "quit") and all(self.conditions):
                return
            elif command is not None and command not in ("g", "gx", "gset", "copy"):
                if command in ("r", "gdesc", "gexec", "crosstabview"):
                    sql, depth = "", 0
                yield from self.follow(command, self.split(token["arguments"]))
            elif not all(self.conditions) or token["comment"]:
                continue
            elif command or (token[0] in (";", "\\;") and depth <= 0):
                if command == "copy":
                    sql = "copy" + token["arguments"].rstrip("; ")
                statement = self.statement(f"{path.name}:{text.count(chr(10), 0, start) + 1}", sql)
                if command == "gset":
                    statement.into = token["arguments"].strip()
                if COPY_INLINE.match(sql):
                    first = text.find("\n", at) + 1 or len(text)
                    end = END_OF_DATA.search(text, first)
                    statement.data = text[first : end.start()].encode(errors="surrogateescape")
                    at = end.end()
                if sql:
                    yield statement
                sql, depth = "", 0
            elif sql or not token[0].isspace():
                depth += self.nesting(token[0].lower(), sql)
                sql += token["escaped"] or self.expand(token)
        if sql:
            yield self.statement(f"{path.name}:end", sql)

    @staticmethod
    def nesting(word, sql):
        if word in ("begin", "case", "end"):
            routine = re.match(r"create\s+(or\s+replace\s+)?(function|procedure)", sql, re.I)
            return 0 if not routine else -1 if word == "end" else 1
        return (word == "(") - (word == ")")

    def statement(self, place, sql):
        """A COPY of a file goes through the client, since the two servers share no disk."""
        copy = COPY_FILE.match(sql)
        if not copy:
            return Statement(place, sql.strip())
        file = self.directory / copy[3]
        if copy[2].lower() == "to":
            return Statement(place, f"{copy[1]}to stdout{copy[4]}", file=file)
        data = self.files.get(file) or (file.read_bytes() if file.is_file() else b"")
        return Statement(place, f"{copy[1]}from stdin{copy[4]}", data)

    def expand(self, token):
        name = token["variable"] or ""
        value = self.variables.get(name.strip("'\""))
        if value is None:
            return token[0]
        quote = name[0] if name[0] in "'\"" else ""
        return quote + value.replace(quote, quote * 2) + quote

    def split(self, arguments):
        return [
            word[1:-1].replace("''", "'") if word[0] == "'" else "".join(map(self.expand, TOKEN.finditer(word)))
            for word in re.findall(r"'(?:[^']|'')*'|\S+", arguments)
        ]

    def follow(self, command, arguments):
        if command == "if":
            self.conditions.append(arguments[:1] in (["t"], ["true"], ["on"], ["1"]))
        elif command == "else" and self.conditions:
            self.conditions[-1] = not self.conditions[-1]
        elif command == "endif" and self.conditions:
            self.conditions.pop()
        elif not all(self.conditions) or not arguments:
            return
        elif command == "set":
            self.variables[arguments[0]] = "".join(arguments[1:])
        elif command == "getenv" and arguments[-1] in self.environment:
            self.variables[arguments[0]] = self.environment[arguments[-1]]
        elif command == "cd":
            self.directory /= arguments[0]
        elif command == "i" and (self.directory / arguments[0]).is_file():
            yield from self.statements(self.directory / arguments[0])
