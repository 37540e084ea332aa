// A concurrent far hash map. It has no size limit, and a remote entry costs no local memory.
//
// Every call is thread-safe and atomic for its key. Batch calls
// overlap their misses, hold one guard at a time, and are not atomic as a group.
// detail/standard_map_calls.hpp has `[]`, `at` and the other calls of the standard maps.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "farheap/detail/container_handle.hpp"
#include "farheap/detail/key_checks.hpp"
#include "farheap/detail/key_equality.hpp"
#include "farheap/detail/map_parts.hpp"
#include "farheap/detail/optional_copy.hpp"
#include "farheap/detail/outside_group.hpp"
#include "farheap/detail/plain_reads.hpp"
#include "farheap/detail/standard_map_calls.hpp"
#include "farheap/detail/steps.hpp"
#include "farheap/detail/stray_keys.hpp"
#include "farheap/detail/typed_bytes.hpp"
#include "farheap/guards.hpp"
#include "farheap/key_batch.hpp"
#include "farheap/object_space.hpp"
#include "farheap/ref.hpp"

namespace farheap {

template <class K, class V>
class HashMap : public detail::StandardMapCalls<HashMap<K, V>, K, V> {
 public:
  using key_type = K;
  using mapped_type = V;
  using value_type = std::pair<K, V>;
  /// `const K&`, or a view for strings and vectors. `Value` likewise.
  using Key = typename Stored<K>::In;
  using Value = typename Stored<V>::In;
  using iterator = detail::EntryIterator<K, V, ObjectScan>;
  using const_iterator = iterator;

  /// An empty handle, to assign to. Its calls throw `UsageError`.
  HashMap() = default;
  FARHEAP_CONTAINER_HANDLE(HashMap)  // Pass a reference, or share(), which shares the data.
  /// Get one from `Heap::root` or `Heap::temporary`.
  explicit HashMap(ObjectSpace space) : space_(std::move(space)) {
    static_assert(StorableKey<K>, "a key needs a Codec unless equal keys have equal bytes");
    static_assert(!detail::HoldsClaims<K>, "a key cannot own an object; use a Ptr");
    detail::require_equality_of_bytes<K>();
    detail::respell_stray_keys<K>(space_);
  }
  static void drop_values(const ObjectSpace& space)
    requires detail::HoldsClaims<V>
  {
    detail::erase_each_owner(space, &detail::list_claims<V>);
  }
  static void check_stored(const ObjectSpace& space) {
    if (const auto doubled = detail::respell_stray_keys<K>(space)) {
      detail::throw_doubled_keys(space, doubled);
    }
    detail::if_bytes_may_differ<K>(space,
                                   [&] { detail::check_map_keys(space, &detail::keeps_bytes<K>); });
  }
  static std::string type_tag() {
    return "HashMap<" + farheap::type_tag<K>() + "," + farheap::type_tag<V>() + ">";
  }

  detail::CopyIfFound<V> get(Key key, Access access = Access::kNormal) const {
    const ReadPin pin = detail::read_plainly(space(), KeyBytes(key), access);
    if (!pin) return std::nullopt;
    return Stored<V>::load(pin.bytes());
  }
  /// A copy of one field. That of an array is a `std::array`.
  template <class Field, class Class>
  detail::FieldIfFound<Field> get(Key key, Field Class::* field,
                                  Access access = Access::kNormal) const {
    const ReadGuard<V> value = find(key, access);
    if (!value) return std::nullopt;
    return std::make_optional(value.load(field));
  }
  bool contains(Key key) const {
    return static_cast<bool>(detail::read_plainly(space(), KeyBytes(key)));
  }
  /// Guards on the value in place. Each is false if the key is absent.
  ReadGuard<V> find(Key key, Access access = Access::kNormal) const {
    return ReadGuard<V>([&] { return detail::read_plainly(space(), KeyBytes(key), access); });
  }
  auto find_for_write(Key key, Access access = Access::kNormal) {
    return WriteGuard<V>([&] { return space().write(KeyBytes(key), access); });
  }
  /// A reference with the interface of a `Ptr`, including `is_local()` and `evict()`.
  Ref<V> ref(Key key) const { return Ref<V>(space_, KeyBytes(key)); }  // NOLINT(*-slicing)

