// An atomic group of writes, as `Heap::atomically` hands it to its body. docs/guides/groups.md is
// the guide.
//
// A group keeps its changes to itself until the body returns. They then appear together, and a
// restart sees all or none of them. If the body throws, nothing changes.
//
// Groups are serializable: each behaves as if no other ran meanwhile. To that end **the body may
// run more than once**, and a call on the group may throw a private exception that starts it again.
// Only the body's own thread or task may use the group.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/map_parts.hpp"
#include "farheap/detail/optional_copy.hpp"
#include "farheap/detail/working_copy.hpp"
#include "farheap/object_space.hpp"
#include "farheap/ptr.hpp"

namespace farheap {

namespace runtime {
class OpenGroup;
class OpenHeap;
}  // namespace runtime

template <class K, class V>
class HashMap;
template <class K, class V>
class OrderedMap;
template <StorableKey K, Storable V>
class ListMap;

/// Owning fields keep a crash protocol of their own, which a group cannot take part in.
template <class T>
concept Groupable = Storable<T> && !detail::HoldsClaims<T>;

class Group {
 public:
  explicit Group(runtime::OpenGroup& open) : open_(open) {}
  Group(const Group&) = delete;
  Group& operator=(const Group&) = delete;
  ~Group() = default;

  /// These throw `NotFound` if the object has been freed.
  template <Groupable T>
  detail::ConstCopy<T> load(Ptr<T> pointer) {
    return Stored<T>::load(existing(read_bytes(pointer.space(), pointer.key())));
  }
  /// The group's own copy, which lasts until the body ends.
  template <Groupable T>
    requires Flat<T>
  T& write(Ptr<T> pointer) {
    return flat<T>(existing(change_bytes(pointer.space(), pointer.key())));
  }
  template <Groupable T>
  void store(Ptr<T> pointer, typename Stored<T>::In value) {
    existing(read_bytes(pointer.space(), pointer.key()));
    put_value<T>(pointer.space(), pointer.key(), value);
  }
  /// Calls `change(T&)`, and returns its result. If `change` writes the same object in another way,
  /// the group throws `UsageError`.
  template <Groupable T, class Change>
  auto update(Ptr<T> pointer, Change&& change) {
    detail::WorkingCopy<T> copy;
    T& value = copy.load(existing(read_bytes(pointer.space(), pointer.key())));
    return change_object(pointer.space(), pointer.key(), value, std::forward<Change>(change));
  }
  template <Groupable T>
  bool exists(Ptr<T> pointer) {
    return !detail::is_of_another_copy(pointer.id()) &&
           read_bytes(pointer.space(), pointer.key()).has_value();
  }
  /// Outside the group, the object does not exist until the body has returned.
  template <Groupable T, class... Arguments>
  Ptr<T> make(Arguments&&... arguments) {
    detail::WorkingCopy<T> copy;
    const T& value = copy.emplace(std::forward<Arguments>(arguments)...);
    std::string scratch;
    return Ptr<T>(make_object(Stored<T>::bytes(value, scratch)));
  }
  /// Remove stored pointers to the object first, or in this group, and no crash can leave them
  /// dangling.
  template <Groupable T>
  void free(Ptr<T> pointer) {
    if (!pointer || detail::is_of_another_copy(pointer.id())) return;
    erase_bytes(pointer.space(), pointer.key());
  }

