// What an iterator gives: a constant copy of its element.
//
// A loop names the copy, and an algorithm keeps it while it uses a projection's result, so a struct
// comes as it is. Numbers, strings and collections need more.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <version>
#ifdef __cpp_lib_format
#include <format>
#endif

#include "farheap/detail/stand_in.hpp"
#include "farheap/detail/temporaries.hpp"

#define FARHEAP_ITERATORS_ONLY_READ                                                          \
  FARHEAP_REFUSED(                                                                           \
      "iterators only read. Write with `c[i] = x`, update() or update_chunks(), and run an " \
      "algorithm that writes inside rearrange(). For a copy to change, write `T x`")

#define FARHEAP_NO_ARROW_ON_ITERATOR \
  FARHEAP_REFUSED("an iterator gives a copy. Name it first: `const auto& x = *it`")

#define FARHEAP_OUTLASTS_THE_COPY                                                             \
  FARHEAP_REFUSED(                                                                            \
      "this could outlast the iterator's copy of the element. Name it first: `const auto& x " \
      "= *it`, or `for (const auto& x : c)`")

namespace farheap::detail {

/// A bare number cannot be constant, so `for (auto&& x : v) x += 1` would write nothing.
template <class T>
class ReadOnlyNumber : public StandInBase {
  using Self = ReadOnlyNumber;

 public:
  using Element = T;

  ReadOnlyNumber(std::in_place_t /*tag*/, T value) : value_(value) {}
  ReadOnlyNumber(const Self&) = default;
  ~ReadOnlyNumber() = default;
  Self& operator=(const Self&) & = default;

  // NOLINTBEGIN(google-explicit-constructor,*-forwarding-reference-overload,*-assign*)
  template <MisleadsConditional<T> Other>
  FARHEAP_NOT_IN_CONDITIONAL ReadOnlyNumber(Other&&);
  operator T() const { return value_; }
  FARHEAP_ITERATORS_ONLY_READ void operator=(const auto&) const&;
  // NOLINTEND(google-explicit-constructor,*-forwarding-reference-overload,*-assign*)
  FARHEAP_ITERATORS_ONLY_READ void operator+=(const auto&) const;
  FARHEAP_ITERATORS_ONLY_READ void operator-=(const auto&) const;
  FARHEAP_ITERATORS_ONLY_READ void operator*=(const auto&) const;
  FARHEAP_ITERATORS_ONLY_READ void operator/=(const auto&) const;
  FARHEAP_ITERATORS_ONLY_READ void operator++() const;
  FARHEAP_ITERATORS_ONLY_READ void operator--() const;
  FARHEAP_ITERATORS_ONLY_READ void operator++(int) const;
  FARHEAP_ITERATORS_ONLY_READ void operator--(int) const;

  T load() const { return value_; }

 private:
  friend StandInBase;

  const T& held_value() const { return value_; }

  T value_;
};

// NOLINTBEGIN(bugprone-macro-parentheses)
#define FARHEAP_ONCE_NAMED(name)                                                           \
  template <class Base = T, class... Arguments>                                            \
  auto name(Arguments&&... arguments)& -> decltype(std::declval<Base&>().name(             \
      std::forward<Arguments>(arguments)...)) {                                            \
    return Base::name(std::forward<Arguments>(arguments)...);                              \
  }                                                                                        \
  template <class Base = T, class... Arguments>                                            \
  auto name(Arguments&&... arguments) const& -> decltype(std::declval<const Base&>().name( \
      std::forward<Arguments>(arguments)...)) {                                            \
    return Base::name(std::forward<Arguments>(arguments)...);                              \
  }
#define FARHEAP_REFUSED_UNTIL_NAMED(name) \
  FARHEAP_ONCE_NAMED(name)                \
  FARHEAP_OUTLASTS_THE_COPY typename T::const_iterator name() const&&;
#define FARHEAP_COPIED_UNTIL_NAMED(name)                                                  \
  FARHEAP_ONCE_NAMED(name)                                                                \
  template <class Base = T, class... Arguments>                                           \
  auto name(Arguments&&... arguments)                                                     \
      const&& -> ConstCopy<std::remove_cvref_t<decltype(std::declval<const Base&>().name( \
          std::forward<Arguments>(arguments)...))>> {                                     \
    return Base::name(std::forward<Arguments>(arguments)...);                             \
  }
// NOLINTEND(bugprone-macro-parentheses)

/// A string, array or collection that gives out no view or iterator until it has a name. Otherwise
/// `for (std::string_view name : names)` would read freed memory.
template <class T>
class CopiedRange : public T {
 public:
  using T::T;
  using T::operator=;
  CopiedRange(std::in_place_t /*tag*/, T value) : T(std::move(value)) {}

