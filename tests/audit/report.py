"""The promises of docs/promises.md, with the checks that a run's schedules have made of each."""

import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from audit.checker import Checker

DOCUMENT_PATH = Path(__file__).parents[2] / "docs/promises.md"

# By check: the totals of the schedules within the fault bound that this process has run.
check_counts = Counter[str]()
violation_counts = Counter[str]()


class Promise(NamedTuple):
    name: str
    audit_cell: str
    checks: list[str]
    rust_tests: list[str]


def add_results(checker: Checker) -> None:
    check_counts.update(checker.check_counts)
    violation_counts.update({name: len(items) for name, items in checker.violations.items()})


def read_promises() -> Iterator[Promise]:
    for row in re.findall(r"^\| [A-Z]\d.*", DOCUMENT_PATH.read_text(), re.MULTILINE):
        _, name, *_, audit_cell, test_cell, _ = map(str.strip, row.split("|"))
        checks, rust_tests = (re.findall(r"`(\w+)`", cell) for cell in (audit_cell, test_cell))
        yield Promise(name, audit_cell, checks, rust_tests)


def format_result(promise: Promise) -> str:
    results = [
        f"{check} {check_counts[check]} times with {violation_counts[check]} violations"
        for check in promise.checks
        if check_counts[check]
    ]
    if results:
        return f"{promise.name}: {', '.join(results)}"
    if promise.audit_cell and not promise.checks:
        return f"{promise.name}: {promise.audit_cell}"
    return f"{promise.name}: NO EVENT; see the Rust tests {', '.join(promise.rust_tests)}"
