"""Changes many keys in batches, with the effect of changing each in turn.

An item waits for its batch to fill, while the iterator that gave it runs on. So whatever that
iterator does to the same root, and a flush, first applies the items that wait.
"""

import threading
from collections.abc import Callable, Iterable
from typing import Any

from ._errors import HandedOver, PartlyDone, Unavailable

# Ctrl-C is noticed between batches.
BATCH_ITEMS = 4096

Change = Callable[[list[Any]], int | None]


class _Batch:
    def __init__(self, change: Change) -> None:
        self._change = change
        self.items: list[Any] = []
        self.total = self.steps = 0
        self.error: BaseException | None = None

    def apply(self) -> None:
        """After a failure it applies no more, so the items that are done are the first ones."""
        if self.error is not None:
            raise self.error
        try:
            if self.items:
                self._apply_until_refused()
        except BaseException as error:
            self.error = error
            self.steps += getattr(error, "steps", 0)
            raise
        self.items.clear()

    def _apply_until_refused(self) -> None:
        try:
            self._apply(self.items)
        except (TypeError, ValueError, OverflowError):
            # One bad item refuses them all.
            for item in self.items:
                self._apply([item])

    def _apply(self, items: list[Any]) -> None:
        self.total += self._change(items) or 0
        self.steps += len(items)


class Batches(threading.local):
    """A heap's batches that this thread is filling, by root."""

    def __init__(self) -> None:
        self.waiting: dict[str, _Batch] = {}

    def apply_all(self) -> None:
        for batch in self.waiting.values():
            batch.apply()

    def run(self, root: str, change: Change, items: Iterable[Any]) -> int:
        """Adds up the results. If the pool fails after the first change, that is `PartlyDone`."""
        outer = self.waiting.get(root)
        batch = self.waiting[root] = _Batch(change)
        try:
            try:
                for item in items:
                    batch.items.append(item)
                    if len(batch.items) == BATCH_ITEMS:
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
