import os
import pathlib
import sys

import farheap
import pyarrow as pa

BUDGET_MIB = 64
size = 100_000 if os.environ.get("CONTROL") else 15_000_000


def mib(field: str) -> int:
    status = pathlib.Path("/proc/self/status").read_text()
    return int(status.split(field + ":")[1].split()[0]) >> 10


with farheap.open("rows", budget_bytes=BUDGET_MIB << 20) as heap:
    rows = pa.table({"x": [os.urandom(size) for _ in range(210_000_000 // size)]})
    pathlib.Path("/proc/self/clear_refs").write_text("5")
    before = mib("VmRSS")
    heap.frame("rows").append(rows)
    grown = mib("VmHWM") - before
print(f"the append took {grown} MiB, on a budget of {BUDGET_MIB}")
sys.exit(10 if grown > 1.5 * BUDGET_MIB else 0)
