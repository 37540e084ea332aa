#!/usr/bin/env python3
"""Checks that each link in the tracked Markdown leads to a tracked file, and to a heading in it.

Links to other sites are not followed. In an installation, every file counts as tracked.
Usage: scripts/check_links.py [SOURCE_TREE | PREFIX]
"""

import posixpath
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path, PurePosixPath
from urllib.parse import unquote, urlsplit

CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"(`+).+?\1")
HEADING = re.compile(r"^#+ +(.+?) *$", re.MULTILINE)
LINK_TARGET = re.compile(r"\]\(([^)\s]+)\)")


def without_code_blocks(page: str) -> str:
    """Keeps the line numbers."""
    return CODE_BLOCK.sub(lambda block: "\n" * block[0].count("\n"), page)


def find_anchors(page: str) -> Iterator[str]:
    """As GitHub makes them from the headings."""
    seen: Counter[str] = Counter()
    for heading in HEADING.findall(page):
        anchor = re.sub(r"[^\w -]", "", LINK_TARGET.sub("", heading).lower()).replace(" ", "-")
        yield f"{anchor}-{seen[anchor]}" if seen[anchor] else anchor
        seen[anchor] += 1


def find_links(page: str) -> Iterator[tuple[int, str]]:
    for number, line in enumerate(page.split("\n"), start=1):
        for link in LINK_TARGET.findall(CODE_SPAN.sub("", line)):
            if not urlsplit(link).scheme:
                yield number, link


def list_files(tree: Path) -> list[str]:
    if not (tree / ".git").exists():
        return [str(file.relative_to(tree)) for file in tree.rglob("*") if file.is_file()]
    return subprocess.check_output(["git", "ls-files", "-z"], cwd=tree).decode().split("\0")[:-1]


def find_problems(tree: Path) -> Iterator[str]:
    files = list_files(tree)
    paths = {*files, *(str(folder) for file in files for folder in PurePosixPath(file).parents)}
    pages = {file: without_code_blocks((tree / file).read_text(encoding="utf-8"))
             for file in files if file.endswith(".md")}
    anchors = {file: set(find_anchors(page)) for file, page in pages.items()}

    for file, page in pages.items():
        folder, name = posixpath.split(file)
        for number, link in find_links(page):
            path, _, anchor = unquote(link).partition("#")
            target = posixpath.normpath(posixpath.join(folder, path or name))
            if target not in paths:
                yield f"{file}:{number}: {target} is missing"
            elif anchor and target in pages and anchor not in anchors[target]:
                yield f"{file}:{number}: {target} has no heading #{anchor}"


def main(tree: str = str(Path(__file__).parent.parent)) -> int:
    problems = list(find_problems(Path(tree)))
    print("\n".join(problems) or "Every link leads somewhere")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
