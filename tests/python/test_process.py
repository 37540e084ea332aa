"""Heaps, the GIL, Ctrl-C, exits and forks."""

import http.client
import pickle
import socket
import sys
import threading

from heap_case import HeapCase

import farheap


class HeapTest(HeapCase):
    def test_errors_have_their_types(self) -> None:
        self.assertRaises(farheap.NotFound, farheap.open, "absent", create=False)
        self.assertRaises(farheap.NotFound, self.heap.remove_root, "absent")
        with self.assertRaises(farheap.HeapInUse) as caught:
            farheap.open(self.name)
        self.assertIs(type(pickle.loads(pickle.dumps(caught.exception))), farheap.HeapInUse)
        numbers = self.heap.map("numbers", int, int)
        self.heap.close()
        self.assertRaises(farheap.UsageError, numbers.get, 1)

    def test_roots_are_listed_beside_their_owner(self) -> None:
        self.heap.map("names", int, str).update({1: "a", 2: "b"})
        self.heap.frame("rows").append({"n": [1, 2, 3]})
        self.heap.flush()
        self.assertEqual([(root.name, root.type, root.count) for root in farheap.roots(self.name)],
                         [("names", "HashMap<int64, string>", 2), ("rows", "DataFrame", 3)])
        self.assertRaises(farheap.NotFound, farheap.roots, "absent")

    def test_it_serves_metrics_and_estimates_other_budgets(self) -> None:
        self.heap.map("names", int, str).update({1: "a"})
        self.heap.close()
        with socket.socket() as reserved:
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{reserved.getsockname()[1]}"
            heap = farheap.open(self.name, metrics_listen=address)
        with heap:
            self.assertEqual(heap.map("names", int, str)[1], "a")
            connection = http.client.HTTPConnection(address)
            self.addCleanup(connection.close)
            connection.request("GET", "/metrics")
            self.assertRegex(connection.getresponse().read().decode(),
                             r'farheap_root_resident_bytes\{.*root="names"\} [1-9]')
            budget = heap.stats()["budget_bytes"]
            self.assertGreater(heap.miss_ratio_at(budget), 0)
            self.assertRaises(farheap.InvalidArgument, heap.miss_ratio_at, 5 * budget)

    def test_other_threads_run_while_a_call_waits(self) -> None:
        self.heap.close()
        owner = farheap.open(self.name)
        go = threading.Event()

        def close() -> None:
            go.wait()
            owner.close()

        closer = threading.Thread(target=close)
        closer.start()
        interval = sys.getswitchinterval()
        sys.setswitchinterval(1000)  # The closer gets the GIL only if it is given up.
        try:
            go.set()
            self.heap = farheap.open(self.name, wait_for_owner=120)
        finally:
            sys.setswitchinterval(interval)
        closer.join()
        self.assertEqual(self.heap.root_names(), [])


class InterruptTest(HeapCase):
    def test_ctrl_c_stops_an_endless_append(self) -> None:
        self.check_script("""
            import itertools, os, signal, pyarrow as pa
            def endless():
                for i in itertools.count():
                    if i == 3:
                        os.kill(os.getpid(), signal.SIGINT)
                    yield pa.record_batch({"n": [i] * 10000})
            frame = farheap.open(name).frame("rows")
            try:
                frame.append(endless())
            except KeyboardInterrupt:
                frame.append({"n": [1]})
                print(frame.count())
        """, "1\n")

    def test_ctrl_c_stops_a_join_of_a_million_million_rows(self) -> None:
        self.check_script("""
            import os, signal, threading, time
            heap = farheap.open(name)
            frame = heap.frame("rows")
            frame.append({"key": [0] * 1_000_000})
            def interrupt(sent=heap.stats()["bytes_sent"]):
                while heap.stats()["bytes_sent"] < sent + 500_000:
                    time.sleep(0.01)
                os.kill(os.getpid(), signal.SIGINT)
            try:
                threading.Thread(target=interrupt).start()
                frame.with_options(pool_bytes=2**50).join(frame, "key").collect()
            except KeyboardInterrupt:
                print(frame.count())
            heap.close()
        """, "1000000\n")

    def test_ctrl_c_is_not_lost_in_another_librarys_read(self) -> None:
        self.check_script("""
            import signal, time, pyarrow as pa
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            frame = farheap.open(name).frame("rows")
            frame.append({"n": pa.array(range(3_000_000))})
            slow = farheap.col("n") + 1
            for _ in range(150):
                slow = slow.sin()
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.2)
                try:
                    pa.table(frame.with_options(threads=1, placement="local").filter(slow > 2))
                except OSError as error:
                    assert "interrupted" in str(error)
                while True:
                    time.sleep(0.01)
            except KeyboardInterrupt:
                print(frame.count())
        """, "3000000\n")

    def test_ctrl_c_stops_a_wait_for_the_pool(self) -> None:
        self.check_script("""
            import signal
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            heap = farheap.open(name)
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.2)
                farheap.open(name, wait_for_owner=3600)
            except KeyboardInterrupt:
                print("stopped")
        """, "stopped\n")


