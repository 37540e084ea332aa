#!/usr/bin/env python3
"""Runs statements.txt on far and standard containers, for each element type and compiler.

Usage: table.py BUILD COMPILER:STANDARD...
BUILD is a build folder without sanitizers, in which `on-pool` and the library have been built.
"""

import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
GROUPS = {
    "indexed": ["Vector", "Queue", "HashMap", "OrderedMap"],
    "sequences": ["Vector", "Queue", "List"],
    "maps": ["HashMap", "OrderedMap"],
    "all": ["long", "std::string", "Row", "Gauge", "Named", "Vote", "double"],
    "numbers": ["long", "double"],
    "structs": ["Gauge", "Named"],
    "ranges": ["std::string", "Row"],
}
# Freed memory is overwritten, so a view that dangles gives a wrong answer.
SPOIL_FREED = {"GLIBC_TUNABLES": "glibc.malloc.tcache_count=0:glibc.malloc.perturb=35"}


@dataclass(frozen=True)
class Entry:
    rule: str
    container: str
    element: str
    statement: str


def expand(names: str) -> list[str]:
    return [each for name in names.split(",") for each in GROUPS.get(name, [name])]


def read_entries() -> list[Entry]:
    entries = []
    for line in (HERE / "statements.txt").read_text().splitlines():
        if line.startswith("["):
            rule, containers, elements = line.strip("[]").split()
        elif line and not line.startswith("#"):
            entries += [Entry(rule, container, element, line)
                        for container in expand(containers) for element in expand(elements)]
    return entries


def output_of(*command: str) -> str:
    return subprocess.check_output(command, text=True).strip()


@dataclass(frozen=True)
class Toolchain:
    build: Path
    compiler: str
    standard: str

    def compile(self, source: Path, entries: dict[int, Entry], is_far: bool) -> str:
        """Returns the errors. Each entry poses as a file, so that they name it."""
        lines = ['#include "runner.hpp"']
        for number, entry in entries.items():
            lines += [f'#line 1 "entry-{number}"',
                      f"void entry{number}({entry.container}<T>& c) {{ {entry.statement} }}"]
        lines += ['#line 1 "main"', "int main() {", *(f"run({n}, entry{n});" for n in entries), "}"]
        source.write_text("\n".join(lines))
        result = subprocess.run(
            [self.compiler, f"-std=c++{self.standard}", "-w", "-c", source, "-o", f"{source}.o",
             f"-I{HERE}", f"-I{HERE.parents[1]}/include", "-DFAR" if is_far else "-UFAR",
             f"-DELEMENT={entry.element}",
             "-ferror-limit=0" if "clang" in self.compiler else "-fmax-errors=0"],
            capture_output=True, text=True)
        return result.stderr if result.returncode != 0 else ""

    def answers(self, entries: list[Entry], is_far: bool) -> dict[Entry, str]:
        """What each entry that compiles has printed."""
        left = dict(enumerate(entries))
        with tempfile.TemporaryDirectory() as folder:
            source, program = Path(folder, "table.cpp"), Path(folder, "table")
            # An error in a template shows only for its first user, so this takes a few passes.
            while errors := self.compile(source, left, is_far):
                refused = {int(n) for n in re.findall(r"^entry-(\d+):\d", errors, re.MULTILINE)}
                if not refused:
                    sys.exit(errors)
                left = {n: entry for n, entry in left.items() if n not in refused}
            libraries = output_of("pkg-config", "--libs", f"{self.build}/farheap.pc").split()
            runtime = Path(output_of(self.compiler, "-print-file-name=libstdc++.so")).resolve()
            subprocess.run(["g++", f"{source}.o", "-o", program, f"-L{self.build}", *libraries,
                            runtime, f"-Wl,-rpath,{runtime.parent}", "-no-pie"], check=True)
            printed = subprocess.run(
                [self.build / "bin/on-pool", program], env=os.environ | SPOIL_FREED,
                stdout=subprocess.PIPE, text=True, errors="replace").stdout
        found = dict(re.findall(r"^(\d+)\t(.*)\n", printed, re.MULTILINE))
        for number, entry in left.items():
            if str(number) not in found:
                sys.exit(f"{self}: the program ended at {entry}")
        return {entry: found[str(number)] for number, entry in left.items()}


def check(toolchain: Toolchain, entries: list[Entry]) -> Counter[str]:
    """Prints each entry that breaks its rule, and counts the outcomes."""
    allowed = {"works": {"same"}, "safe": {"same", "refused"}, "differs": {"different"}}
    standard = toolchain.answers(entries, is_far=False)
    far = toolchain.answers(entries, is_far=True)
    outcomes: Counter[str] = Counter()
    for entry in entries:
        outcome = ("not standard C++" if entry not in standard else
                   "refused" if entry not in far else
                   "same" if far[entry] == standard[entry] else "different")
        if outcome not in allowed[entry.rule]:
            print(f"{toolchain.compiler}:{toolchain.standard}: {entry.container}<{entry.element}>: "
                  f"{outcome}: {entry.statement}\n"
                  f"  standard: {standard.get(entry)}\n  far:      {far.get(entry)}")
            outcome = "failed"
        outcomes[outcome] += 1
    return outcomes


def main() -> int:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    entries = read_entries()
    toolchains = [Toolchain(Path(sys.argv[1]).resolve(), *name.split(":")) for name in sys.argv[2:]]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as workers:
        checks = {
            toolchain: [workers.submit(check, toolchain, [e for e in entries if e.element == each])
                        for each in GROUPS["all"]]
            for toolchain in toolchains}
    failures = 0
    for toolchain, parts in checks.items():
        outcomes = sum((part.result() for part in parts), Counter[str]())
        print(f"{toolchain.compiler}:{toolchain.standard}: {dict(outcomes)}")
        failures += outcomes["failed"]
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
