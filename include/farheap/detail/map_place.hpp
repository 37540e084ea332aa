// The place of a `Slot` in a map. Each of its writes is one atomic call of the map's.
#pragma once

#include <functional>
#include <optional>
#include <utility>

namespace farheap::detail {

template <class Map, class K, class V>
struct MapPlace {
  std::optional<V> load() const { return map.get(key); }
  void store(const V& value) const { map.put(key, value); }
  void update(auto&& change) const { map.update(key, std::ref(change)); }
  /// A read of an absent key inserts `V{}`, as with the standard maps.
  V load_or_insert() const {
    while (!map.insert(key, V{})) {
      if (std::optional<V> inserted = load()) return std::move(*inserted);
    }
    return V{};
  }

  mutable Map map;
  K key;
};

}  // namespace farheap::detail
