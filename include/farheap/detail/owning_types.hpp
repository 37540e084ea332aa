// Which types hold owning fields, and which hold them where the library could not reach them.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <ranges>
#include <type_traits>

#include "farheap/detail/parts.hpp"
#include "farheap/object_id.hpp"

namespace farheap {
template <class T>
struct Codec;
}

namespace farheap::detail {

template <class T>
concept MayHaveParts = std::is_class_v<T> || std::is_union_v<T> || std::is_array_v<T>;

/// An owning field lists itself.
template <class T>
concept ListsOwned = requires(const T& value) { value.for_each_owned([](const auto&) {}); };

/// `Outer` are the types that enclose `T`, which end the search in a recursive type.
template <class T, class... Outer>
consteval bool has_owning_fields() {
  using Plain = std::remove_cv_t<std::remove_all_extents_t<T>>;
  if constexpr (std::is_class_v<Plain> && !(std::is_same_v<Plain, Outer> || ...)) {
    if constexpr (ListsOwned<Plain>) {
      return true;
    } else if constexpr (kFormOf<Plain> != Form::kWhole) {
      return []<class... Types>(TypeList<Types...>) {
        return (has_owning_fields<Types, Plain, Outer...>() || ...);
      }(PartsOf<Plain>{});
    } else if constexpr (std::ranges::input_range<const Plain>) {
      return has_owning_fields<std::ranges::range_value_t<const Plain>, Plain, Outer...>();
    }
  }
  return false;
}

template <class T>
concept HoldsClaims = has_owning_fields<T>();

/// A base of every owning field. Two objects of one class never share an address, so a class with
/// one anywhere in it, private or not, cannot be laid over a row of them.
struct OwnerMark {};

template <class T>
concept IsOnlyAField = std::is_base_of_v<OwnerMark, T> && sizeof(T) == sizeof(ObjectId);

/// An empty class of `kBytes`, with a mark at every `kStride`.
template <std::size_t kStride, std::size_t kBytes, int kWhich = 0>
struct RowOfMarks : RowOfMarks<kStride, kBytes / 2, 0>, RowOfMarks<kStride, kBytes / 2, 1> {};
template <std::size_t kStride, int kWhich>
struct alignas(kStride) RowOfMarks<kStride, kStride, kWhich> : OwnerMark {};

/// A longer row would take the compiler too long.
inline constexpr std::size_t kMostMarks = 4096;

template <class T, std::size_t kStride = std::min(alignof(T), alignof(ObjectId))>
struct OverMarks : RowOfMarks<kStride, std::min(std::bit_ceil(sizeof(T)), kMostMarks* kStride)> {
  T value;
};

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Winvalid-offsetof"
template <class T>
inline constexpr bool kHasOwnerMark = __builtin_offsetof(OverMarks<T>, value) != 0;
#pragma GCC diagnostic pop

template <class T>
concept LeavesOwnedToCollect = requires { requires Codec<T>::kLeavesOwnedToCollect; };

struct AnyVisitor {
  void operator()(const auto& /*field*/) const {}
};
template <class Class, class Result, class Visit>
Class* class_of_list(Result (Class::*)(Visit) const);
template <class Class, class Result, class Visit>
Class* class_of_list(Result (Class::*)(Visit) const&);

/// Whether its `for_each_owned` is that of a base, beside which it has room for another field.
template <class T>
consteval bool outgrows_inherited_list() {
  if constexpr (requires { detail::class_of_list(&T::template for_each_owned<AnyVisitor>); }) {
    using Base = std::remove_pointer_t<decltype(detail::class_of_list(
        &T::template for_each_owned<AnyVisitor>))>;
    // A member may lie in the padding at the end of its base.
    constexpr std::size_t kRoom =
        sizeof(T) - sizeof(Base) + alignof(Base) - (std::is_empty_v<Base> ? 0 : 1);
    return !std::is_same_v<Base, T> && kRoom >= sizeof(ObjectId);
  }
  return false;
}

/// Whether the type may have an owning field that `for_each_owning_field` would not visit.
template <class T, class... Outer>
consteval bool hides_owning_field() {
  if constexpr (MayHaveParts<T> && !(std::is_same_v<T, Outer> || ...)) {
    if constexpr (ListsOwned<T>) {
      return outgrows_inherited_list<T>();
    } else if constexpr (kFormOf<T> != Form::kWhole) {
      return []<class... Types>(TypeList<Types...>) {
        return (hides_owning_field<std::remove_cv_t<Types>, T, Outer...>() || ...);
      }(PartsOf<T>{});
    } else if constexpr (requires { requires sizeof(T) >= sizeof(ObjectId); }) {
      return kHasOwnerMark<T> && !HoldsClaims<T>;
    }
  }
  return false;
}

/// A base of each `Stored`.
template <class T>
struct ShowsOwningFields {
  static_assert(
      !hides_owning_field<std::remove_cv_t<T>>(),
      "a class in this type hides an owning field, which would not own its object once stored. "
      "List its fields with `void for_each_owned(auto visit) const { visit(field_); }`. "
      "A derived class needs its own, which also calls that of its base");
};

}  // namespace farheap::detail