  /// Inserts or overwrites. It needs no round trip while the heap has prepaid credit, unless
  /// values have owning fields.
  void put(Key key, Value value, Access access = Access::kNormal) {
    if constexpr (kValuesOwn) {
      WritePin pin = space().write(KeyBytes(key), access);
      detail::assign_pinned<V>(pin, value);
    } else {
      std::string scratch;
      space().put(KeyBytes(key), Stored<V>::bytes(value, scratch), access);
    }
  }
  using detail::StandardMapCalls<HashMap, K, V>::insert;
  using detail::StandardMapCalls<HashMap, K, V>::erase;
  /// Returns false, and changes nothing, if the key is present.
  bool insert(Key key, Value value) {
    if constexpr (kValuesOwn) {
      WritePin pin = space().write(KeyBytes(key));
      if (pin.exists()) return false;
      detail::assign_pinned<V>(pin, value);
      return true;
    } else {
      std::string scratch;
      return space().insert(KeyBytes(key), Stored<V>::bytes(value, scratch));
    }
  }
  void put(Key key, V&& value, Access access = Access::kNormal)
    requires detail::HoldsClaims<V>
  {
    put(key, *detail::Expiring(value), access);
  }
  bool insert(Key key, V&& value)
    requires detail::HoldsClaims<V>
  {
    detail::Expiring expiring(value);
    return expiring.note_stored(insert(key, *expiring));
  }
  /// Calls `change(V&)` on the value, or on `V{}` if the key is absent, and returns its result.
  /// If anything throws, the entry is as it was. It copies the whole value, as a write guard does
  /// once. So a large value is changed faster by `append`, or through one guard that is kept for
  /// many changes.
  template <class Change>
  auto update(Key key, Change&& change) {
    static_assert(std::is_default_constructible_v<V>, "use ref(key).update() for this type");
    WritePin pin = space().write(KeyBytes(key));
    return detail::update_pinned<V>(pin, std::forward<Change>(change));
  }
  /// Adds to the end of a string or vector, which starts empty, without copying it.
  void append(Key key, detail::Appended<V> elements)
    requires Appendable<V>
  {
    find_for_write(key).append(elements);
  }
  /// Returns whether the key was present.
  bool erase(Key key) {
    WritePin pin = space().write(KeyBytes(key));
    if (!pin.exists()) return false;
    detail::erase_pinned<V>(pin);
    return true;
  }
  /// Erases with no round trip, unless values have owning fields.
  void discard(Key key) {
    if constexpr (kValuesOwn) {
      erase(key);
    } else {
      space().erase(KeyBytes(key));
    }
  }
  /// Erases the entry, and returns its value with whatever that owns.
  Taken<V> take(Key key) {
    return detail::try_take<V>(space_, [&](auto take_value) {
      WritePin pin = space().write(KeyBytes(key));
      if (!pin.exists()) return;
      take_value(pin.view());
      pin.erase();
    });
  }

  /// Starts fetching the remote keys in shared packets, and returns without waiting.
  void prefetch(std::span<const K> keys, Access access = Access::kNormal) const {
    detail::for_each_key_batch(keys, [&](auto views) { space_.prefetch(views, access); });
  }
  /// Prefetches the keys, and calls `visit(index)` once for each, in no fixed order: local keys go
  /// first, while the others are on their way. `visit` makes the access, of any kind.
  template <class Visit>
  void for_each_ready(std::span<const K> keys, Visit visit, Access access = Access::kNormal) const {
    visit_in_batches(keys, access, KeyBatch::Order::kLocalFirst, visit);
  }
  detail::ConstCopy<std::vector<std::optional<V>>> get_many(std::span<const K> keys,
                                                            Access access = Access::kNormal) const {
    std::vector<std::optional<V>> values(keys.size());
    for_each_prefetched(keys, access, [&](std::size_t i) {
      auto value = get(keys[i], access);
      values[i] = std::move(value);
    });
    return values;
  }
  /// Calls `visit(index, const ReadGuard<V>&)` for each key in order.
  template <class Visit>
  void find_many(std::span<const K> keys, Visit visit, Access access = Access::kNormal) const {
    for_each_prefetched(keys, access, [&](std::size_t i) { visit(i, find(keys[i], access)); });
  }
  /// Calls `change(index, V&)` for each key in order, as `update` does.
  template <class Change>
  void update_many(std::span<const K> keys, Change change) {
    change_each(keys, [&](std::size_t i) { update(keys[i], [&](V& value) { change(i, value); }); });
  }
  void put_many(std::span<const value_type> entries) {
    detail::run_in_steps([&](auto stepped) {
      for (const auto& [key, value] : entries) {
        put(key, value);
        stepped();
      }
    });
  }
  /// Returns how many were present.
  std::size_t erase_many(std::span<const K> keys) {
    std::size_t erased = 0;
    change_each(keys, [&](std::size_t i) { erased += erase(keys[i]); });
    return erased;
  }

