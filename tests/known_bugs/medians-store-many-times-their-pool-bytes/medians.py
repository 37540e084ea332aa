import os
import sys
import threading
import time

import farheap
import numpy as np

LIMIT = 40 << 20
generator = np.random.default_rng(1)
names = [f"x{i}" for i in range(1 if os.environ.get("CONTROL") else 30)]
with farheap.open("sensors") as heap:
    readings = heap.frame("readings")
    readings.append({name: generator.random(400_000) for name in names})
    heap.flush()
    before = most = heap.stats()["pool_bytes"]
    is_done = threading.Event()

    def watch() -> None:
        global most
        while not is_done.is_set():
            most = max(most, heap.stats()["pool_bytes"])
            time.sleep(0.01)

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        limited = readings.with_options(pool_bytes=LIMIT)
        limited.aggregate(**{name: farheap.col(name).median() for name in names})
        outcome = "succeeded"
    except farheap.PoolFull:
        outcome = "threw PoolFull"
    finally:
        is_done.set()
        thread.join()
print(f"with a limit of 40 MiB, the query stored {(most - before) >> 20} MiB and {outcome}")
sys.exit(10 if most - before > 1.5 * LIMIT else 0)
