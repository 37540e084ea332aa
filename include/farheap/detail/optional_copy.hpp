// What `get` gives: a copy of the value, or nothing.
#pragma once

#include <compare>
#include <optional>
#include <type_traits>
#include <utility>

#include "farheap/detail/temporaries.hpp"

namespace farheap::detail {
namespace optional_copies {

/// `get` returns a constant one, which takes no write, and whose `*` gives a copy that a reference
/// or a loop keeps alive. `auto` drops the `const`, and it is then an optional like any other.
template <class T>
class OptionalCopy : public std::optional<T> {
  using Base = std::optional<T>;

 public:
  using Base::Base;
  // NOLINTBEGIN(google-explicit-constructor)
  OptionalCopy(const Base& found) : Base(found) {}
  OptionalCopy(Base&& found) : Base(std::move(found)) {}
  // NOLINTEND(google-explicit-constructor)
  OptionalCopy() = default;

  template <class U = std::conditional_t<std::is_scalar_v<T>, Base, T>>
    requires(!std::is_same_v<std::remove_cvref_t<U>, OptionalCopy> &&
             std::is_assignable_v<Base&, U>)
  OptionalCopy& operator=(U&& value) {
    Base::operator=(std::forward<U>(value));
    return *this;
  }

  // NOLINTBEGIN(bugprone-unchecked-optional-access)
  T& operator*() & { return Base::operator*(); }
  const T& operator*() const& { return Base::operator*(); }
  T&& operator*() && { return std::move(Base::operator*()); }
  ConstCopy<T> operator*() const&& { return Base::value(); }
  T& value() & { return Base::value(); }
  const T& value() const& { return Base::value(); }
  T&& value() && { return std::move(Base::value()); }
  ConstCopy<T> value() const&& { return Base::value(); }
  // NOLINTEND(bugprone-unchecked-optional-access)
};

template <class T>
const std::optional<T>& plain(const std::optional<T>& copy) {
  return copy;  // NOLINT(bugprone-return-const-ref-from-parameter)
}

// These outrank those of `std`, which take a derived class for a value that is present.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define FARHEAP_COMPARISON_OF(op, Left, Right)                                            \
  template <class A, class B>                                                             \
  auto operator op(const Left<A>& a, const Right<B>& b)->decltype(plain(a) op plain(b)) { \
    return plain(a) op plain(b);                                                          \
  }
#define FARHEAP_COMPARISON(op)                           \
  FARHEAP_COMPARISON_OF(op, OptionalCopy, OptionalCopy)  \
  FARHEAP_COMPARISON_OF(op, OptionalCopy, std::optional) \
  FARHEAP_COMPARISON_OF(op, std::optional, OptionalCopy)
// NOLINTEND(bugprone-macro-parentheses)
FARHEAP_COMPARISON(==)
FARHEAP_COMPARISON(!=)
FARHEAP_COMPARISON(<)
FARHEAP_COMPARISON(<=)
FARHEAP_COMPARISON(>)
FARHEAP_COMPARISON(>=)
FARHEAP_COMPARISON(<=>)
#undef FARHEAP_COMPARISON
#undef FARHEAP_COMPARISON_OF

}  // namespace optional_copies

struct OnlyTested {
  explicit operator bool() const;
};

/// A `std::optional<bool>` that was made from a derived class would say whether that has a value.
template <class T>
using CopyIfFound =
    std::conditional_t<std::is_constructible_v<T, OnlyTested> || !std::is_copy_constructible_v<T>,
                       const std::optional<T>, const optional_copies::OptionalCopy<T>>;

template <class Field>
using FieldIfFound = CopyIfFound<std::remove_const_t<FieldCopy<Field>>>;

}  // namespace farheap::detail

namespace std {  // NOLINT(cert-dcl58-cpp)
/// `std::optional hit = map.get(key)` would otherwise wrap the result, and always have a value.
template <class T>
optional(farheap::detail::optional_copies::OptionalCopy<T>)
    -> optional<T>;  // NOLINT(cert-dcl58-cpp)
}  // namespace std

// Older releases lack LWG 3746, and their `<=>` on a class derived from an optional asks for
// itself.
#if defined(_GLIBCXX_RELEASE) && _GLIBCXX_RELEASE < 15
template <class T>
// NOLINTNEXTLINE(cert-dcl58-cpp)
inline constexpr bool std::__is_optional_v<farheap::detail::optional_copies::OptionalCopy<T>> =
    true;
#endif