  /// The same as the map's calls of these names.
  template <class K, Groupable V>
  detail::CopyIfFound<V> get(const HashMap<K, V>& map, typename Stored<K>::In key) {
    std::string scratch;
    const auto bytes = read_bytes(map.space(), detail::bytes_of_key<K>(key, scratch));
    if (!bytes) return std::nullopt;
    return std::optional<V>(std::in_place, Stored<V>::load(*bytes));
  }
  template <class K, Groupable V>
  void put(HashMap<K, V>& map, typename Stored<K>::In key, typename Stored<V>::In value) {
    std::string scratch;
    put_value<V>(map.space(), detail::bytes_of_key<K>(key, scratch), value);
  }
  template <class K, Groupable V, class Change>
  auto update(HashMap<K, V>& map, typename Stored<K>::In key, Change&& change) {
    const std::string own_key = detail::copy_key_bytes<K>(key);
    const auto bytes = read_bytes(map.space(), own_key);
    detail::WorkingCopy<V> copy;
    return change_object(map.space(), own_key, bytes ? copy.load(*bytes) : copy.emplace(),
                         std::forward<Change>(change));
  }
  template <class K, Groupable V>
  bool erase(HashMap<K, V>& map, typename Stored<K>::In key) {
    std::string scratch;
    return erase_bytes(map.space(), detail::bytes_of_key<K>(key, scratch));
  }
  template <class K, class V>
  detail::CopyIfFound<V> get(const OrderedMap<K, V>& map, typename Stored<K>::In key) {
    return map.get_in(*this, key);
  }
  template <class K, class V>
  void put(OrderedMap<K, V>& map, typename Stored<K>::In key, typename Stored<V>::In value) {
    map.put_in(*this, detail::KeyBytes<K>(key), value);
  }
  template <class K, class V, class Change>
  auto update(OrderedMap<K, V>& map, typename Stored<K>::In key, Change&& change) {
    const std::string own_key = detail::copy_key_bytes<K>(key);
    V changed = map.get_in(*this, key).value_or(V{});
    return change_value(
        changed, std::forward<Change>(change), [&] { return map.bytes_in(*this, own_key); },
        [&](const V& value) { map.put_in(*this, own_key, value); });
  }
  template <class K, class V>
  bool erase(OrderedMap<K, V>& map, typename Stored<K>::In key) {
    return map.erase_in(*this, key);
  }
  /// To read a list in the group, use the map's own calls.
  template <class K, class V>
  void push_back(ListMap<K, V>& lists, typename Stored<K>::In key, typename Stored<V>::In value) {
    lists.push_back_in(*this, key, value);
  }

  /// What the typed calls are built on. Each gives nothing, or false, if the object is absent.
  /// The bytes of `read_bytes` last until the group's next call or plain read, and those of
  /// `change_bytes` until the object changes size.
  std::optional<std::string_view> read_bytes(const ObjectSpace& space, std::string_view key);
  std::optional<std::span<char>> change_bytes(const ObjectSpace& space, std::string_view key);
  void put_bytes(const ObjectSpace& space, std::string_view key, std::string_view value);
  /// For a key that has never been used, and so needs no fetch.
  void create_bytes(const ObjectSpace& space, std::string_view key, std::string_view value);
  bool erase_bytes(const ObjectSpace& space, std::string_view key);
  /// Shows the object as the group sees it, but leaves others free to change it afterwards.
  /// `visit` must not call farheap.
  bool peek_bytes(const ObjectSpace& space, std::string_view key,
                  FunctionRef<void(std::string_view)> visit);

 private:
  friend runtime::OpenGroup& unwrap(const Group& group);

  template <class Bytes>
  static Bytes existing(std::optional<Bytes> bytes) {
    if (!bytes) detail::throw_no_object();
    return *bytes;
  }
  template <Flat T>
  static T& flat(std::span<char> bytes) {
    Stored<T>::check({bytes.data(), bytes.size()});
    return *reinterpret_cast<T*>(bytes.data());
  }
  template <class T>
  void put_value(const ObjectSpace& space, std::string_view key, typename Stored<T>::In value) {
    std::string scratch;
    put_bytes(space, key, Stored<T>::bytes(value, scratch));
  }
  template <class T, class Change>
  auto change_object(const ObjectSpace& space, std::string_view key, T& value, Change&& change) {
    return change_value(
        value, std::forward<Change>(change), [&] { return read_bytes(space, key); },
        [&](const T& changed) { put_value<T>(space, key, changed); });
  }
  // `change` has a copy, so storing that would undo whatever else has written the entry meanwhile.
  template <class T, class Change>
  auto change_value(T& value, Change&& change, auto stored_bytes, auto store_value) {
    const std::optional<std::string> before(stored_bytes());
    const auto finish = [&] {
      if (stored_bytes() != before) fail_for_nested_write();
      store_value(value);
    };
    if constexpr (std::is_void_v<std::invoke_result_t<Change, T&>>) {
      std::forward<Change>(change)(value);
      finish();
    } else {
      auto result = std::forward<Change>(change)(value);
      finish();
      return result;
    }
  }
  [[noreturn]] void fail_for_nested_write();
  ObjectId make_object(std::string_view bytes);

  runtime::OpenGroup& open_;
};

namespace detail {

void run_group(runtime::OpenHeap& heap, FunctionRef<void(Group&)> body);

template <class Body>
auto atomically(runtime::OpenHeap& heap, Body& body) {
  using Result = std::remove_cvref_t<std::invoke_result_t<Body&, Group&>>;
  if constexpr (std::is_void_v<Result>) {
    run_group(heap, body);
  } else {
    std::optional<Result> result;
    run_group(heap, [&](Group& group) { result.emplace(body(group)); });
    return std::move(*result);  // NOLINT(bugprone-unchecked-optional-access)
  }
}

}  // namespace detail
}  // namespace farheap
