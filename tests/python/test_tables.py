"""Maps and caches, and roots that C++ shares."""

import random
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from operator import methodcaller
from typing import Any

import numpy as np
import pyarrow as pa
from heap_case import HeapCase
from random_frames import Make, binary, integer, real, signed, text

import farheap

KEYS: dict[Any, Make] = {int: signed(64), str: text, bytes: binary, "uint64": integer(0, 2**64 - 1),
                         "int32": signed(32), "uint32": integer(0, 2**32 - 1),
                         bool: lambda rng: rng.random() < 0.5}
VALUES: dict[Any, Make] = {**KEYS, float: real}


class MapTest(HeapCase):
    def test_acts_as_a_dict(self) -> None:
        rng = random.Random(1)
        for value_type, make_value in VALUES.items():
            for key_type, make_key in KEYS.items():
                far: Any = self.heap.map(f"{key_type} {value_type}", key_type, value_type)
                near: dict[Any, Any] = {}
                for _ in range(100):
                    key, value = make_key(rng), make_value(rng)
                    calls: list[tuple[Any, ...]] = [
                        ("__setitem__", key, value), ("__contains__", key), ("get", key, 0),
                        ("pop", key, None), ("setdefault", key, value), ("update", {key: value})]
                    call = methodcaller(*rng.choice(calls))
                    self.assertEqual(call(far), call(near))
                self.assertEqual(far, near)
                self.assertEqual((len(far), sorted(far), sorted(far.values())),
                                 (len(near), sorted(near), sorted(near.values())))

    def test_batches_beyond_the_budget(self) -> None:
        self.reopen(budget_bytes=8 << 20)
        far = self.heap.map("far", int, str)
        far.update((i, f"{i:200}") for i in range(100_000))
        keys = list(range(-5, 100_000, 7))
        self.assertEqual(far.get_many(keys, "?"), ["?"] + [f"{i:200}" for i in keys[1:]])
        self.assertEqual(far.delete_many(keys), len(keys) - 1)
        self.assertEqual(set(far), set(range(100_000)) - set(keys))
        far.clear()
        self.assertFalse(far)

    def test_an_update_sees_its_earlier_entries(self) -> None:
        far, again = self.heap.map("far", str, int), self.heap.map("far", str, int)
        far.update((word, again.get(word, 0) + 1) for word in "abaa")
        self.assertEqual(far, {"a": 3, "b": 1})

    def test_a_failed_update_keeps_its_earlier_entries(self) -> None:
        far: Any = self.heap.map("far", int, float)
        self.assertRaises(ZeroDivisionError, far.update, ((i, 1 / i) for i in (1, 2, 0, 3)))
        self.assertRaises(TypeError, far.update, {4: 0.25, 5: None, 6: 0.0})
        self.assertRaises(TypeError, far.delete_many, [1, "2", 4])
        self.assertEqual(far, {2: 0.5, 4: 0.25})

    def test_a_flush_within_an_update_saves_its_earlier_entries(self) -> None:
        def entries() -> Iterator[tuple[int, int]]:
            yield 1, 1
            self.heap.flush()
            self.assertEqual(farheap.roots(self.name)[0].count, 1)

        self.heap.map("far", int, int).update(entries())

    def test_an_iterator_may_use_its_buffer_again(self) -> None:
        far: Any = self.heap.map("far", bytes, bytes)
        buffer = bytearray(1)
        far.update((buffer, buffer) for buffer[0] in range(4))
        self.assertEqual(far.get_many(buffer for buffer[0] in range(2)), [b"\0", b"\1"])
        self.assertEqual(far.delete_many(buffer for buffer[0] in range(3)), 3)
        self.assertEqual(far, {b"\3": b"\3"})

    def test_large_values_do_not_wait_for_a_full_batch(self) -> None:
        far = self.heap.map("far", int, bytes)

        def entries() -> Iterator[tuple[int, bytes]]:
            yield from ((i, bytes(100_000)) for i in range(40))
            with ThreadPoolExecutor(1) as other:
                self.assertGreater(other.submit(len, far).result(), 25)

        far.update(entries())
        self.assertEqual(far.get_many([0, -1, *range(40)]),
                         [bytes(100_000), None] + [bytes(100_000)] * 40)

    def test_a_key_that_is_too_long_ends_a_batch_there(self) -> None:
        far = self.heap.map("far", str, int)
        keys = ["a", "b", "c" * 100_000, "d"]
        self.assertRaises(farheap.InvalidArgument, far.update, dict.fromkeys(keys, 1))
        self.assertEqual(far, {"a": 1, "b": 1})
        far["d"] = 1
        self.assertRaises(farheap.InvalidArgument, far.delete_many, keys[1:])
        self.assertEqual(far, {"a": 1, "d": 1})

    def test_numpy_is_not_taken_for_bytes_or_rounded(self) -> None:
        blocks: Any = self.heap.map("blocks", int, bytes)
        self.assertRaises(TypeError, blocks.__setitem__, 1, np.int64(5))
        reals: Any = self.heap.map("reals", int, float)
        self.assertRaises(farheap.InvalidArgument, reals.__setitem__, 1, np.int64(2**53 + 1))

    def test_a_loop_sees_its_own_writes(self) -> None:
        self.reopen(budget_bytes=8 << 20)
        for count in (1000, 20_000):
            far, again = (self.heap.map(str(count), int, int) for _ in range(2))
            far.update((key, 100) for key in range(count))
            for key, balance in far.items():
                again[key] = balance - 10
                again[(key + 1) % count] += 10
            self.assertEqual(sum(far.values()), 100 * count)
            far.update((key ^ 1, value + 1) for key, value in far.items())
            self.assertEqual(sum(far.values()), 100 * count + 3 * count // 2)
            for key in far:
                del again[key ^ 1]
            self.assertEqual(len(far), count // 2)
            for seen, _ in enumerate(far):
                again.clear()
            self.assertEqual(seen, 0)

    def test_popitem_is_one_step(self) -> None:
        """Another thread may act wherever Python code runs. The tracer acts at each such line."""
        far = self.heap.map("far", int, int)
        last = 0

        def store(*_: object) -> Any:
            nonlocal last
            if 0 in far:
                far[0] = last = last + 1
            return store

        far[0] = 0
        sys.settrace(store)
        try:
            taken = far.popitem()
        finally:
            sys.settrace(None)
        self.assertEqual(taken, (0, last))
        self.assertRaises(KeyError, far.popitem)

    def test_one_key_is_not_taken_for_several(self) -> None:
        far = self.heap.map("far", str, int)
        far.update(a=1, b=2, ab=3)
        self.assertRaises(TypeError, far.delete_many, "ab")
        self.assertRaises(TypeError, far.get_many, "ab")
        self.assertEqual(len(far), 3)

    def test_threads(self) -> None:
        far = self.heap.map("far", int, int)
        keys = [i // 4 for i in range(4000)]
        with ThreadPoolExecutor(4) as threads:
            winners = list(threads.map(far.setdefault, keys, range(4000)))
        self.assertEqual(winners, far.get_many(keys))

    def test_mistakes_raise_and_change_nothing(self) -> None:
        far: Any = self.heap.map("far", "int32", float)
        for error, key, value in ((TypeError, "1", 1.0), (TypeError, 1.5, 1.0), (TypeError, 1, "x"),
                                  (TypeError, 1, None), (OverflowError, 2**31, 1.0),
                                  (farheap.InvalidArgument, 1, 2**53 + 1)):
            with self.assertRaises(error):
                far[key] = value
        for call in (far.__getitem__, far.__delitem__, far.pop):
            self.assertRaises(KeyError, call, 1)
        self.assertEqual(len(far), 0)
        self.assertRaises(farheap.TypeMismatch, self.heap.map, "far", int, float)
        self.assertRaises(farheap.TypeMismatch, self.heap.frame, "far")
        self.assertRaises(farheap.InvalidArgument, self.heap.map, "other", float, int)
        self.assertRaises(farheap.InvalidArgument, self.heap.map, "other", int, list)
        self.assertEqual(self.heap.root_names(), ["far"])

    def test_a_cache_drops_and_expires(self) -> None:
        cache = self.heap.cache("pages", int, bytes, capacity_bytes=1 << 20)
        cache.update((i, bytes(1000)) for i in range(5000))
        self.assertLess(len(cache), 1100)
        self.assertEqual(cache.get_many([0, 4999]), [None, bytes(1000)])
        cache.put(1, b"gone", ttl=0)
        cache.put(2, b"kept", ttl=3600)
        self.assertEqual((cache.get(1), cache[2], cache.delete_many([1, 2])), (None, b"kept", 1))


class SharingTest(HeapCase):
    def peer(self, command: str) -> str:
        self.heap.close()
        output = subprocess.check_output(["python-peer", command, self.name], text=True)
        self.reopen()
        return output

    def test_python_reads_what_cpp_wrote(self) -> None:
        self.peer("write")
        self.assertEqual(self.heap.map("names", int, str), {-7: "seven"})
        self.assertEqual(self.heap.map("rates", str, float), {"eur": 1.25})
        self.assertEqual(self.heap.map("counts", "uint64", "int32"), {2**64 - 1: -3})
        self.assertEqual(self.heap.cache("pages", str, bytes, 1 << 20)["/"], b"\xFF\x01")
        self.assertEqual(pa.table(self.heap.frame("sales")).to_pylist(),
                         [{"item": "tea", "price": Decimal("3.50")}])

    def test_cpp_reads_what_python_wrote(self) -> None:
        self.heap.map("names", int, str)[-7] = "sept"
        self.heap.map("rates", str, float)["eur"] = 0.5
        self.heap.map("counts", "uint64", "int32").update({2**64 - 1: -4})
        self.heap.cache("pages", str, bytes, 1 << 20)["/"] = b"home"
        self.heap.frame("sales").append({"price": [Decimal("0.10"), Decimal("0.20")]})
        self.assertEqual(self.peer("read"), "sept 0.5 -4 home 30e-2\n")
