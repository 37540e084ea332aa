#!/usr/bin/env python3
"""Runs clang-tidy over a build's sources, many files at a time.

Nearly all of clang-tidy's time goes to the standard library's headers, so this includes a target's
files into one translation unit and pays for those headers once. Files whose private names clash
are moved to a unit of their own.

Usage: scripts/tidy.py BUILD_FOLDER [PATH_PATTERN]
"""

import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

FILES_IN_A_UNIT = 20
CHECKOUT = Path(__file__).resolve().parent.parent
CONFIG = CHECKOUT / ".clang-tidy"


@dataclass
class Unit:
    flags: list[str]
    files: list[str]


def plan_units(build: Path, pattern: str) -> list[Unit]:
    targets: dict[tuple[str, ...], list[str]] = defaultdict(list)
    for entry in json.loads((build / "compile_commands.json").read_text()):
        if re.search(pattern, entry["file"]):
            # COMPILER FLAGS... -o TARGET.dir/OBJECT -c SOURCE
            _, *flags, _, output, _, _ = shlex.split(entry["command"])
            targets[(output.split(".dir/")[0], *flags)].append(entry["file"])
    return [
        Unit(flags, files[first:first + FILES_IN_A_UNIT])
        for (_, *flags), files in targets.items()
        for first in range(0, len(files), FILES_IN_A_UNIT)
    ]


def likely_cost(unit: Unit) -> int:
    """A file of tests or of a program expands far more templates than one of the library."""
    return sum(1 if Path(file).is_relative_to(CHECKOUT / "src") else 3 for file in unit.files)


def run(*command: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def check(unit: Unit) -> bool:
    """Prints the unit's findings, and returns whether there were none."""
    flags = [*unit.flags, "-w"]
    with tempfile.NamedTemporaryFile("w", suffix=".cpp") as source:
        source.writelines(f'#include "{file}"  // NOLINT\n' for file in unit.files)
        source.flush()
        parsed = run("clang++-19", "-fsyntax-only", "-ferror-limit=0", *flags, source.name)
        if parsed.returncode != 0 and len(unit.files) > 1:
            blamed = set(re.findall(r"^(.+?):\d+:\d+: error", parsed.stdout, re.MULTILINE))
            apart = [file for file in unit.files[1:] if file in blamed] or unit.files[1::2]
            rest = [file for file in unit.files if file not in apart]
            return all([check(Unit(unit.flags, rest)), check(Unit(unit.flags, apart))])
        result = run("clang-tidy-19", "--quiet", f"--config-file={CONFIG}", source.name, "--",
                     *flags)
    if result.returncode != 0:
        print(result.stdout, flush=True)
    return result.returncode == 0


def main(build: str, pattern: str = "") -> int:
    units = sorted(plan_units(Path(build), pattern), key=likely_cost, reverse=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        clean = list(pool.map(check, units))
    print(f"clang-tidy checked {sum(len(unit.files) for unit in units)} files")
    return 0 if clean and all(clean) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
