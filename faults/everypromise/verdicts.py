"""Gathers what the runs show of each promise, as Markdown for the journal.

A promise is broken if PROMISES.md marks it so, or if a run says so. It is undecided if a run that covers it failed without naming
numbers. Whoever repeats the check must read each such run, and say why it failed. It holds in part if gaps.txt has a line for it.
"""

import json
import re
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any, NamedTuple

HERE = Path(__file__).parent
HELD, IN_PART, BROKEN, UNDECIDED, NOT_TRIED = "held", "held in part", "broken", "undecided", "not tried"


class Finding(NamedTuple):
    run: str
    outcome: str
    checks: int = 0


def findings_of(directory: Path, name: str, result: dict[str, Any]) -> dict[str, Finding]:
    output = (directory / "output").read_text(errors="replace")
    checks: Counter[str] = Counter()
    broken = set()
    for promises, word, count in re.findall(r"^((?:P\d+ ?)+): (held|BROKEN), (\d+) checks", output, re.MULTILINE):
        checks.update(dict.fromkeys(promises.split(), int(count)))
        broken |= set(promises.split()) if word == "BROKEN" else set()
    for observations in re.findall(r"^observations: (.*)", output, re.MULTILINE):
        checks.update({promise: int(count) for promise, count in re.findall(r"(P\d+)=(\d+)", observations)})
    for promise in re.findall(r"^not judged: (P\d+)", output, re.MULTILINE):
        del checks[promise]
    if (unexcused := directory / "record/unexcused.jsonl").exists():
        charged = [json.loads(line)["promises"] for line in unexcused.read_text().splitlines()]
        broken = set(re.findall(r"P\d+", str(charged)))
    whole = {promise: Finding(name, UNDECIDED if result["code"] else HELD) for promise in result["promises"]}
    return whole | {promise: Finding(name, BROKEN if promise in broken else HELD, count) for promise, count in checks.items()}


def verdict_of(findings: list[Finding], mark: str, gap: str) -> tuple[str, str]:
    """Returns the verdict and its reason."""
    outcomes = {finding.outcome for finding in findings}
    if mark or BROKEN in outcomes:
        return BROKEN, mark
    if UNDECIDED in outcomes:
        return UNDECIDED, gap
    return (NOT_TRIED if not findings else IN_PART if gap else HELD), gap


def page(directories: list[Path]) -> str:
    lines = ["| run | name | commit | seed | seconds | load | result |", "|--:|---|---|--:|--:|--:|---|"]
    findings = defaultdict(list)
    files = [file for directory in directories for file in sorted(directory.glob("*/result.json"))]
    for number, file in enumerate(files, 1):
        result = json.loads(file.read_text())
        cells = [number, f"`{result['name']}`", result["commit"], result["seed"] or "", result["seconds"], result["load"]]
        lines.append(f"| {' | '.join(map(str, cells))} | {'**failed**' if result['code'] else 'passed'} |")
        for promise, finding in findings_of(file.parent, str(number), result).items():
            findings[promise].append(finding)
    marks = dict(re.findall(r"^- \*\*(P\d+)\*\* .*?(?:\*\*Broken:\*\* (.*))?$", (HERE.parent / "PROMISES.md").read_text(), re.MULTILINE))
    gaps = dict(re.findall(r"^(P\d+) (.*)", (HERE / "gaps.txt").read_text(), re.MULTILINE))
    lines.append("")
    counts: Counter[str] = Counter()
    for promise in sorted(marks, key=lambda promise: int(promise[1:])):
        verdict, reason = verdict_of(findings[promise], marks[promise], gaps.get(promise, ""))
        counts[verdict] += 1
        cited = ", ".join(map(_cite, findings[promise]))
        lines.append(f"- {promise}: {verdict}{f' ({cited})' * bool(cited)}. {reason}".rstrip())
    return "\n".join([*lines, "", f"Of {len(marks)} promises: {dict(counts)}"])


def _cite(finding: Finding) -> str:
    return finding.run + f" × {finding.checks}" * bool(finding.checks) + " failed" * (finding.outcome != HELD)
