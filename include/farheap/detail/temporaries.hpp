// What a temporary guard, stand-in or iterator may give out.
//
// A reference into a temporary ends with the expression, and `->` cannot tell whether its result
// will be kept. So `->` is refused, and the other calls give constant copies.
#pragma once

#include <array>
#include <concepts>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/as_bytes.hpp"
#include "farheap/detail/parts.hpp"

/// A call of the function is an error, with this advice.
#define FARHEAP_REFUSED(advice) __attribute__((unavailable(advice)))

#define FARHEAP_NO_ARROW                                                                      \
  FARHEAP_REFUSED(                                                                            \
      "a reference from this could outlast what it refers to. Read one field with "           \
      "x.load(&T::field), and write with update(). Or name a guard or a copy: `auto guard = " \
      "p.read()`, `T x = c[i]`")

#define FARHEAP_NOT_ON_A_TEMPORARY                                                                \
  __attribute__((                                                                                 \
      unavailable("this type may hold an array, string or container, and a loop over that "       \
                  "would outlast the temporary. Read one field with x.load(&T::field), or write " \
                  "with update(). Or name it first")))

namespace farheap::detail {

inline constexpr bool kLoopsKeepTemporaries = __cpp_range_based_for >= 202211L;

/// A copy that takes no assignment, since that would not reach the container.
template <class T>
using ConstCopy = std::conditional_t<std::is_scalar_v<T>, T, const T>;

template <class T>
concept Iterable = std::is_array_v<T> || requires(const T& value) { value.begin(); };

/// A class that cannot be taken apart may hide a range, unless it is the size of one number, or is
/// a small value of the standard library's or ours, such as a time or a pointer.
template <class T>
consteval bool may_hide_range() {
  if constexpr (std::is_scalar_v<T>) {
    return false;
  } else if constexpr (std::is_union_v<T> || !CopiesAsBytes<T>) {
    return true;
  } else {
    constexpr bool kIsOneNumber = sizeof(T) == alignof(T) && sizeof(T) <= sizeof(double);
    return !kIsOneNumber && spelling<T>().find("T = std::") == std::string_view::npos &&
           !requires(const T& pointer) { pointer.id().heap; };
  }
}

/// Whether a part of `T`, at any depth, may be a range.
template <class T>
consteval bool may_hold_range() {
  if constexpr (kFormOf<T> == Form::kWhole) {
    return may_hide_range<std::remove_cv_t<T>>();
  } else {
    return []<class... Part>(TypeList<Part...>) {
      return ([] {
        if constexpr (Iterable<Part>) {
          return true;
        } else {
          return may_hold_range<Part>();
        }
      }() || ...);
    }(PartsOf<T>{});
  }
}

/// Whether a loop could outlast the temporary that its range is a part of.
template <class T>
concept LoopMayDangleIn = !kLoopsKeepTemporaries && may_hold_range<T>();

template <class Field>
auto copy_field(const Field& field) {
  if constexpr (std::is_array_v<Field>) {
    std::array<decltype(copy_field(field[0])), std::extent_v<Field>> copy;
    for (std::size_t i = 0; i < copy.size(); ++i) copy[i] = copy_field(field[i]);
    return copy;
  } else {
    return field;
  }
}

template <class Field>
using FieldCopy = ConstCopy<decltype(copy_field(std::declval<const Field&>()))>;

}  // namespace farheap::detail
