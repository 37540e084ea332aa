// The calls of `std::map` and `std::unordered_map`, for `HashMap` and `OrderedMap`. Each is atomic
// for its key. None gives a reference into the map, or an iterator to a new entry.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/element_copy.hpp"
#include "farheap/detail/map_parts.hpp"
#include "farheap/detail/map_place.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/slot.hpp"
#include "farheap/detail/steps.hpp"
#include "farheap/detail/typed_bytes.hpp"

namespace farheap::detail {

template <class Map>
class SetOf;

struct NoIterator {
  FARHEAP_REFUSED("an insertion gives no iterator. Read with get(key), and write with update()")
  const std::pair<int, int>* operator->() const;
  FARHEAP_REFUSED("an insertion gives no iterator. Read with get(key), and write with update()")
  const std::pair<int, int>& operator*() const;
};

struct Inserted {
  NoIterator first;
  /// Whether the key was absent.
  bool second = false;

  explicit operator bool() const { return second; }
};

template <class Map, class K, class V>
class StandardMapCalls {
  using Key = typename Stored<K>::In;
  using Value = typename Stored<V>::In;

 public:
  using size_type = std::uint64_t;

  /// It fetches the value even for `map[key] = x`, which `put` does not.
  auto operator[](Key key) {
    static_assert(!HoldsClaims<V>, "for values with owning fields, use get(), put() and update()");
    using Place = MapPlace<Map, K, V>;
    return Slot<V, Place, std::optional<V>>(
        Place{map().share(HandleExpression(nullptr)), copy_key<K>(key)});
  }
  /// A copy. Throws `std::out_of_range` if the key is absent.
  decltype(auto) at(Key key) const {
    auto value = map().get(key);
    if (!value) throw std::out_of_range("the map has no such key");
    return element_copy<V>([&] { return std::move(*value); });
  }
  size_type count(Key key) const { return map().contains(key) ? 1 : 0; }

  Inserted insert(const std::pair<K, V>& entry) {
    return {{}, map().insert(entry.first, entry.second)};
  }
  Inserted insert(std::pair<K, V>&& entry)
    requires HoldsClaims<V>
  {
    return {{}, map().insert(entry.first, std::move(entry.second))};
  }
  /// One after another. Without this, `{{"a", "b"}, {"c", "d"}}` would pass for two ranges of
  /// chars.
  void insert(std::initializer_list<std::pair<K, V>> entries) {
    run_in_steps([&](auto stepped) {
      for (const std::pair<K, V>& entry : entries) {
        if (insert(entry)) stepped();
      }
    });
  }
  /// It leaves the arguments alone if the key is present, unless another thread has just added it.
  template <class... Arguments>
  Inserted try_emplace(Key key, Arguments&&... arguments) {
    static_assert(std::is_constructible_v<V, Arguments...>, "no value can be made of these");
    if (map().contains(key)) return {};
    if constexpr (!HoldsClaims<V> && sizeof...(Arguments) == 1 &&
                  (std::is_same_v<Arguments, V> && ...)) {
      if (!map().insert(key, std::as_const(arguments)...)) return {};
      leave_moved_from(arguments...);
      return {{}, true};
    } else if constexpr (OneOwningRvalue<V, Arguments...>) {
      return {{}, map().insert(key, std::forward<Arguments>(arguments)...)};
    } else {
      const K own_key = copy_key<K>(key);
      return {{},
              store_built<V>([&] { return V(std::forward<Arguments>(arguments)...); },
                             [&](V&& value) { return map().insert(own_key, std::move(value)); })};
    }
  }
  template <class Argument = V>
  Inserted emplace(Key key, Argument&& argument) {
    if constexpr (HoldsClaims<V> && std::is_same_v<std::remove_cvref_t<Argument>, V>) {
      return {{}, map().insert(key, std::forward<Argument>(argument))};
    } else {
      return try_emplace(key, std::forward<Argument>(argument));
    }
  }
  /// Unlike `put`, it fetches the old value.
  Inserted insert_or_assign(Key key, Value value) { return {{}, map().assign(key, value)}; }
  Inserted insert_or_assign(Key key, MovedIn<V> auto&& value) {  // NOLINT(*-missing-std-forward)
    const Inserted inserted = insert_or_assign(key, value);
    leave_moved_from(value);
    return inserted;
  }
  Inserted insert_or_assign(Key key, V&& value)
    requires HoldsClaims<V>
  {
    return insert_or_assign(key, *Expiring(value));
  }
  /// A far map has no table to grow, so this does nothing.
  void reserve(size_type /*entries*/) {}

  template <class Cursor>
  FARHEAP_REFUSED("use erase_if(map, test), or erase(it->first): a loop may change its map")
  EntryIterator<K, V, Cursor> erase(const EntryIterator<K, V, Cursor>&);

  /// Erases each entry for which `test(const value_type&)` is true, one at a time, and returns how
  /// many. `test` runs with no guard held, and again if the value changes before it is erased.
  template <class Test>
  size_type erase_if(Test test) {
    size_type erased = 0;
    run_in_steps([&](auto stepped) {
      for (auto cursor = map().cursor(); cursor.next();) {
        if (!try_erase(cursor, test)) continue;
        ++erased;
        stepped();
      }
    });
    return erased;
  }

 private:
  friend Map;
  StandardMapCalls() = default;

  Map& map() { return static_cast<Map&>(*this); }
  const Map& map() const { return static_cast<const Map&>(*this); }

  bool try_erase(auto& cursor, auto& test) {
    const std::string_view key = cursor.key();
    std::string_view value = cursor.value();
    for (std::string judged;; value = judged) {
      const std::pair<K, V> entry(Stored<K>::load(key), Stored<V>::load(value));
      if constexpr (HoldsClaims<V>) {
        if (!cursor.confirm(value)) return false;
      }
      if (!test(entry)) return false;
      std::string found;
      const auto is_unchanged = [&](std::string_view stored) {
        return found.assign(stored) == value;
      };
      if (!map().erase_stored_if(key, is_unchanged)) return false;
      if (found == value) return true;
      judged = std::move(found);
    }
  }
};

}  // namespace farheap::detail

namespace farheap {

/// For a far map or set.
template <class Container, class Test>
  requires requires(Container& container, Test test) {
    container.space(), container.erase_if(std::move(test));
  }
std::uint64_t erase_if(Container& container, Test test) {
  return container.erase_if(std::move(test));
}

}  // namespace farheap

namespace std {  // NOLINT(cert-dcl58-cpp)
using farheap::erase_if;
}
