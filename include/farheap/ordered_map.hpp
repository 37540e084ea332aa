// A concurrent far map that keeps its keys in the order of their `operator<`.
//
// Every call is thread-safe and atomic for its key. A lookup takes
// at most one round trip while the tree's inner nodes are resident, which are under 1% of it for
// small keys. Keys may have `kMaxKeyBytes`, and values `kMaxOrderedValueBytes`.
// detail/standard_map_calls.hpp has `[]`, `at` and the other calls of the standard maps.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/detail/container_handle.hpp"
#include "farheap/detail/handle.hpp"
#include "farheap/detail/key_checks.hpp"
#include "farheap/detail/map_parts.hpp"
#include "farheap/detail/optional_copy.hpp"
#include "farheap/detail/standard_map_calls.hpp"
#include "farheap/detail/tree.hpp"
#include "farheap/detail/typed_bytes.hpp"
#include "farheap/group.hpp"

namespace farheap {

template <class K, class V>
class OrderedMap : public detail::StandardMapCalls<OrderedMap<K, V>, K, V> {
 public:
  using key_type = K;
  using mapped_type = V;
  using value_type = std::pair<K, V>;
  /// `const K&`, or a view for strings and vectors. `Value` likewise.
  using Key = typename Stored<K>::In;
  using Value = typename Stored<V>::In;
  using iterator = detail::EntryIterator<K, V, detail::TreeScan>;
  using const_iterator = iterator;
  class Range;

  /// An empty handle, to assign to. Its calls throw `UsageError`.
  OrderedMap() = default;
  FARHEAP_CONTAINER_HANDLE(OrderedMap)  // Pass a reference, or share(), which shares the data.
  /// Get one from `Heap::root` or `Heap::temporary`.
  explicit OrderedMap(ObjectSpace space) : space_(std::move(space)), tree_(open_tree(space_)) {
    static_assert(Groupable<K> && Groupable<V>, "an OrderedMap cannot own objects; use a Ptr");
    static_assert(!Flat<V> || sizeof(V) <= kMaxOrderedValueBytes, "too large a value; use a Ptr");
    static_assert(detail::HasStockLess<K> == detail::HasStockLess<int>,
                  "keys are ordered by their operator<, and this one's std::less is never called. "
                  "Remove that, or wrap the key in a struct whose operator< calls it");
  }
  static std::string type_tag() {
    return "OrderedMap<" + farheap::type_tag<K>() + "," + farheap::type_tag<V>() + ">";
  }

  detail::CopyIfFound<V> get(Key key, Access access = Access::kNormal) const {
    return detail::try_load<V>([&](auto take) { tree_->get(KeyBytes(key), access, take); });
  }
  /// A copy of one field. That of an array is a `std::array`.
  template <class Field, class Class>
  detail::FieldIfFound<Field> get(Key key, Field Class::* field,
                                  Access access = Access::kNormal) const {
    const auto value = get(key, access);
    if (!value) return std::nullopt;
    return std::make_optional(detail::copy_field((*value).*field));
  }
  bool contains(Key key) const {
    return tree_->get(KeyBytes(key), Access::kNormal, [](std::string_view) {});
  }
  /// Inserts or overwrites.
  void put(Key key, Value value) { assign(key, value); }
  using detail::StandardMapCalls<OrderedMap, K, V>::insert;
  using detail::StandardMapCalls<OrderedMap, K, V>::erase;
  /// Returns false, and changes nothing, if the key is present.
  bool insert(Key key, Value value) {
    std::string scratch;
    const Edit edit{Edit::Kind::kPut, Stored<V>::bytes(value, scratch)};
    return !tree_->edit(KeyBytes(key), [&](Old old) { return old ? Edit{} : edit; });
  }
  /// Calls `change(V&)` on the value, or on `V{}` if the key is absent, and returns its result. If
  /// anything throws, the entry is as it was. `change` must not use the map. It is called again if
  /// its result splits a leaf, and meanwhile the map is cleared or an equivalent key with other
  /// bytes is written.
  template <class Change>
  auto update(Key key, Change change) {
    using Result = std::remove_cvref_t<std::invoke_result_t<Change&, V&>>;
    if constexpr (std::is_void_v<Result>) {
      rewrite(key, change);
    } else {
      std::optional<Result> result;
      rewrite(key, [&](V& value) { result.emplace(change(value)); });
      return std::move(*result);  // NOLINT(bugprone-unchecked-optional-access)
    }
  }
  /// Returns whether the key was present.
  bool erase(Key key) {
    return tree_->edit(KeyBytes(key), [](Old) { return Edit{Edit::Kind::kErase, {}}; });
  }
  /// Erases the entry, and returns its value.
  std::optional<V> take(Key key) {
    std::optional<V> value;
    tree_->edit(KeyBytes(key), [&](Old old) {
      if (old) value.emplace(Stored<V>::load(*old));
      return Edit{Edit::Kind::kErase, {}};
    });
    return value;
  }

