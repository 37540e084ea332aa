"""What the tests share."""

import subprocess
import sys
import tempfile
import textwrap
import unittest

import farheap


class HeapCase(unittest.TestCase):
    """Each test has a heap of its own."""

    def setUp(self) -> None:
        self.name = self.id().rsplit(".", 1)[1][:60]
        self.heap = farheap.open(self.name)

    def tearDown(self) -> None:
        self.heap.close()
        farheap.open(self.name).destroy()

    def reopen(self, budget_bytes: int = 0) -> None:
        self.heap.close()
        self.heap = farheap.open(self.name, budget_bytes=budget_bytes, wait_for_owner=60)

    def run_script(self, script: str, first: str = "") -> subprocess.CompletedProcess[str]:
        """Runs it in a new interpreter, to which `name` is the heap's, and then reopens that."""
        self.heap.close()
        with tempfile.NamedTemporaryFile("w", suffix=".py") as file:
            file.write(f"{first}\nimport farheap\nname = {self.name!r}\n{textwrap.dedent(script)}")
            file.flush()
            result = subprocess.run([sys.executable, "-W", "ignore", file.name], text=True,
                                    capture_output=True, timeout=300)
        self.reopen()
        return result

    def check_script(self, script: str, output: str = "") -> None:
        result = self.run_script(script)
        self.assertEqual((result.returncode, result.stderr, result.stdout), (0, "", output))
