// Compares stand-ins for elements of a class type. Numbers and enumerations compare through the
// conversion instead.
#pragma once

#include <compare>
#include <concepts>
#include <type_traits>
#include <utility>

namespace farheap::detail {

struct ElementRefBase {};

template <class U>
concept NotElementRef = !std::derived_from<U, ElementRefBase>;

template <class U>
concept RefToClass = !NotElementRef<std::remove_cvref_t<U>> &&
                     std::is_class_v<typename std::remove_cvref_t<U>::Element>;

/// A stand-in reads according to whether it is constant, and whether it is a temporary.
template <class U>
decltype(auto) value_of(U&& operand) {
  if constexpr (NotElementRef<std::remove_cvref_t<U>>) {
    return std::as_const(operand);
  } else {
    return std::forward<U>(operand).load();
  }
}

template <class U>
using ValueOf = const std::remove_reference_t<decltype(value_of(std::declval<U>()))>&;

/// `a <=> b`, or the same from `<` for a type that has only that.
template <class A, class B>
  requires requires(const A& a, const B& b) { a < b&& b < a; }
auto three_way(const A& a, const B& b) {
  if constexpr (std::three_way_comparable_with<A, B>) {
    return a <=> b;
  } else if (a < b) {
    return std::weak_ordering::less;
  } else {
    return b < a ? std::weak_ordering::greater : std::weak_ordering::equivalent;
  }
}

// The compiler supplies the other order of operands.
template <RefToClass A, class B>
  requires requires(ValueOf<A> a, ValueOf<B> b) { a == b; }
bool operator==(A&& a, B&& b) {
  return value_of(std::forward<A>(a)) == value_of(std::forward<B>(b));
}

template <RefToClass A, class B>
  requires requires(ValueOf<A> a, ValueOf<B> b) { three_way(a, b); }
auto operator<=>(A&& a, B&& b) {
  return three_way(value_of(std::forward<A>(a)), value_of(std::forward<B>(b)));
}

}  // namespace farheap::detail