  /// These save the map's writes and ask the pool, unless what is resident gives the answer.
  std::uint64_t size() const { return whole().count(); }
  bool empty() const { return whole().empty(); }
  /// If it throws, it has erased nothing. If it fails half way through values
  /// with owning fields, it ends in the background, and the map's other calls wait for that.
  void clear() {
    if constexpr (kValuesOwn) {
      detail::require_no_write_guard();
      detail::clear_owners(space(), &detail::list_claims<V>);
    } else {
      space().clear();
    }
  }
  /// Gives a copy of each entry that exists throughout, once, in no order. It holds no guard, so
  /// the loop may change the map.
  iterator begin() const { return iterator(cursor()); }
  iterator end() const { return {}; }

  const ObjectSpace& space() const { return detail::once_cleared<V>(space_); }

 private:
  friend detail::StandardMapCalls<HashMap, K, V>;
  friend detail::SetOf<HashMap>;
  using KeyBytes = detail::KeyBytes<K>;
  static constexpr std::size_t kBatchKeys = detail::kBatchKeys;
  static constexpr bool kValuesOwn = detail::HoldsClaims<V>;

  const ObjectSpace& whole() const {
    detail::require_no_write_guard();
    detail::check_may_read_whole(space_);
    return space();
  }
  ObjectScan cursor() const { return whole().scan(); }
  // Returns whether the key was absent.
  bool assign(Key key, Value value) {
    WritePin pin = space().write(KeyBytes(key));
    const bool is_new = !pin.exists();
    detail::assign_pinned<V>(pin, value);
    return is_new;
  }
  // Returns whether the key was present.
  bool erase_stored_if(std::string_view key, FunctionRef<bool(std::string_view value)> should_go) {
    WritePin pin = space().write(key);
    if (!pin.exists()) return false;
    if (should_go(pin.view())) detail::erase_pinned<V>(pin);
    return true;
  }

  // Keeps one to two batches of fetches ahead of the visits.
  template <class Visit>
  void visit_in_batches(std::span<const K> keys, Access access, KeyBatch::Order order,
                        Visit& visit) const {
    std::array<KeyBatch, 2> batches;
    const auto batch_at = [&](std::size_t at) -> KeyBatch& { return batches[at / kBatchKeys % 2]; };
    const auto look_up = [&](std::size_t at) {
      if (at >= keys.size()) return;
      detail::with_key_bytes(keys.subspan(at),
                             [&](auto views) { batch_at(at).look_up(space_, views, access); });
    };
    look_up(0);
    for (std::size_t at = 0; at < keys.size(); at += kBatchKeys) {
      look_up(at + kBatchKeys);
      batch_at(at).visit(order, [&](std::size_t i) { visit(at + i); });
    }
  }
  template <class Visit>
  void for_each_prefetched(std::span<const K> keys, Access access, Visit visit) const {
    visit_in_batches(keys, access, KeyBatch::Order::kAsGiven, visit);
  }
  template <class Change>
  void change_each(std::span<const K> keys, Change change) {
    detail::run_in_steps([&](auto stepped) {
      for_each_prefetched(keys, Access::kNormal, [&](std::size_t i) {
        change(i);
        stepped();
      });
    });
  }

  detail::ContainerSpace space_;
};

template <class K, class V>
FARHEAP_REFUSED("find() gives a guard, not an iterator. Write map.contains(key), or `if (auto value = map.get(key))`")
bool operator==(const ReadGuard<V>&, const detail::EntryIterator<K, V, ObjectScan>&);

}  // namespace farheap
