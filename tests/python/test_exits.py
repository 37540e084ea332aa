"""Each way out of Python saves, or says that it could not. It needs no package but pyarrow."""

import multiprocessing
import signal
import textwrap

from heap_case import HeapCase

WRITES = """
    import threading, time
    heap = farheap.open(name)
    numbers = heap.map("numbers", int, int)
    numbers[1] = 2
    # It keeps the script's globals, so no destructor saves the heap.
    threading.Thread(target=lambda: time.sleep(3600), daemon=True).start()
"""

# `work` is run by a worker of each kind in turn, and gets the name of that kind.
WORKERS = """
    if __name__ == "__main__":
        import multiprocessing, os
        for method in multiprocessing.get_all_start_methods():
            os.environ["METHOD"] = method
            worker = multiprocessing.get_context(method).Process(target=work, args=[method])
            worker.start()
            worker.join()
            print(worker.exitcode, flush=True)
"""
METHODS = multiprocessing.get_all_start_methods()

LOSES_A_WRITE = """
    import os, signal, subprocess, sys
    def lose_a_write(heap):
        heap.map("numbers", int, int)[os.getpid()] = 2
        subprocess.check_call([sys.executable, "-c", f'''if True:
            import farheap, os, signal
            os.kill({os.getpid()}, signal.SIGSTOP)
            with farheap.open({name!r}, take_over=True, wait_for_owner=0) as heap:
                print({os.getpid()} in heap.map("numbers", int, int), flush=True)
            os.kill({os.getpid()}, signal.SIGCONT)
        '''])
"""


def joined(*parts: str) -> str:
    return "".join(map(textwrap.dedent, parts))


class MainProcessTest(HeapCase):
    def check_end(self, script: str, status: int, saved: dict[int, int], first: str = "") -> None:
        self.heap.map("numbers", int, int).clear()
        result = self.run_script(script, first)
        self.assertEqual(result.returncode, status, result.stderr)
        self.assertNotIn("farheap:", result.stderr)
        self.assertEqual(self.heap.map("numbers", int, int), saved)

    def test_each_end_saves_beside_an_idle_daemon_thread(self) -> None:
        for end, status in (("pass", 0), ("raise SystemExit(3)", 3), ("1 / 0", 1),
                            ("raise KeyboardInterrupt", -signal.SIGINT)):
            with self.subTest(end):
                self.check_end(joined(WRITES, end), status, {1: 2})

    def test_ctrl_c_saves_what_threads_and_exit_handlers_write_later(self) -> None:
        last = "import atexit; atexit.register(lambda: numbers.update({3: 4}))"
        self.check_end(joined(WRITES, """
            def write_late():
                threading.main_thread().join()
                numbers[2] = 3
            threading.Thread(target=write_late).start()
            raise KeyboardInterrupt
        """), -signal.SIGINT, {1: 2, 2: 3, 3: 4}, first=last)

    def test_a_crash_after_the_exit_handlers_loses_nothing(self) -> None:
        self.check_end(joined(WRITES, """
            import os, signal, sys
            class Output:
                closed = False
                def flush(self, os=os, sys=sys, kill=signal.SIGKILL):
                    if sys.is_finalizing():
                        os.kill(os.getpid(), kill)
            sys.stdout = Output()
        """), -signal.SIGKILL, {1: 2})

    def test_an_exit_saves_despite_open_streams_and_busy_threads(self) -> None:
        self.check_script("""
            import sys, threading, time, pyarrow as pa
            heap = farheap.open(name)
            frame = heap.frame("rows")
            frame.append({"n": pa.array(range(3_000_000))})
            reader = frame.to_batches()
            reader.read_next_batch()
            numbers = heap.map("numbers", int, int)
            numbers[1] = 2
            loop = iter(numbers)
            next(loop)
            started = threading.Semaphore(0)
            def endless(item):
                started.release()
                while True:
                    time.sleep(0.001)
                    yield item
            def spin(call):
                started.release()
                while True:
                    call()
            calls = [lambda: spin(lambda: numbers.get(3)),
                     lambda: spin(frame.filter(farheap.col("n") > 5).count),
                     lambda: frame.append(endless(pa.record_batch({"n": [1]}))),
                     lambda: numbers.update(endless((1, 2))),
                     lambda: numbers.get_many(endless(1))]
            for call in calls:
                threading.Thread(target=call, daemon=True).start()
                started.acquire()
            class Output:
                closed = False
                def flush(self, sleep=time.sleep):
                    sleep(0.2)  # The threads wake while the interpreter ends.
            sys.stdout = Output()
        """)
        self.assertEqual(self.heap.map("numbers", int, int), {1: 2})
        self.assertEqual(self.heap.frame("rows").count(), 3_000_000)

    def test_an_exit_that_loses_writes_says_so(self) -> None:
        for end, status in (("", 74), ("raise KeyboardInterrupt", -signal.SIGINT)):
            result = self.run_script(joined(LOSES_A_WRITE, WRITES, f"lose_a_write(heap)\n{end}"))
            self.assertEqual((result.stdout, result.returncode), ("False\n", status))
            self.assertEqual(result.stderr.count("may be lost"), 1, result.stderr)

    def test_an_exit_handler_may_be_os_exit(self) -> None:
        result = self.run_script("import atexit, os; atexit.register(os._exit, 5)")
        self.assertEqual((result.returncode, result.stderr), (5, ""))

    def test_a_frame_can_be_read_after_a_subinterpreter(self) -> None:
        self.check_script("""
            import importlib, sys, pyarrow as pa
            interpreters = importlib.import_module(
                "_interpreters" if sys.version_info >= (3, 13) else "_xxsubinterpreters")
            interpreters.destroy(interpreters.create())
            frame = farheap.open(name).frame("rows")
            frame.append({"n": [1, 2, 3]})
            print(pa.table(frame).num_rows)
        """, "3\n")