class OutageTest(HeapCase):
    def test_calls_raise_or_can_be_stopped_and_lose_nothing(self) -> None:
        self.heap.frame("rows").append({"n": [i * 2654435761 for i in range(2_000_000)]})
        self.heap.map("numbers", int, int)[1] = 2
        self.check_script("""
            import itertools, os, signal, time, pyarrow as pa
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            os.environ["FARHEAP_NAME"] = "cut-off"
            heap = farheap.open(name, timeout=10, budget_bytes=8 << 20)
            frame, numbers = heap.frame("rows"), heap.map("numbers", int, int)
            with open("new-faults", "w") as rules:
                rules.write("between=cut-off and=server-* block")
            frame.count()
            os.rename("new-faults", os.environ["FARHEAP_FAULTS"])
            try:
                for key in itertools.count():
                    numbers.get(key)
            except farheap.Unavailable:
                print("unavailable")
            for call in (frame.to_arrow, lambda: pa.table(frame)):
                try:
                    signal.setitimer(signal.ITIMER_REAL, 0.2)
                    try:
                        call()
                    except OSError as error:
                        assert "interrupted" in str(error), error
                    while True:
                        time.sleep(0.01)
                except KeyboardInterrupt:
                    print("stopped")
            os.remove(os.environ["FARHEAP_FAULTS"])
            while True:
                try:
                    print(frame.to_arrow().num_rows, numbers[1])
                    break
                except farheap.Unavailable:
                    pass
        """, "unavailable\nstopped\nstopped\n2000000 2\n")


class ExitTest(HeapCase):
    def test_an_exit_saves_despite_open_streams_and_busy_threads(self) -> None:
        self.check_script("""
            import threading, pyarrow as pa
            heap = farheap.open(name)
            frame = heap.frame("rows")
            frame.append({"n": pa.array(range(3_000_000))})
            reader = frame.to_batches()
            reader.read_next_batch()
            numbers = heap.map("numbers", int, int)
            numbers[1] = 2
            loop = iter(numbers)
            next(loop)
            def spin(call):
                while True:
                    call()
            for call in (lambda: numbers.get(3), frame.filter(farheap.col("n") > 5).count):
                threading.Thread(target=spin, args=[call], daemon=True).start()
        """)
        self.assertEqual(self.heap.map("numbers", int, int), {1: 2})
        self.assertEqual(self.heap.frame("rows").count(), 3_000_000)

    def test_an_exit_that_loses_writes_says_so(self) -> None:
        result = self.run_script("""
            heap = farheap.open(name)
            heap.map("numbers", int, int)[1] = 2
            import os, signal, subprocess, sys
            taker = f'''
            import farheap, os, signal
            os.kill({os.getpid()}, signal.SIGSTOP)
            farheap.open({name!r}, take_over=True, wait_for_owner=0).close()
            os.kill({os.getpid()}, signal.SIGCONT)
            '''
            subprocess.check_call([sys.executable, "-c", taker])
        """)
        is_saved = 1 in self.heap.map("numbers", int, int)
        self.assertEqual(result.returncode, 0 if is_saved and not result.stderr else 74)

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

    def test_workers_save_the_heaps_that_they_leave_open(self) -> None:
        self.check_script("""
            import multiprocessing
            def work(method):
                global left_open
                left_open = farheap.open(name)
                left_open.map("methods", str, bool)[method] = True
            if __name__ == "__main__":
                with farheap.open(name + "-parent"):
                    for method in multiprocessing.get_all_start_methods():
                        context = multiprocessing.get_context(method)
                        worker = context.Process(target=work, args=[method])
                        worker.start()
                        worker.join()
                        assert worker.exitcode == 0
        """)
        self.assertEqual(set(self.heap.map("methods", str, bool)), {"fork", "forkserver", "spawn"})
