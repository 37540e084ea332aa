"""The versions of the engines that read a frame."""

import sys

from ._errors import UsageError

# Older ones ignore some filters, or pass them on with another meaning.
_LEAST = {"duckdb": (1, 2), "polars": (1, 33)}


def checked_version(engine: str) -> tuple[int, ...]:
    """Its first two numbers. The engine has been imported."""
    text: str = sys.modules[engine].__version__
    version = tuple(int(part) for part in text.split(".")[:2])
    if version < _LEAST[engine]:
        least = ".".join(map(str, _LEAST[engine]))
        raise UsageError(f"{engine} {text} would not filter a frame correctly; upgrade it to "
                         f"{least} or later, or give it the frame's to_arrow()")
    return version
