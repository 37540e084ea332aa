// What the classes that stand for an element's value have in common.
//
// A stand-in names its `Element` type, converts to that, and has `load()`. Those of classes compare
// and print through the element's own operators. Those of numbers do so through the conversion.
#pragma once

#include <compare>
#include <concepts>
#include <iosfwd>
#include <optional>
#include <type_traits>
#include <utility>

#include "farheap/detail/temporaries.hpp"

#define FARHEAP_NOT_ONCE_NAMED                                                              \
  FARHEAP_REFUSED(                                                                          \
      "c[i] is no reference, so it cannot be kept or passed on. Read with `T x = c[i]` or " \
      "c.at(i), and write with `c[i] = x` or c.update(i, change)")

/// Clang's `?:` ignores a constructor that is deleted.
#define FARHEAP_NOT_IN_CONDITIONAL \
  FARHEAP_REFUSED("no value converts to an element. Take a copy of the element: `T(c[i])`")

namespace farheap::detail {

namespace stand_ins {
/// Each stand-in derives from this, which brings it the operators below, and befriends it.
struct StandInBase {
  template <class Self>
  static auto value(Self&& self) -> decltype(std::forward<Self>(self).held_value()) {
    return std::forward<Self>(self).held_value();
  }
};
}  // namespace stand_ins
using stand_ins::StandInBase;

template <class U>
concept StandIn = std::is_base_of_v<StandInBase, std::remove_cvref_t<U>>;

template <class U>
concept StandInForClass = StandIn<U> && !std::is_scalar_v<typename std::remove_cvref_t<U>::Element>;

/// One that works only unnamed, and has been given a name.
template <class U>
concept KeptStandIn = StandIn<U> && !requires { StandInBase::value(std::declval<U>()); };

/// A stand-in's value, or any other operand as it is.
template <class U>
  requires(!KeptStandIn<U>)
decltype(auto) value_of(U&& operand) {
  if constexpr (StandIn<U>) {
    return StandInBase::value(std::forward<U>(operand));
  } else {
    return std::forward<U>(operand);
  }
}

/// In `test ? stand_in : other`, the stand-in would be cut down to the other's kind of number, or
/// would turn the other into a temporary copy. A refused constructor from it makes that ambiguous.
template <class Other, class T>
concept MisleadsConditional =
    (std::is_scalar_v<T> && std::is_scalar_v<std::remove_reference_t<Other>> &&
     !std::is_same_v<std::remove_cvref_t<Other>, T>) ||
    (std::is_lvalue_reference_v<Other> && std::is_base_of_v<std::remove_cvref_t<Other>, T>);

namespace stand_ins {

// The two for optionals outrank those of `std`, which take a stand-in for a value that is present.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define FARHEAP_COMPARISON(op)                                                           \
  template <class A, class B>                                                            \
    requires(StandInForClass<A> || StandInForClass<B>) && requires {                     \
      detail::value_of(std::declval<A>()) op detail::value_of(std::declval<B>());        \
    }                                                                                    \
  auto operator op(A&& a, B&& b) {                                                       \
    return detail::value_of(std::forward<A>(a)) op detail::value_of(std::forward<B>(b)); \
  }                                                                                      \
  template <template <class...> class S, class A, class... Rest, class B>                \
    requires StandIn<S<std::optional<A>, Rest...>>                                       \
  auto operator op(const S<std::optional<A>, Rest...>& a, const std::optional<B>& b)     \
      ->decltype(detail::value_of(a) op b) {                                             \
    return detail::value_of(a) op b;                                                     \
  }                                                                                      \
  template <template <class...> class S, class A, class... Rest, class B>                \
    requires StandIn<S<std::optional<B>, Rest...>>                                       \
  auto operator op(const std::optional<A>& a, const S<std::optional<B>, Rest...>& b)     \
      ->decltype(a op detail::value_of(b)) {                                             \
    return a op detail::value_of(b);                                                     \
  }                                                                                      \
  template <class A, class B>                                                            \
    requires(KeptStandIn<A> || KeptStandIn<B>)                                           \
  FARHEAP_NOT_ONCE_NAMED bool operator op(A&&, B&&);
// NOLINTEND(bugprone-macro-parentheses)
FARHEAP_COMPARISON(==)
FARHEAP_COMPARISON(!=)
FARHEAP_COMPARISON(<)
FARHEAP_COMPARISON(<=)
FARHEAP_COMPARISON(>)
FARHEAP_COMPARISON(>=)
FARHEAP_COMPARISON(<=>)
#undef FARHEAP_COMPARISON

template <class Char, StandInForClass U>
  requires requires(std::basic_ostream<Char>& out) { out << detail::value_of(std::declval<U>()); }
std::basic_ostream<Char>& operator<<(std::basic_ostream<Char>& out, U&& element) {
  return out << detail::value_of(std::forward<U>(element));
}

}  // namespace stand_ins
}  // namespace farheap::detail
