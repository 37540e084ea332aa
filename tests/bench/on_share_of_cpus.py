#!/usr/bin/env python3
"""Runs a command on one of several equal shares of this process's CPUs.

Usage: on_share_of_cpus.py SHARE SHARES COMMAND...
"""

import os
import signal
import sys

# With fewer, a scenario does not keep its process, servers and control apart.
LEAST_CPUS = 4


def main(share: int, shares: int, command: list[str]) -> None:
    cpus = sorted(os.sched_getaffinity(0))
    each = len(cpus) // shares
    if each >= LEAST_CPUS:
        os.sched_setaffinity(0, cpus[share * each:(share + 1) * each])
    for ignored_by_python in signal.SIGPIPE, signal.SIGXFSZ:
        signal.signal(ignored_by_python, signal.SIG_DFL)
    os.execvp(command[0], command)


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
