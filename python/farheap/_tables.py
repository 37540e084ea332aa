"""Maps and caches. Each call is thread-safe, and atomic for its key."""

from collections.abc import ItemsView, Iterable, Iterator, Mapping, MutableMapping, ValuesView
from itertools import chain
from typing import Any, Generic, TypeVar

from . import _core
from ._batches import Batches
from ._columns import several

K = TypeVar("K")
V = TypeVar("V")
Native = TypeVar("Native", bound=_core.Map | _core.Cache)

_MISSING: Any = object()


class _Table(Generic[K, V, Native]):
    def __init__(self, native: Native, name: str, batches: Batches) -> None:
        self._native: Native = native
        self._name = name
        self._batches = batches

    def _apply_waiting(self) -> None:
        if batch := self._batches.waiting.get(self._name):
            batch.apply()

    @property
    def _table(self) -> Native:
        if self._batches.waiting:
            self._apply_waiting()
        return self._native

    def __getitem__(self, key: K) -> V:
        value: V | None = self._table.get(key)
        if value is None:
            raise KeyError(key)
        return value

    def __setitem__(self, key: K, value: V) -> None:
        self._table.put(key, value)

    def __delitem__(self, key: K) -> None:
        if not self._table.erase(key):
            raise KeyError(key)

    def __contains__(self, key: object) -> bool:
        return self._table.contains(key)

    def __len__(self) -> int:
        return self._table.size()

    def __bool__(self) -> bool:
        return not self._table.empty()

    def clear(self) -> None:
        self._table.clear()

    def get_many(self, keys: Iterable[K], default: V | None = None) -> list[V | None]:
        """The values in the order of the keys, whose misses overlap."""
        return self._table.get_many(iter(several(keys)), default)

    def update(self, entries: Any = (), /, **named: V) -> None:
        """Stores a mapping or pairs, in batches. If it raises, the earlier entries stay."""
        pairs = entries.items() if hasattr(entries, "items") else entries
        self._batches.run(self._name, self._table, chain(pairs, named.items()), has_values=True)

    def delete_many(self, keys: Iterable[K]) -> int:
        """Returns how many were present."""
        return self._batches.run(self._name, self._table, several(keys), has_values=False)


class Map(_Table[K, V, _core.Map], MutableMapping[K, V]):
    """A far hash map. Loops are in no order, may change it, and see those changes."""

    def __iter__(self) -> Iterator[K]:
        return (key for key, _ in self._entries())

    def items(self) -> ItemsView[K, V]:
        return _Items(self)

    def values(self) -> ValuesView[V]:
        return _Values(self)

    def pop(self, key: K, default: Any = _MISSING) -> Any:
        value = self._table.take(key)
        if value is None and default is _MISSING:
            raise KeyError(key)
        return default if value is None else value

    def popitem(self) -> tuple[K, V]:
        while self:
            for key in self:
                if (value := self._table.take(key)) is not None:
                    return key, value
        raise KeyError("the map is empty")

    def setdefault(self, key: K, default: Any = None) -> Any:
        while (value := self._table.get(key)) is None:
            if self._table.insert(key, default):
                return default
        return value

    def _entries(self) -> Iterator[tuple[K, V]]:
        """Gives each entry as it is at that moment."""
        loop = _core.Loop(self._native)
        while True:
            self._apply_waiting()
            if not loop.turn_page():
                return
            for entry in iter(loop.next, None):
                if entry[1] is not None:
                    yield entry
                elif (value := self._table.get(entry[0])) is not None:
                    yield entry[0], value


class _Items(ItemsView[K, V]):
    def __init__(self, whole: Map[K, V]) -> None:
        super().__init__(whole)
        self._whole = whole

    def __iter__(self) -> Iterator[tuple[K, V]]:
        return self._whole._entries()


class _Values(ValuesView[V]):
    def __init__(self, whole: Mapping[Any, V]) -> None:
        super().__init__(whole)
        self._items = whole.items()

    def __iter__(self) -> Iterator[V]:
        return (value for _, value in self._items)


class Cache(_Table[K, V, _core.Cache]):
    """A far cache, which drops entries when they expire or it is full. It cannot list them."""

    __iter__ = None

    def get(self, key: K, default: V | None = None) -> V | None:
        value: V | None = self._table.get(key)
        return default if value is None else value

    def put(self, key: K, value: V, ttl: float | None) -> None:
        """Stores an entry for so many seconds, or with `None` for ever."""
        self._table.put_for(key, value, ttl)