  /// Starts fetching the keys' leaves in shared packets. It waits only for remote inner nodes.
  void prefetch(std::span<const K> keys, Access access = Access::kNormal) const {
    detail::for_each_key_batch(keys, [&](auto views) { tree_->prefetch(views, access); });
  }
  detail::ConstCopy<std::vector<std::optional<V>>> get_many(std::span<const K> keys,
                                                            Access access = Access::kNormal) const {
    std::vector<std::optional<V>> values;
    values.reserve(keys.size());
    for (std::size_t i = 0; i < keys.size(); ++i) {
      if (i % kBatchKeys == 0)
        prefetch(keys.subspan(i, std::min(kBatchKeys, keys.size() - i)), access);
      auto value = get(keys[i], access);
      values.push_back(std::move(value));
    }
    return values;
  }
  /// These act on the leaf that the key belongs in. A leaf that is not local is saved.
  bool is_local(Key key) const { return tree_->is_local(KeyBytes(key)); }
  void evict(Key key) const { tree_->evict(KeyBytes(key)); }

  std::uint64_t size() const { return tree_->size(); }
  bool empty() const { return size() == 0; }
  /// Removes every entry at one instant. A crash leaves all of them or none.
  void clear() { tree_->clear(); }

  /// All entries, for `Range`'s calls to narrow or reverse.
  Range range() const { return Range(*this); }
  /// From `low`, and up to but without `high`.
  Range range(Key low, Key high) const { return range().from(low).before(high); }
  iterator begin() const { return range().begin(); }
  iterator end() const { return {}; }
  /// The first entry that is not below the key, and the first that is above it.
  iterator lower_bound(Key key) const { return range().from(key).begin(); }
  iterator upper_bound(Key key) const { return range().after(key).begin(); }
  /// An iterator with a copy of the entry, or one that equals `end()`.
  iterator find(Key key) const {
    Range rest = range().from(key);
    rest.range_.is_lookup = true;
    iterator found = rest.begin();
    if (found == end() || is_less(KeyBytes(key), KeyBytes(found->first))) return {};
    return found;
  }

  const ObjectSpace& space() const { return space_; }

 private:
  friend class Group;
  friend detail::StandardMapCalls<OrderedMap, K, V>;
  friend detail::SetOf<OrderedMap>;
  using Edit = detail::TreeEdit;
  using Old = std::optional<std::string_view>;
  using KeyBytes = detail::KeyBytes<K>;
  static constexpr std::size_t kBatchKeys = detail::kBatchKeys;
  template <class T>
  static constexpr auto kWidth = static_cast<std::uint16_t>(Flat<T> ? sizeof(T) : 0);

  static bool is_less(std::string_view a, std::string_view b) {
    if constexpr (std::is_same_v<K, std::string>) {
      return a < b;
    } else {
      return Stored<K>::load(a) < Stored<K>::load(b);
    }
  }

