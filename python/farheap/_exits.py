"""Saves the open heaps on each way out of Python.

The last flush is the library's own, and comes after all Python code has run: threads, exit handlers
and destructors. The extension asks for it as the interpreter's last step. A forked worker of
multiprocessing has no such step, and ends in `os._exit`, so there it comes just before that.
"""

import atexit
import os
import sys
from typing import NoReturn

from . import _core

_os_exit = os._exit


def _exit(status: int) -> NoReturn:
    """`os._exit`. A program that calls it itself still ends at once."""
    if sys._getframe(1).f_globals.get("__package__") == "multiprocessing":
        _core.exit_worker(status)
    _os_exit(status)


def install() -> None:
    os._exit = _exit
    # Another library's daemon thread may crash the interpreter before its last step.
    atexit.register(_core.flush_heaps)
