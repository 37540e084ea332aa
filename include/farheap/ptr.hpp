// A pointer to a far object.
//
// A `Ptr` is 16 bytes and trivially copyable. It can be stored in far objects, and stays valid
// across restarts. Like a raw pointer it owns nothing: the object lasts until `free()`. Its heap
// must be open in this process. ref.hpp has the calls that reach the object.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <ranges>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/detail/prefetched_visits.hpp"
#include "farheap/object_id.hpp"
#include "farheap/ref.hpp"

namespace farheap {

namespace detail {
/// A borrowed handle to the heap's objects. Throws `UsageError` if it is zero or not open.
ObjectSpace objects_of(std::uint64_t heap);
/// The same, but it throws `NotFound` for an object of another copy.
ObjectSpace objects_of(ObjectId id);
/// Whether the open heap was imported, and its original made this object after the export.
bool is_of_another_copy(ObjectId id);
ReadPin read_object(ObjectId id, Access access);
bool object_exists(ObjectId id);
/// Before a free that no owner makes, so that pointers to the object may be anywhere.
void note_plain_free(ObjectId id);
void prefetch_objects(FunctionRef<bool(ObjectId&)> next, Access access);
}  // namespace detail

template <class T>
class Ptr : public Reference<Ptr<T>, T> {
 public:
  Ptr() = default;
  Ptr(std::nullptr_t) {}  // NOLINT(google-explicit-constructor)
  explicit Ptr(ObjectId id) : id_(id) {}

  explicit operator bool() const { return id_.number != 0; }
  ObjectId id() const { return id_; }
  friend bool operator==(const Ptr& a, const Ptr& b) { return a.id_ == b.id_; }
  friend auto operator<=>(const Ptr& a, const Ptr& b) { return a.id_ <=> b.id_; }

  /// It waits for a free that has been left to the background, if that may be this object's.
  bool exists() const { return detail::object_exists(id_); }
  /// Frees the object and what it owns. It fetches the object only if `T` has owning fields. Remove
  /// stored pointers to it first, or under a write guard that is still open, and no crash can leave
  /// them dangling. Those that are removed later dangle if the free was saved before them, by a
  /// flush or for its room. Freeing twice is harmless.
  void free() const {
    if (!*this || detail::is_of_another_copy(id_)) return;
    detail::note_plain_free(id_);
    if constexpr (detail::HoldsClaims<T>) {
      detail::free_with_owned(id_, &detail::list_claims<T>);
    } else {
      space().erase_last(key());
    }
  }

  ObjectSpace space() const { return detail::objects_of(id_); }
  std::string_view key() const { return id_.key(); }
  ReadPin pin(Access access) const {
    const auto metered = detail::MeteredAccess::through<T>(*this);
    return detail::read_object(id_, access);
  }

 private:
  ObjectId id_;
};

/// Starts fetching a range of pointers' objects, in shared packets. Null pointers are skipped.
template <std::ranges::input_range Pointers>
void prefetch(const Pointers& pointers, Access access = Access::kNormal) {
  auto at = std::ranges::begin(pointers);
  detail::prefetch_objects(
      [&](ObjectId& id) {
        if (at == std::ranges::end(pointers)) return false;
        id = (*at).id();
        ++at;
        return true;
      },
      access);
}

/// Copies of the objects, in order, with their misses overlapped. It throws as `load` does.
template <std::ranges::contiguous_range Pointers>
auto load_many(const Pointers& pointers, Access access = Access::kNormal) {
  constexpr std::size_t kBatchPointers = 64;
  const std::span<const std::ranges::range_value_t<Pointers>> all(pointers);
  std::vector<std::remove_cvref_t<decltype(all[0].load())>> values;
  values.reserve(all.size());
  detail::visit_behind_prefetch(
      all, kBatchPointers, [&](auto some) { farheap::prefetch(some, access); },
      [&](std::size_t i) {
        auto value = all[i].load(access);
        values.push_back(std::move(value));
      });
  return values;
}

}  // namespace farheap

template <class T>
struct std::hash<farheap::Ptr<T>> {
  std::size_t operator()(const farheap::Ptr<T>& pointer) const noexcept {
    return pointer.id().heap ^ pointer.id().number;
  }
};