  static auto open_tree(const ObjectSpace& space) {
    const detail::TreeShape shape{&is_less, kWidth<K>, kWidth<V>};
    detail::if_order_may_differ<K>(space, [&] { detail::check_tree_order(space, shape); });
    return detail::Tree::open(space, shape);
  }

  detail::TreeScan cursor() const { return range().cursor(); }
  // Returns whether the key was absent.
  bool assign(Key key, Value value) {
    std::string scratch;
    const Edit edit{Edit::Kind::kPut, Stored<V>::bytes(value, scratch)};
    return !tree_->edit(KeyBytes(key), [&](Old) { return edit; });
  }
  // Returns whether the key was present.
  bool erase_stored_if(std::string_view key, FunctionRef<bool(std::string_view value)> should_go) {
    return tree_->edit(key, [&](Old old) {
      return old && should_go(*old) ? Edit{Edit::Kind::kErase, {}} : Edit{};
    });
  }
  void rewrite(Key key, FunctionRef<void(V&)> change) {
    std::optional<V> value;
    std::string scratch;
    tree_->update(detail::copy_key_bytes<K>(key), [&](Old old) {
      change(old ? value.emplace(Stored<V>::load(*old)) : value.emplace());
      return Edit{Edit::Kind::kPut, Stored<V>::bytes(*value, scratch)};
    });
  }

  std::optional<V> get_in(Group& group, Key key) const {
    return detail::try_load<V>([&](auto take) { tree_->get(group, KeyBytes(key), take); });
  }
  std::optional<std::string> bytes_in(Group& group, std::string_view key) const {
    std::optional<std::string> bytes;
    tree_->get(group, key, [&](std::string_view stored) { bytes = stored; });
    return bytes;
  }
  void put_in(Group& group, std::string_view key, Value value) {
    std::string scratch;
    tree_->edit(group, key, {Edit::Kind::kPut, Stored<V>::bytes(value, scratch)});
  }
  bool erase_in(Group& group, Key key) {
    return tree_->edit(group, KeyBytes(key), {Edit::Kind::kErase, {}});
  }

  detail::ContainerSpace space_;
  detail::Handle<detail::Tree> tree_;
};

/// A loop gives a copy of each entry that is in the range throughout, once and in order. It holds
/// no guard, so it may change the map, and it sees every write that ends before it reaches the
/// key. Leaves are fetched ahead, further as the loop goes on.
template <class K, class V>
class OrderedMap<K, V>::Range {
 public:
  /// Each replaces one end. `from` and `through` include the key.
  Range from(Key key) const { return with(&detail::TreeRange::low, key, true); }
  Range after(Key key) const { return with(&detail::TreeRange::low, key, false); }
  Range before(Key key) const { return with(&detail::TreeRange::high, key, false); }
  Range through(Key key) const { return with(&detail::TreeRange::high, key, true); }
  /// The same entries, in the opposite order.
  Range reversed() const {
    Range other = *this;
    other.range_.reversed = !range_.reversed;
    return other;
  }

  iterator begin() const { return iterator(cursor()); }
  iterator end() const { return {}; }
  detail::CopyIfFound<value_type> front() const {
    const iterator first = begin();
    return first == end() ? std::nullopt : std::optional(*first);
  }
  detail::CopyIfFound<value_type> back() const { return reversed().front(); }

 private:
  friend class OrderedMap;
  friend detail::SetOf<OrderedMap>;
  explicit Range(const OrderedMap& map) : space_(map.space()), tree_(map.tree_) {}
  detail::TreeScan cursor() const { return {space_, tree_, range_}; }
  Range with(std::optional<detail::TreeBound> detail::TreeRange::* end, Key key,
             bool inclusive) const {
    Range other = *this;
    other.range_.*end = detail::TreeBound{std::string(std::string_view(KeyBytes(key))), inclusive};
    return other;
  }

  ObjectSpace space_;
  detail::Handle<detail::Tree> tree_;
  detail::TreeRange range_;
};

}  // namespace farheap