class WorkerTest(HeapCase):
    def check_workers(self, script: str, status: int = 0) -> None:
        result = self.run_script(joined(script, WORKERS))
        self.assertEqual(result.stdout.split(), [str(status)] * len(METHODS), result.stderr)
        self.assertEqual(set(self.heap.map("methods", str, bool)), set(METHODS), result.stderr)

    def test_workers_save_the_heaps_that_they_leave_open(self) -> None:
        self.check_workers("""
            def work(method):
                global left_open
                left_open = farheap.open(name)
                left_open.map("methods", str, bool)[method] = True
            if __name__ == "__main__":
                inherited = farheap.open(name + "-parent")
        """)

    def test_workers_save_and_run_other_wrappers_of_os_exit(self) -> None:
        result = self.run_script(joined("""
            wrap("later")
            def work():
                global left_open
                left_open = farheap.open(name)
                left_open.map("methods", str, bool)["fork"] = True
            import multiprocessing
            worker = multiprocessing.get_context("fork").Process(target=work)
            worker.start()
            worker.join()
            print(worker.exitcode)
        """), first=joined("""
            import os
            def wrap(word):
                wrapped = os._exit
                os._exit = lambda status: (print(word, flush=True), wrapped(status))
            wrap("earlier")
        """))
        self.assertEqual(result.stdout.split(), ["later", "earlier", "0"], result.stderr)
        self.assertEqual(self.heap.map("methods", str, bool), {"fork": True})

    def test_workers_that_fail_keep_their_status(self) -> None:
        self.check_workers("""
            def work(method):
                global left_open
                left_open = farheap.open(name)
                left_open.map("methods", str, bool)[method] = True
                raise SystemExit(3)
        """, 3)

    def test_workers_save_a_heap_that_was_opened_at_import(self) -> None:
        self.check_workers("""
            import multiprocessing
            multiprocessing.set_forkserver_preload([])
            early = farheap.open(name) if __name__ != "__main__" else None
            def work(method):
                (early or farheap.open(name)).map("methods", str, bool)[method] = True
        """)

    def test_workers_wait_for_their_threads(self) -> None:
        self.check_workers("""
            import threading
            def write(method):
                threading.main_thread().join()
                heap.map("methods", str, bool)[method] = True
            def work(method):
                global heap
                heap = farheap.open(name)
                threading.Thread(target=write, args=[method]).start()
        """)

    def test_workers_save_a_heap_that_a_thread_opens_late(self) -> None:
        self.check_workers("""
            import threading
            def write(method):
                global heap
                threading.main_thread().join()
                heap = farheap.open(name)
                heap.map("methods", str, bool)[method] = True
            def work(method):
                threading.Thread(target=write, args=[method]).start()
        """)

    def test_a_worker_that_loses_writes_says_so(self) -> None:
        result = self.run_script(joined(LOSES_A_WRITE, """
            def work(method):
                lose_a_write(farheap.open(name))
        """, WORKERS))
        self.assertEqual(result.stdout.split(), ["False", "74"] * len(METHODS), result.stderr)

    def test_a_forked_child_cannot_harm_its_parent(self) -> None:
        self.check_script("""
            import os, sys, pyarrow as pa
            heap = farheap.open(name)
            numbers, frame = heap.map("numbers", int, int), heap.frame("rows")
            numbers[1] = 1
            frame.append({"n": pa.array(range(3_000_000))})
            reader = frame.to_batches()
            rows = reader.read_next_batch().num_rows
            if os.fork() == 0:
                for call in (numbers.clear, frame.count, heap.flush, reader.read_next_batch):
                    try:
                        call()
                    except (farheap.Forked, OSError) as error:
                        print(type(error).__name__)
                sys.exit(0)
            print(os.wait()[1], numbers[1], rows + reader.read_all().num_rows)
        """, "Forked\nForked\nForked\nOSError\n0 1 3000000\n")
