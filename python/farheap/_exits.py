"""Saves the open heaps on each way out of Python.

The last flush is the library's own, and comes after all Python code has run: threads, exit handlers
and destructors. The extension asks for it as the interpreter's last step. A forked worker of
multiprocessing has no such step, and ends in `os._exit`, so there it comes just before that.
"""

import atexit
import os
import sys
from types import FrameType
from typing import NoReturn

from . import _core

_os_exit = os._exit
_WORKER_ENDS = {("multiprocessing.popen_fork", "_launch"), ("multiprocessing.forkserver", "main")}


def _is_ending_worker(frame: FrameType | None) -> bool:
    """The nearest caller in multiprocessing decides, since others may wrap `os._exit` too."""
    while frame is not None and frame.f_globals.get("__package__") != "multiprocessing":
        frame = frame.f_back
    return frame is not None and (frame.f_globals["__name__"], frame.f_code.co_name) in _WORKER_ENDS


def _exit(status: int) -> NoReturn:
    """`os._exit`. A program that calls it itself still ends at once."""
    if _is_ending_worker(sys._getframe()):
        _core.exit_worker(status, _os_exit)
    _os_exit(status)


def install() -> None:
    os._exit = _exit
    # Another library's daemon thread may crash the interpreter before its last step.
    atexit.register(_core.flush_heaps)
