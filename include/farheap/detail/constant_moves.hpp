// `at`, `get` and iterators give constant copies, and `std::move` of a constant only copies it. So
// the element would keep its owning fields' objects, and free them when it is erased.
#pragma once

// These move constants rightly, and must not see the overload below.
#include <algorithm>
#include <array>
#include <functional>
#include <iterator>
#include <memory>
#include <optional>
#include <ranges>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "farheap/detail/owning_types.hpp"
#include "farheap/detail/stand_in.hpp"

#define FARHEAP_MOVE_WOULD_COPY                                                                \
  FARHEAP_REFUSED(                                                                             \
      "std::move would only copy these owning fields. Take the element with a pop, take() or " \
      "swap, or move from it inside update(). For a copy, leave out std::move")

namespace farheap::detail {

template <class T>
class CopyTheValueToUseItsMembers;

template <class T>
inline constexpr bool kMovesByCopying = false;
template <class T>
  requires std::is_class_v<T> && requires { sizeof(T); }
inline constexpr bool kMovesByCopying<const T> = HoldsClaims<T> || kMovesByCopying<T>;
template <class T>
inline constexpr bool kMovesByCopying<CopyTheValueToUseItsMembers<T>> = HoldsClaims<T>;

template <class Iterator>
concept GivesCopiesOfOwners =
    requires { typename Iterator::GivesTemporaries; } && HoldsClaims<std::iter_value_t<Iterator>>;

namespace for_std {
template <class T>
  requires kMovesByCopying<std::remove_reference_t<T>>
FARHEAP_MOVE_WOULD_COPY std::remove_reference_t<T>&& move(T&&) noexcept;
template <class Iterator, class Out>
  requires GivesCopiesOfOwners<Iterator>
FARHEAP_MOVE_WOULD_COPY Out move(Iterator, Iterator, Out);
template <class Iterator>
  requires GivesCopiesOfOwners<Iterator>
FARHEAP_MOVE_WOULD_COPY std::move_iterator<Iterator> make_move_iterator(Iterator);
}  // namespace for_std

}  // namespace farheap::detail

#undef FARHEAP_MOVE_WOULD_COPY

namespace std {  // NOLINT(cert-dcl58-cpp)
using farheap::detail::for_std::make_move_iterator;
using farheap::detail::for_std::move;
}  // namespace std
