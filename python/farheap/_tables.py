"""Maps and caches. Each call is thread-safe, and atomic for its key."""

from collections.abc import ItemsView, Iterable, Iterator, Mapping, MutableMapping, ValuesView
from itertools import chain, islice
from typing import Any, Generic, TypeVar

from . import _core
from ._batches import BATCH_ITEMS, Batches
from ._constants import several

K = TypeVar("K")
V = TypeVar("V")
Native = TypeVar("Native", bound=_core.Map | _core.Cache)

_MISSING: Any = object()


def _slices(items: Iterable[Any]) -> Iterator[list[Any]]:
    rest = iter(several(items))
    while part := list(islice(rest, BATCH_ITEMS)):
        yield part


class _Table(Generic[K, V, Native]):
    def __init__(self, native: Native, name: str, batches: Batches) -> None:
        self._native: Native = native
        self._name = name
        self._batches = batches

    @property
    def _table(self) -> Native:
        if batch := self._batches.waiting.get(self._name):
            batch.apply()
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
        if isinstance(keys, list) and len(keys) <= BATCH_ITEMS:
            return self._table.get_many(keys, default)
        return [value for part in _slices(keys) for value in self._table.get_many(part, default)]

    def update(self, entries: Any = (), /, **named: V) -> None:
        """Stores a mapping or pairs, in batches. If it raises, the earlier entries stay."""
        pairs = entries.items() if hasattr(entries, "items") else entries
        self._batches.run(self._name, self._table.put_many, chain(pairs, named.items()))

    def delete_many(self, keys: Iterable[K]) -> int:
        """Returns how many were present."""
        return self._batches.run(self._name, self._table.erase_many, several(keys))


class Map(_Table[K, V, _core.Map], MutableMapping[K, V]):
    """A far hash map. Loops are in no order, and may change it."""

    def __iter__(self) -> Iterator[K]:
        return (key for key, _ in _entries(self._table))

    def items(self) -> ItemsView[K, V]:
        return _Items(self)

    def values(self) -> ValuesView[V]:
        return _Values(self)

    def pop(self, key: K, default: Any = _MISSING) -> Any:
        value = self._table.take(key)
        if value is None and default is _MISSING:
            raise KeyError(key)
        return default if value is None else value

    def setdefault(self, key: K, default: Any = None) -> Any:
        while (value := self._table.get(key)) is None:
            if self._table.insert(key, default):
                return default
        return value


def _entries(table: _core.Map) -> Iterator[tuple[Any, Any]]:
    pages = _core.Pages(table)
    while page := pages.next():
        yield from page


class _Items(ItemsView[K, V]):
    def __init__(self, whole: Map[K, V]) -> None:
        super().__init__(whole)
        self._whole = whole

    def __iter__(self) -> Iterator[tuple[K, V]]:
        return _entries(self._whole._table)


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
