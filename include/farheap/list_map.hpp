// A far map from each key to a list of any length, such as an index's postings or a user's events.
//
// An append moves at most 512 B besides its own elements, however long the list is. A key exists
// while its list has an element, and may have 1,000 bytes. Every
// call is thread-safe and atomic for its key, across a crash too.
#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/detail/container_handle.hpp"
#include "farheap/detail/handle.hpp"
#include "farheap/detail/key_checks.hpp"
#include "farheap/detail/key_equality.hpp"
#include "farheap/detail/keyed_lists.hpp"
#include "farheap/detail/map_parts.hpp"
#include "farheap/detail/prefetched_visits.hpp"
#include "farheap/detail/steps.hpp"

namespace farheap {

template <StorableKey K, Storable V>
class ListMap {
 public:
  using key_type = K;
  /// `const K&`, or a view for strings and vectors. `Value` likewise.
  using Key = typename Stored<K>::In;
  using Value = typename Stored<V>::In;

  /// An empty handle, to assign to. Its calls throw `UsageError`.
  ListMap() = default;
  FARHEAP_CONTAINER_HANDLE(ListMap)  // Pass a reference, or share(), which shares the data.
  /// Get one from `Heap::root` or `Heap::temporary`.
  explicit ListMap(ObjectSpace space)
      : space_(std::move(space)), lists_(detail::KeyedLists::open(space_, kFormat)) {
    static_assert(!detail::HoldsClaims<K> && !detail::HoldsClaims<V>,
                  "a ListMap cannot own objects; use a Ptr");
    detail::require_equality_of_bytes<K>();
  }
  static void check_stored(const ObjectSpace& space) {
    detail::if_bytes_may_differ<K>(
        space, [&] { detail::check_list_keys(space, &detail::keeps_bytes<K>); });
  }
  static std::string type_tag() {
    return "ListMap<" + farheap::type_tag<K>() + "," + farheap::type_tag<V>() + ">";
  }

  void push_back(Key key, Value value) {
    with_run_of(value, [&](std::string_view run) { lists_->append(KeyBytes(key), run, 1); });
  }
  /// All of them go in, together, or none does.
  template <std::ranges::input_range Range>
  void append(Key key, Range&& values) {
    static_assert(!std::is_same_v<std::decay_t<Range>, const char*>,
                  "a string literal ends in a zero, which would be appended; pass a string_view");
    if constexpr (Flat<V> && std::ranges::contiguous_range<Range> &&
                  std::ranges::sized_range<Range> &&
                  std::same_as<std::ranges::range_value_t<Range>, V>) {
      const std::span<const V> all(values);
      lists_->append(KeyBytes(key), {reinterpret_cast<const char*>(all.data()), all.size_bytes()},
                     all.size());
    } else {
      const std::string own_key = detail::copy_key_bytes<K>(key);
      std::string scratch;
      std::string run;
      std::uint64_t count = 0;
      for (const V& value : values) {
        kFormat.add(run, Stored<V>::bytes(value, scratch));
        ++count;
      }
      lists_->append(own_key, run, count);
    }
  }
  void append(Key key, std::initializer_list<V> values) { append(key, std::span(values)); }
  /// Adds the value to each key's list. It overlaps the misses, and is not atomic as a group.
  void push_back_to_each(std::span<const K> keys, Value value) {
    for (const K& key : keys) detail::KeyedLists::check_key(KeyBytes(key));
    detail::run_in_steps([&](auto stepped) {
      detail::visit_behind_prefetch(
          keys, detail::kBatchKeys, [&](std::span<const K> some) { prefetch(some); },
          [&](std::size_t i) {
            push_back(keys[i], value);
            stepped();
          });
    });
  }
  /// Returns whether the key had a list. It fetches none of the elements.
  bool erase(Key key) { return lists_->erase(KeyBytes(key)); }
  /// Erases one list after another.
  void clear() { lists_->clear(); }

  /// The length of the key's list.
  std::uint64_t count(Key key) const { return lists_->count(KeyBytes(key)); }
  bool contains(Key key) const { return count(key) != 0; }
  /// A copy of the whole list, which is empty if the key is absent.
  detail::ConstCopy<std::vector<V>> get(Key key, Access access = Access::kNormal) const {
    std::vector<V> values;
    const auto keep = [&](V&& value) { values.push_back(std::move(value)); };
    while (!try_visit(key, keep, access)) values.clear();
    return values;
  }
  /// Calls `visit(const V&)` on the elements that the list has now, in order, with no guard held.
  /// The list may be larger than RAM. Throws `NotFound` if it is erased before its end is read.
  template <class Visit>
  void for_each(Key key, Visit visit, Access access = Access::kOnce) const {
    if (try_visit(key, [&](const V& value) { visit(value); }, access)) return;
    throw NotFound("the list was erased during for_each(); get() reads one at a single instant");
  }
  /// Starts fetching what `push_back` and `count` need of these keys.
  void prefetch(std::span<const K> keys) const {
    detail::for_each_key_batch(keys, [&](auto views) { lists_->prefetch(views); });
  }
  /// Saves the list, and drops it from local memory.
  void evict(Key key) const { lists_->evict(KeyBytes(key)); }

  /// Calls `visit(const K&)` once for each key that exists throughout, in no order.
  template <class Visit>
  void for_each_key(Visit visit) const {
    lists_->for_each_key([&](std::string_view bytes) {
      const K key = Stored<K>::load(bytes);
      visit(key);
      return true;
    });
  }
  /// The number of keys. It goes through them all.
  std::uint64_t size() const { return count_keys(UINT64_MAX); }
  bool empty() const { return count_keys(1) == 0; }

  const ObjectSpace& space() const { return space_; }

 private:
  friend class Group;
  using KeyBytes = detail::KeyBytes<K>;
  static constexpr detail::RunFormat kFormat{Flat<V> ? sizeof(V) : 0};

  static void with_run_of(Value value, const auto& use) {
    std::string scratch;
    std::string_view run = Stored<V>::bytes(value, scratch);
    std::string framed;
    if constexpr (!Flat<V>) {
      kFormat.add(framed, run);
      run = framed;
    }
    use(run);
  }
  void push_back_in(Group& group, Key key, Value value) {
    with_run_of(value, [&](std::string_view run) { lists_->push_back(group, KeyBytes(key), run); });
  }
  bool try_visit(Key key, const auto& visit, Access access) const {
    return lists_->try_read(detail::copy_key_bytes<K>(key), access, [&](std::string_view run) {
      while (!run.empty()) visit(Stored<V>::load(kFormat.take(run)));
    });
  }
  std::uint64_t count_keys(std::uint64_t most) const {
    std::uint64_t keys = 0;
    lists_->for_each_key([&](std::string_view) { return ++keys < most; });
    return keys;
  }

  detail::ContainerSpace space_;
  detail::Handle<detail::KeyedLists> lists_;
};

}  // namespace farheap
