#!/usr/bin/env python3
"""Checks every #include against the tables under "Folders" in docs/internals/architecture.md.

Usage: scripts/check_layers.py [SOURCE_TREE]
"""

import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

PAGE = "docs/internals/architecture.md"
CHECKED_FOLDERS = ["apps", "include", "src"]
INCLUDE = re.compile(r'^\s*#\s*include\s*["<](.+?)[">]', re.MULTILINE)


@dataclass(eq=False)
class Layer:
    path: str
    depth: int
    only: list[str]  # Empty if it may include every layer below it.


def read_tables(page: str) -> list[list[list[list[str]]]]:
    """The paths in each cell of each row of each of the section's tables."""
    section = page.split("\n## Folders\n")[1].split("\n## ")[0]
    return [
        [[re.findall(r"`(.+?)`", cell) for cell in row.split("|")[1:-1]]
         for row in table.splitlines()[2:]]
        for table in re.findall(r"(?:^\|.*\n)+", section, re.MULTILINE)
    ]


def to_layers(rows: list[list[list[str]]]) -> list[Layer]:
    return [Layer(path, depth, only[0] if only else [])
            for depth, (paths, _, *only) in enumerate(rows) for path in paths]


def find_includes(tree: Path) -> Iterator[tuple[str, str]]:
    """Each file with each of the project's headers that it includes."""
    for folder in CHECKED_FOLDERS:
        for file in sorted((tree / folder).rglob("*.[ch]pp")):
            # As the compiler may search: beside the file, in the folders above it, and in these.
            search = [tree / up for up in file.relative_to(tree).parents]
            search += [tree / other for other in [*CHECKED_FOLDERS, "tests"]]
            for name in INCLUDE.findall(file.read_text()):
                header = next((at / name for at in search if (at / name).is_file()), None)
                if header:
                    yield str(file.relative_to(tree)), str(header.resolve().relative_to(tree))


def layer_of(path: str, layers: list[Layer]) -> Layer | None:
    holders = [layer for layer in layers if path.startswith(layer.path)]
    return max(holders, key=lambda layer: len(layer.path)) if holders else None


def objection(file: str, header: str, layers: list[Layer]) -> str | None:
    user, used = layer_of(file, layers), layer_of(header, layers)
    if user is None or used is None:
        return f"{header if user else file} is in no row"
    if user is used:
        return None
    if used.depth <= user.depth:
        return f"{used.path} is not below {user.path}"
    if user.only and used.path not in user.only and header not in user.only:
        return f"{user.path} may include only {', '.join(user.only)}"
    return None


def find_problems(tree: Path) -> Iterator[str]:
    outer_rows, exception_rows, *inner_tables = read_tables((tree / PAGE).read_text())
    outer = to_layers(outer_rows)
    inner = {layer_of(rows[0][0][0], outer): to_layers(rows) for rows in inner_tables}
    for layer in chain(outer, *inner.values()):
        for path in [layer.path, *layer.only]:
            if not (tree / path).exists():
                yield f"{PAGE}: {path} does not exist"

    exceptions = {(file, header) for files, headers in exception_rows
                  for file in files for header in headers}
    unused = set(exceptions)
    for file, header in find_includes(tree):
        part = layer_of(file, outer)
        layers = inner.get(part, outer) if part is layer_of(header, outer) else outer
        if reason := objection(file, header, layers):
            unused.discard((file, header))
            if (file, header) not in exceptions:
                yield f"{file} includes {header}, but {reason}"
    for file, header in sorted(unused):
        yield f"{PAGE}: {file} no longer needs an exception for {header}"


def main(tree: str = str(Path(__file__).parent.parent)) -> int:
    problems = list(find_problems(Path(tree).resolve()))
    print("\n".join(problems) or f"Every include follows {PAGE}")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