  // NOLINTBEGIN(google-explicit-constructor)
  operator std::string_view() const&
    requires std::is_convertible_v<T, std::string_view>
  {
    return static_cast<const T&>(*this);
  }
  FARHEAP_OUTLASTS_THE_COPY operator std::string_view() const&&
    requires std::is_convertible_v<T, std::string_view>;
  /// It ties with a span's constructor from any range.
  template <class To, std::size_t kExtent>
    requires std::is_convertible_v<const T&, std::span<To, kExtent>>
  FARHEAP_OUTLASTS_THE_COPY operator std::span<To, kExtent>() const&&;
  // NOLINTEND(google-explicit-constructor)

  FARHEAP_REFUSED_UNTIL_NAMED(begin)
  FARHEAP_REFUSED_UNTIL_NAMED(end)
  FARHEAP_REFUSED_UNTIL_NAMED(cbegin)
  FARHEAP_REFUSED_UNTIL_NAMED(cend)
  FARHEAP_REFUSED_UNTIL_NAMED(rbegin)
  FARHEAP_REFUSED_UNTIL_NAMED(rend)
  FARHEAP_REFUSED_UNTIL_NAMED(crbegin)
  FARHEAP_REFUSED_UNTIL_NAMED(crend)
  FARHEAP_REFUSED_UNTIL_NAMED(data)
  FARHEAP_REFUSED_UNTIL_NAMED(c_str)
  FARHEAP_COPIED_UNTIL_NAMED(front)
  FARHEAP_COPIED_UNTIL_NAMED(back)
  FARHEAP_COPIED_UNTIL_NAMED(at)
  FARHEAP_COPIED_UNTIL_NAMED(operator[])
};

#undef FARHEAP_COPIED_UNTIL_NAMED
#undef FARHEAP_REFUSED_UNTIL_NAMED
#undef FARHEAP_ONCE_NAMED

template <class T>
concept ArrayOrCollection = kFormOf<T> == Form::kArray || kFormOf<T> == Form::kCollection;

/// `kMutable` says that a standard container's iterator could be written through.
template <class T, bool kMutable>
using IteratorCopy = ConstCopy<
    std::conditional_t<ArrayOrCollection<T>, CopiedRange<T>,
                       std::conditional_t<kMutable && std::is_scalar_v<T>, ReadOnlyNumber<T>, T>>>;

template <class T, bool kMutable>
[[gnu::always_inline]] inline IteratorCopy<T, kMutable> iterator_copy(const auto& place) {
  if constexpr (std::is_same_v<IteratorCopy<T, kMutable>, ConstCopy<T>>) {
    return place.load();
  } else {
    return IteratorCopy<T, kMutable>(std::in_place, place.load());
  }
}

}  // namespace farheap::detail

#undef FARHEAP_OUTLASTS_THE_COPY
#undef FARHEAP_ITERATORS_ONLY_READ

// NOLINTBEGIN(cert-dcl58-cpp)
template <class Element, std::size_t kSize>
struct std::tuple_size<farheap::detail::CopiedRange<std::array<Element, kSize>>>
    : std::integral_constant<std::size_t, kSize> {};
template <std::size_t kIndex, class Element, std::size_t kSize>
struct std::tuple_element<kIndex, farheap::detail::CopiedRange<std::array<Element, kSize>>>
    : std::type_identity<Element> {};

/// For `std::ranges::count(longs, 2)`.
template <class T, class U, template <class> class A, template <class> class B>
  requires std::is_arithmetic_v<T> && std::is_arithmetic_v<U>
struct std::basic_common_reference<farheap::detail::ReadOnlyNumber<T>, U, A, B>
    : std::common_type<T, U> {};
template <class T, class U, template <class> class A, template <class> class B>
  requires std::is_arithmetic_v<T> && std::is_arithmetic_v<U>
struct std::basic_common_reference<U, farheap::detail::ReadOnlyNumber<T>, A, B>
    : std::common_type<T, U> {};

#ifdef __cpp_lib_format
template <class T>
struct std::formatter<farheap::detail::ReadOnlyNumber<T>> : std::formatter<T> {};
/// It would otherwise be printed as a list of characters.
template <>
struct std::formatter<farheap::detail::CopiedRange<std::string>> : std::formatter<std::string> {};
#endif
// NOLINTEND(cert-dcl58-cpp)
