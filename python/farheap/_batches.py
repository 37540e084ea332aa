"""Changes many keys in batches, with the effect of changing each in turn.

An item waits for its batch to fill, while the iterator that gave it runs on. So whatever that
iterator does to the same root, and a flush, first applies the items that wait.
"""

import threading
from collections.abc import Iterable

from . import _core
from ._errors import HandedOver, PartlyDone, Unavailable


class _Batch:
    def __init__(self, table: _core.Map | _core.Cache, has_values: bool) -> None:
        self._table = table
        self.items = table.items(has_values)
        self.total = self.steps = 0
        self.error: BaseException | None = None

    def apply(self) -> None:
        """After a failure it applies no more, so the items that are done are the first ones."""
        if self.error is not None:
            raise self.error
        if count := self.items.size():
            try:
                self.total += self._table.apply(self.items)
            except BaseException as error:
                self.error = error
                self.steps += getattr(error, "steps", 0)
                raise
            self.steps += count


class Batches(threading.local):
    """A heap's batches that this thread is filling, by root."""

    def __init__(self) -> None:
        self.waiting: dict[str, _Batch] = {}

    def apply_all(self) -> None:
        for batch in self.waiting.values():
            batch.apply()

    def run(self, root: str, table: _core.Map | _core.Cache, items: Iterable[object],
            has_values: bool) -> int:
        """Stores pairs, or erases keys and returns how many were present.

        If the pool fails after the first change, that is `PartlyDone`.
        """
        rest = iter(items)
        outer = self.waiting.get(root)
        batch = self.waiting[root] = _Batch(table, has_values)
        try:
            try:
                while batch.items.fill(rest):
                    batch.apply()
            finally:
                batch.apply()
        except (PartlyDone, Unavailable, HandedOver) as error:
            if batch.steps == 0:
                raise
            partly = PartlyDone(f"the first {batch.steps} keys are done, and none of the rest")
            partly.steps = batch.steps
            raise partly from error
        finally:
            del self.waiting[root]
            if outer is not None:
                self.waiting[root] = outer
        return batch.total
