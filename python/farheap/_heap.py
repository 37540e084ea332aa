"""Heaps and their roots."""

import os
from dataclasses import dataclass
from typing import TypeVar

from . import _core
from ._batches import Batches
from ._frames import Frame
from ._tables import Cache, Map

K = TypeVar("K")
V = TypeVar("V")


def open(name: str, *, pool: str = "", key_file: str | os.PathLike[str] = "", create: bool = True,
         budget_bytes: int = 0, timeout: float = 30, flush_interval: float = 0,
         wait_for_owner: float | None = None, ask_for_handover: bool = False,
         take_over: bool = False, metrics_listen: str = "") -> "Heap":
    """Opens or makes a heap, which one process owns at a time. Times are in seconds.

    `pool`, `key_file` and the budget default to FARHEAP_POOL, FARHEAP_KEY_FILE and FARHEAP_BUDGET.
    The other options are those of `HeapOptions` in farheap/heap.hpp.
    """
    heap = _core.Heap(name, pool, os.fspath(key_file), create, budget_bytes, timeout,
                      flush_interval, wait_for_owner, ask_for_handover, take_over, metrics_listen)
    return Heap(name, heap)


def open_published(name: str, *, pool: str = "", key_file: str | os.PathLike[str] = "",
                   scratch_key_file: str | os.PathLike[str] = "", budget_bytes: int = 0,
                   timeout: float = 30, metrics_listen: str = "") -> "Heap":
    """Opens the current version of a published name, which any number of processes may read.

    A write raises `UsageError`. With a read-only key, queries that keep a result, such as `sort`,
    need a tenant's key in `scratch_key_file`.
    """
    return Heap(name, _core.open_published(name, pool, os.fspath(key_file),
                                           os.fspath(scratch_key_file), budget_bytes, timeout,
                                           metrics_listen))


@dataclass(frozen=True)
class Root:
    """A heap's container. Its sizes are `None` if it may lack data that was lost."""

    name: str
    type: str
    count: int | None
    bytes: int | None


def roots(heap: str, *, pool: str = "", key_file: str | os.PathLike[str] = "") -> list[Root]:
    """What a heap has saved, whoever has it open. This pauses that owner's saving briefly."""
    return [Root(*root) for root in _core.roots_of(heap, pool, os.fspath(key_file))]


def _type_name(given: type | str) -> str:
    return given if isinstance(given, str) else given.__name__


class Heap:
    """Closes at the end of a `with` block, with its last frame, map or cache, or at the exit."""

    def __init__(self, name: str, heap: _core.Heap) -> None:
        self.name = name
        self._heap = heap
        self._batches = Batches()

    def root_names(self) -> list[str]:
        """The names of its frames, maps, caches and other containers."""
        return sorted(self._heap.root_names())

    def frame(self, name: str) -> Frame:
        """The named frame. A new one takes its columns from its first append."""
        return Frame(_core.Frame(self._heap, name))

    def temporary_frame(self) -> Frame:
        """An unnamed frame, which is freed with its last handle."""
        return Frame(_core.Frame(self._heap, None))

    def map(self, name: str, key: type[K] | str, value: type[V] | str) -> Map[K, V]:
        """The named map, which is a `HashMap` to C++.

        `str` and `bytes` are `std::string`, `int` is `int64_t`, and `float` is `double`. There are
        also `bool`, "uint64", "int32" and "uint32".
        """
        native = _core.Map(self._heap, name, _type_name(key), _type_name(value))
        return Map(native, name, self._batches)

    def cache(self, name: str, key: type[K] | str, value: type[V] | str, capacity_bytes: int,
              ttl: float | None = None) -> Cache[K, V]:
        """The named cache, of the same types. `ttl` is how many seconds an entry lasts."""
        native = _core.Cache(self._heap, name, _type_name(key), _type_name(value), capacity_bytes,
                             ttl)
        return Cache(native, name, self._batches)

    def remove_root(self, name: str) -> None:
        self._heap.remove_root(name)

    def flush(self) -> None:
        """Returns when every earlier write is on two servers, and so survives a crash."""
        self._batches.apply_all()
        self._heap.flush()

    def close(self) -> None:
        """Flushes, and gives the heap up."""
        try:
            self._batches.apply_all()
        finally:
            self._heap.close()

    def publish(self, name: str, *, read_width: int = 0) -> int:
        """Closes the heap for ever as the next version of `name`, and returns that number.

        `read_width` is over how many servers it is spread. The default is the current version's.
        """
        self._batches.apply_all()
        return self._heap.publish(name, read_width)

    def open_newer(self) -> "Heap | None":
        """Opens the current version beside this one, within one budget. `None` if this is it."""
        newer = self._heap.open_newer()
        return None if newer is None else Heap(self.name, newer)

    @property
    def version(self) -> int:
        """Counts from one. Zero unless the heap was opened as a published one."""
        return self._heap.version()

    def destroy(self) -> None:
        """Closes the heap, and frees everything in it."""
        self._heap.destroy()

    def stats(self) -> dict[str, int]:
        """Counts of accesses, misses and bytes since the heap was opened."""
        return self._heap.stats()

    def miss_ratio_at(self, budget_bytes: int) -> float:
        """Estimates the fetches for each access, at half to four times the present budget."""
        return self._heap.miss_ratio_at(budget_bytes)

    def __enter__(self) -> "Heap":
        return self

    def __exit__(self, *_error: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<farheap.Heap {self.name!r}>"
