"""Publishing, and readers."""

import multiprocessing
import os
import subprocess
import tempfile
import unittest

import pyarrow as pa

import farheap
from farheap import col, descending


def publish(name: str, factor: int) -> int:
    with farheap.open(f"{name}, draft") as draft:
        draft.map("rates", int, int).update((key, key * factor) for key in range(1000))
        draft.cache("names", int, str, capacity_bytes=1 << 20)[1] = "one"
        draft.frame("trips").append({"zone": [1, 2, 2], "fare": [6, 40 * factor, 10]})
        return draft.publish(name, read_width=3)


def rate_in_worker(key: int) -> int:
    with farheap.open_published("workers") as heap:
        return heap.map("rates", int, int)[key]


def fares(heap: farheap.Heap) -> list[int]:
    return list(pa.table(heap.frame("trips").sort(descending("fare")))["fare"].to_pylist())


class PublishedTest(unittest.TestCase):
    def test_a_version_is_read_and_refuses_writes(self) -> None:
        self.assertRaises(farheap.NotFound, farheap.open_published, "read")
        self.assertEqual(publish("read", 3), 1)
        with farheap.open_published("read") as heap:
            rates = heap.map("rates", int, int)
            self.assertEqual(dict(rates), {key: key * 3 for key in range(1000)})
            self.assertEqual(heap.cache("names", int, str, capacity_bytes=1 << 20)[1], "one")
            self.assertEqual(pa.table(heap.frame("trips").filter(col("zone") == 2)).num_rows, 2)
            self.assertEqual(fares(heap), [120, 10, 6])
            self.assertRaises(farheap.UsageError, rates.__setitem__, 1, 1)
            self.assertRaises(farheap.UsageError, rates.update, {1: 1})
            self.assertRaises(farheap.UsageError, heap.frame("trips").append,
                              {"zone": [1], "fare": [1]})
            self.assertRaises(farheap.NotFound, heap.frame, "absent")

    def test_a_reader_switches_while_the_old_version_stays_open(self) -> None:
        publish("switch", 3)
        with farheap.open_published("switch", budget_bytes=32 << 20) as old:
            self.assertIsNone(old.open_newer())
            self.assertEqual(publish("switch", 5), 2)
            new = old.open_newer()
            assert new is not None
            self.assertEqual((old.version, new.version), (1, 2))
            old_rates = old.map("rates", int, int)
            self.assertEqual(old_rates[7], 21)
        with new:
            self.assertEqual(new.map("rates", int, int)[7], 35)
        self.assertRaises(farheap.UsageError, old_rates.get, 7)

    def test_an_owner_has_no_versions_and_is_closed_by_publishing(self) -> None:
        with farheap.open("owner") as heap:
            self.assertEqual(heap.version, 0)
            self.assertRaises(farheap.UsageError, heap.open_newer)
            self.assertRaises(TypeError, heap.publish, "owner", read_width=-1)
            heap.publish("owner")
            self.assertRaises(farheap.UsageError, heap.flush)

    def test_workers_read_one_version(self) -> None:
        publish("workers", 2)
        with multiprocessing.get_context("spawn").Pool(3) as workers:
            self.assertEqual(workers.map(rate_in_worker, range(6)), [0, 2, 4, 6, 8, 10])

    def test_a_read_only_key_reads_and_owns_nothing(self) -> None:
        publish("analyst", 3)
        with tempfile.TemporaryDirectory() as folder:
            key = f"{folder}/analyst.key"
            subprocess.run(["farheap", "tenant", "key", "default", key, "--read-only"],
                           check=True, capture_output=True)
            self.assertRaises(farheap.AccessDenied, farheap.open, "mine", key_file=key)
            with farheap.open_published("analyst", key_file=key) as heap:
                self.assertEqual(heap.map("rates", int, int)[7], 21)
                self.assertRaises(farheap.AccessDenied, heap.temporary_frame)
            with farheap.open_published("analyst", key_file=key,
                                        scratch_key_file=os.environ["FARHEAP_KEY_FILE"]) as heap:
                self.assertEqual(fares(heap), [120, 10, 6])
