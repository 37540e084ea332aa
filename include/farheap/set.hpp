// Far sets. Each is its map with empty values, and has that map's limits and promises.
#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>
#include <utility>

#include "farheap/detail/container_handle.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/ordered_map.hpp"

namespace farheap {
namespace detail {

template <class Map>
class SetOf {
  using K = typename Map::key_type;
  static constexpr bool kIsOrdered = requires { typename Map::Range; };

 public:
  using key_type = K;
  using value_type = K;
  using size_type = std::uint64_t;
  /// `const K&`, or a view for strings and vectors.
  using Key = typename Map::Key;
  using iterator = EntryIterator<K, void, std::conditional_t<kIsOrdered, TreeScan, ObjectScan>>;
  using const_iterator = iterator;

  /// An empty handle, to assign to. Its calls throw `UsageError`.
  SetOf() = default;
  FARHEAP_CONTAINER_HANDLE(SetOf)  // Pass a reference, or share(), which shares the data.
  /// Get one from `Heap::root` or `Heap::temporary`.
  explicit SetOf(ObjectSpace space) : map_(std::move(space)) {}
  static void check_stored(const ObjectSpace& space)
    requires(!kIsOrdered)
  {
    Map::check_stored(space);
  }
  static std::string type_tag() { return Map::type_tag() + "[set]"; }

  Inserted insert(Key key) { return {{}, map_.insert(key, "")}; }
  Inserted insert(MovedIn<K> auto&& key) {  // NOLINT(*-missing-std-forward)
    const Inserted inserted = insert(key);
    if (inserted) leave_moved_from(key);
    return inserted;
  }
  /// One after another. Without this, `{"a", "b"}` would pass for one range of chars.
  void insert(std::initializer_list<K> keys) {
    run_in_steps([&](auto stepped) {
      for (const K& key : keys) {
        if (insert(key)) stepped();
      }
    });
  }
  template <class... Arguments>
    requires std::is_constructible_v<K, Arguments...>
  Inserted emplace(Arguments&&... arguments) {
    return insert(K(std::forward<Arguments>(arguments)...));
  }
  /// Inserts without telling whether the key was there, which spares a `HashSet` a round trip.
  void put(Key key) { map_.put(key, ""); }
  /// Returns whether the key was present.
  bool erase(Key key) { return map_.erase(key); }
  /// For `erase(*it)`.
  bool erase(const std::same_as<CopiedRange<K>> auto& key) { return map_.erase(key); }
  FARHEAP_REFUSED("use erase_if(set, test), or erase(*it): a loop may change its set")
  iterator erase(const iterator&);
  template <class Test>
  size_type erase_if(Test test) {
    return map_.erase_if([&](const auto& entry) { return test(entry.first); });
  }
  void clear() { map_.clear(); }
  void reserve(size_type keys) { map_.reserve(keys); }

  bool contains(Key key) const { return map_.contains(key); }
  size_type count(Key key) const { return map_.count(key); }
  void prefetch(std::span<const K> keys) const { map_.prefetch(keys); }
  size_type size() const { return map_.size(); }
  bool empty() const { return map_.empty(); }

  iterator begin() const { return iterator(map_.cursor()); }
  iterator end() const { return {}; }
  iterator lower_bound(Key key) const
    requires kIsOrdered
  {
    return iterator(map_.range().from(key).cursor());
  }
  iterator upper_bound(Key key) const
    requires kIsOrdered
  {
    return iterator(map_.range().after(key).cursor());
  }
  FARHEAP_REFUSED("a far set has no find(). Write set.contains(key)") iterator find(Key) const;

  const ObjectSpace& space() const { return map_.space(); }

 private:
  Map map_;
};

}  // namespace detail

template <class K>
using HashSet = detail::SetOf<HashMap<K, std::string>>;
template <class K>
using OrderedSet = detail::SetOf<OrderedMap<K, std::string>>;

}  // namespace farheap
