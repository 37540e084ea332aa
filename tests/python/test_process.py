"""Heaps, the GIL and Ctrl-C."""

import http.client
import os
import pathlib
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

    def test_no_handle_can_be_pickled(self) -> None:
        for handle in (self.heap, self.heap.frame("rows"), farheap.col("n"),
                       self.heap.map("numbers", int, int)):
            for protocol in range(pickle.HIGHEST_PROTOCOL + 1):
                self.assertRaises((TypeError, pickle.PicklingError), pickle.dumps, handle, protocol)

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

    def test_ctrl_c_at_any_point_of_an_append_leaves_the_frame_usable(self) -> None:
        self.check_script("""
            import itertools, sys, pyarrow as pa
            frame, batch = farheap.open(name).frame("rows"), pa.record_batch({"n": [1]})
            def trace(call, event, _):
                global steps
                if call.f_code.co_name == "_append_batches":
                    call.f_trace_opcodes = True
                    steps -= 1
                    if steps == 0:
                        raise KeyboardInterrupt
                    return trace
            sys._getframe().f_trace_opcodes = True  # 3.12 needs it before settrace.
            for point in itertools.count(1):
                steps = point
                sys.settrace(trace)
                try:
                    frame.append([batch])
                    break
                except KeyboardInterrupt:
                    frame.append(batch)
            print(point > 30)
        """, "True\n")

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

    def test_a_change_that_was_stopped_does_not_happen_later(self) -> None:
        for change in ("frame.append(rows)", "frame.append(rows.to_batches())",
                       "frame.drop_rows_before(1)"):
            self.heap.frame(change).append({"n": [1]})
            self.check_script(f"""
                import os, random, signal, time, pyarrow as pa
                signal.signal(signal.SIGALRM, signal.default_int_handler)
                os.environ["FARHEAP_NAME"] = "cut-off"
                with open("new-faults", "w") as rules:
                    rules.write("between=cut-off and=* block")
                rows = pa.table({{"n": [random.getrandbits(62) for _ in range(900)]}})
                heap = farheap.open(name, timeout=200)
                frame = heap.frame({change!r})
                frame.count()
                os.rename("new-faults", os.environ["FARHEAP_FAULTS"])
                time.sleep(0.2)  # The rules are read now and then.
                try:
                    signal.setitimer(signal.ITIMER_REAL, 0.5)
                    {change}
                    time.sleep(200)
                except KeyboardInterrupt:
                    at_once = frame.count()
                os.remove(os.environ["FARHEAP_FAULTS"])
                frame.drop_rows_before(0)  # It waits for its turn.
                print(frame.count() == at_once)
            """, "True\n")

    def check_exit_tells_of_loss(self, call: str, timeout: int, then: str) -> None:
        result = self.run_script(f"""
            import os, signal, subprocess, sys, time
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            os.environ["FARHEAP_NAME"] = "cut-off"
            heap = farheap.open(name, timeout={timeout})
            numbers = heap.map("numbers", int, int)
            numbers[0] = 0
            heap.flush()
            with open("new-faults", "w") as rules:
                rules.write("between=cut-off and=* block")
            os.rename("new-faults", os.environ["FARHEAP_FAULTS"])
            try:
                while True:  # Until the rules have been read, and a flush waits.
                    numbers[0] += 1
                    signal.setitimer(signal.ITIMER_REAL, 0.5)
                    heap.flush()
            except KeyboardInterrupt:
                numbers[0] = -1
            def take_over():
                subprocess.check_call([sys.executable, "-c", "import farheap; "
                    f"farheap.open({{name!r}}, take_over=True, wait_for_owner=0).close()"],
                    env=dict(os.environ, FARHEAP_NAME="other"))
                os.remove(os.environ["FARHEAP_FAULTS"])
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.2)
                heap.{call}()
            except KeyboardInterrupt:
                {then}
        """)
        pathlib.Path(os.environ["FARHEAP_FAULTS"]).unlink(missing_ok=True)
        self.assertEqual(result.returncode, 74, result.stderr)
        self.assertRegex(result.stderr, "farheap: writes")

    def test_an_interrupted_close_does_not_hide_an_outage_from_the_exit(self) -> None:
        self.check_exit_tells_of_loss("close", 10, "pass")

    def test_an_interrupted_save_does_not_hide_a_takeover_from_the_exit(self) -> None:
        for call in ("flush", "close"):
            with self.subTest(call):
                self.check_exit_tells_of_loss(call, 200, "take_over()")
