#!/usr/bin/env python3
"""Checks that the library does not depend on two things that the program around it may set.

A cancellation point must lie in the scope of an `Uncancellable`, and whatever follows the locale
in a function that sets that aside.

Usage: scripts/check_process_state.py [SOURCE_TREE]
"""

import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

FOLDERS = ["include", "src/agents", "src/base", "src/client", "src/containers", "src/frame",
           "src/protocol", "src/runtime", "src/transport"]
COMMENT_OR_LITERAL = r"""//.*|"(?:\\.|[^"\\\n])*"|'(?:\\.|[^'\\\n])'"""


@dataclass
class Rule:
    hazard: str
    remedy: str
    advice: str
    exempt: tuple[str, ...] = ()
    lines_after: int = 0  # How far below the hazard the remedy may be.


RULES = [
    Rule(hazard=r"(?<![\w>])::(open|close|read|write|send|connect|accept|poll)\(|this_thread::sleep"
                r"|(?<![\w.>:])(open|close|read|write|send|connect)\([\w.>-]+(get|c_str)\(\)"
                r"|\b(recv(from)?|sendto|recvm?msg|sendm?msg|p(read|write)|accept4"
                r"|ppoll|epoll_p?wait2?|fsync"
                r"|eventfd_(read|write)|get(addr|name)info|getrandom|u?sleep|nanosleep|dlopen"
                r"|iconv_open|f(open|read|write|printf|puts|flush)|pthread_join)\(|\.join\(\)"
                r"|std::([io]?fstream|random_device|cerr|clog|cout)",
         remedy=r"\bUncancellable\b",
         advice="is a cancellation point; see src/base/uncancellable.hpp",
         exempt=("src/transport/fault_injector.cpp",)),  # It sleeps on a thread of its own.
    Rule(hazard=r"std::(sto[a-z]+|regex)\b|std::[io]?stringstream(\s+\w+)?[({;]|std::[io]?fstream"
                r"|\b(strto[a-z]+|ato[fil]"
                r"|sscanf|sn?printf|str[fp]time|strn?casecmp|strcoll|to(lower|upper)|ParseTime"
                r"|FormatTime|iconv_open|is(alnum|alpha|lower|print|punct|space|upper))\(",
         remedy=r"\b(PlainLocale|locale::classic)\b",
         advice="follows the locale; see src/base/plain_text.hpp",
         exempt=("src/base/plain_text.hpp",), lines_after=3),
]


def open_scopes(code: str) -> str:
    """The text of the blocks that are still open at the end of the code, without closed ones."""
    blocks = [""]
    for piece in re.split(r"([{}])", code):
        if piece == "{":
            blocks.append("")
        elif piece == "}":
            blocks.pop()
        else:
            blocks[-1] += piece
    return "".join(blocks)


def find_faults(tree: Path) -> Iterator[str]:
    for folder in FOLDERS:
        for file in sorted((tree / folder).rglob("*.[ch]pp")):
            name = file.relative_to(tree).as_posix()
            code = re.sub(COMMENT_OR_LITERAL, "", file.read_text())
            for rule in (rule for rule in RULES if name not in rule.exempt):
                for found in re.finditer(rule.hazard, code):
                    next_lines = "".join(code[found.start():].splitlines()[:rule.lines_after])
                    if not re.search(rule.remedy, open_scopes(code[:found.start()]) + next_lines):
                        line = code.count("\n", 0, found.start()) + 1
                        yield f"{name}:{line}: {found.group()} {rule.advice}"


def main() -> int:
    tree = Path(sys.argv[1]) if len(sys.argv) > 1 else Path(__file__).parent.parent
    faults = list(find_faults(tree))
    for fault in faults:
        print(fault, file=sys.stderr)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
