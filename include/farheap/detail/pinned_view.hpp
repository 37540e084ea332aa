// What a temporary guard gives, where that is not a copy.
#pragma once

#include <concepts>
#include <cstddef>
#include <iosfwd>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>
#include <version>
#ifdef __cpp_lib_format
#include <format>
#endif

#include "farheap/detail/stand_in.hpp"
#include "farheap/detail/temporaries.hpp"

namespace farheap::detail {

/// A view whose slices are copies, so that they may outlast the pin.
template <class View>
struct CopyingSlices;

template <>
struct CopyingSlices<std::string_view> : std::string_view {
  std::string substr(size_type from = 0, size_type count = npos) const {
    return std::string(std::string_view::substr(from, count));
  }
};

template <class Element>
struct CopyingSlices<std::span<Element>> : std::span<Element> {
  /// It is constant, since a write to it would be lost.
  using Copy = const std::vector<std::remove_const_t<Element>>;

  Copy subspan(std::size_t from, std::size_t count = std::dynamic_extent) const {
    const auto slice = std::span<Element>::subspan(from, count);
    return Copy(slice.begin(), slice.end());
  }
  Copy first(std::size_t count) const { return subspan(0, count); }
  Copy last(std::size_t count) const { return subspan(this->size() - count); }
};

#define FARHEAP_VIEW_OUTLASTS_ITS_GUARD                                          \
  __attribute__((                                                                \
      unavailable("this view could outlast the temporary guard. Name it first: " \
                  "`auto text = *map.find(key)`. Or take a copy with load() or get()")))

#define FARHEAP_ELEMENT_OUTLASTS_ITS_GUARD                                                         \
  FARHEAP_REFUSED(                                                                                 \
      "a reference to this element could outlast the temporary guard. Name it first: `auto guard " \
      "= p.write()`")

/// An unnamed read guard gives a copy of an element, and an unnamed write guard gives none.
#define FARHEAP_ELEMENTS_OF_TEMPORARY(range, is_constant)                                       \
  decltype(auto) operator[](std::size_t index) &&                                               \
      requires(is_constant) { return constant_copy((range)[index]); } decltype(auto) front() && \
      requires(is_constant) { return constant_copy((range).front()); } decltype(auto) back() && \
      requires(is_constant) {                                                                   \
        return constant_copy((range).back());                                                   \
      } FARHEAP_ELEMENT_OUTLASTS_ITS_GUARD void operator[](std::size_t) const&&;                \
  FARHEAP_ELEMENT_OUTLASTS_ITS_GUARD void front() const&&;                                      \
  FARHEAP_ELEMENT_OUTLASTS_ITS_GUARD void back() const&&;

template <class Element>
ConstCopy<Element> constant_copy(const Element& element) {
  return element;
}

#define FARHEAP_FORWARD_TO_VIEW(name)                                                          \
  template <class Slices = CopyingSlices<View>, class... Arguments>                            \
  auto name(Arguments&&... arguments) const                                                    \
      -> decltype(std::declval<const Slices&>().name(std::forward<Arguments>(arguments)...)) { \
    return view_.name(std::forward<Arguments>(arguments)...);                                  \
  }

/// For `*`: a view that has taken over its guard's pin. It does not derive from `View`, since
/// `std::string_view text = *p.read()` would then leave the pin behind.
template <class View, class Pin>
class PinnedView {
  using Element = std::remove_reference_t<decltype(*std::declval<View>().data())>;
  static constexpr bool kIsText = std::is_same_v<View, std::string_view>;

 public:
  using value_type = typename View::value_type;
  using size_type = std::size_t;
  using iterator = typename View::iterator;
  using const_iterator = iterator;

  PinnedView(View view, Pin pin) : view_{view}, pin_(std::move(pin)) {}
  PinnedView(PinnedView&&) noexcept = default;
  PinnedView(const PinnedView&) = delete;
  ~PinnedView() = default;
  FARHEAP_REFUSED(
      "this would only point the view elsewhere. Write p.store(value), or guard.assign(value)")
  PinnedView& operator=(const PinnedView&);

  // NOLINTBEGIN(google-explicit-constructor)
  operator View() const& { return view_; }
  FARHEAP_VIEW_OUTLASTS_ITS_GUARD operator View() const&&;
  template <class To, std::size_t kExtent>
    requires std::constructible_from<std::span<To, kExtent>, View>
  explicit(kExtent != std::dynamic_extent) operator std::span<To, kExtent>() const& {
    return std::span<To, kExtent>(data(), size());
  }
  template <class To, std::size_t kExtent>
    requires std::constructible_from<std::span<To, kExtent>, View>
  FARHEAP_VIEW_OUTLASTS_ITS_GUARD operator std::span<To, kExtent>() const&&;
  // NOLINTEND(google-explicit-constructor)

  iterator begin() const& { return view_.begin(); }
  iterator end() const& { return view_.end(); }
  auto rbegin() const& { return view_.rbegin(); }
  auto rend() const& { return view_.rend(); }
  Element* data() const& { return view_.data(); }
  FARHEAP_VIEW_OUTLASTS_ITS_GUARD iterator begin() const&&;
  FARHEAP_VIEW_OUTLASTS_ITS_GUARD iterator end() const&&;
  FARHEAP_VIEW_OUTLASTS_ITS_GUARD iterator rbegin() const&&;
  FARHEAP_VIEW_OUTLASTS_ITS_GUARD iterator rend() const&&;
  FARHEAP_VIEW_OUTLASTS_ITS_GUARD Element* data() const&&;
  size_type size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  Element& operator[](size_type index) const& { return view_[index]; }
  Element& front() const& { return view_.front(); }
  Element& back() const& { return view_.back(); }
  FARHEAP_ELEMENTS_OF_TEMPORARY(view_, std::is_const_v<Element>)

  FARHEAP_FORWARD_TO_VIEW(at)
  FARHEAP_FORWARD_TO_VIEW(cbegin)
  FARHEAP_FORWARD_TO_VIEW(cend)
  FARHEAP_FORWARD_TO_VIEW(compare)
  FARHEAP_FORWARD_TO_VIEW(contains)
  FARHEAP_FORWARD_TO_VIEW(copy)
  FARHEAP_FORWARD_TO_VIEW(ends_with)
  FARHEAP_FORWARD_TO_VIEW(find)
  FARHEAP_FORWARD_TO_VIEW(find_first_not_of)
  FARHEAP_FORWARD_TO_VIEW(find_first_of)
  FARHEAP_FORWARD_TO_VIEW(find_last_not_of)
  FARHEAP_FORWARD_TO_VIEW(find_last_of)
  FARHEAP_FORWARD_TO_VIEW(first)
  FARHEAP_FORWARD_TO_VIEW(last)
  FARHEAP_FORWARD_TO_VIEW(length)
  FARHEAP_FORWARD_TO_VIEW(rfind)
  FARHEAP_FORWARD_TO_VIEW(size_bytes)
  FARHEAP_FORWARD_TO_VIEW(starts_with)
  FARHEAP_FORWARD_TO_VIEW(subspan)
  FARHEAP_FORWARD_TO_VIEW(substr)

  template <class Text>
    requires kIsText && std::convertible_to<const Text&, View>
  bool operator==(const Text& other) const {
    return View(view_) == View(other);
  }
  template <class Text>
    requires kIsText && std::convertible_to<const Text&, View>
  auto operator<=>(const Text& other) const {
    return View(view_) <=> View(other);
  }
  template <class Traits>
    requires kIsText
  friend auto& operator<<(std::basic_ostream<char, Traits>& out, const PinnedView& text) {
    return out << View(text);
  }

 private:
  CopyingSlices<View> view_;
  Pin pin_;
};

#undef FARHEAP_FORWARD_TO_VIEW
#undef FARHEAP_VIEW_OUTLASTS_ITS_GUARD

/// A copy of a larger value would take too much of a task's stack.
inline constexpr std::size_t kMaxCopiedBytes = 16 << 10;

/// For `*` on a flat value that is to be written, or is too large to copy. It has taken over the
/// pin, and is changed like a `T&`. But it is none, since `auto& x = *p.write()` would write after
/// the guard's end. The compiler's errors show its name.
template <class T, class Pin>
class NameTheGuardForAReference {
 public:
  NameTheGuardForAReference(T& value, Pin pin) : value_(value), pin_(std::move(pin)) {}
  template <MisleadsConditional<std::remove_const_t<T>> Other>
  // NOLINTNEXTLINE(google-explicit-constructor,*-forwarding-reference-overload)
  FARHEAP_NOT_IN_CONDITIONAL NameTheGuardForAReference(Other&&);

  operator std::remove_const_t<T>() const { return value_; }  // NOLINT(google-explicit-constructor)
  // NOLINTBEGIN(*-assign*)
  template <class U = T>
  void operator=(const U& value) && {
    value_ = value;
  }
  template <StandIn U>
  void operator=(U&& value) && {
    value_ = detail::value_of(std::forward<U>(value));
  }
  void operator=(const volatile NameTheGuardForAReference&) volatile& = delete;
  // NOLINTEND(*-assign*)
  ConstCopy<T> operator+=(auto x) && { return value_ += x; }
  ConstCopy<T> operator-=(auto x) && { return value_ -= x; }
  ConstCopy<T> operator*=(auto x) && { return value_ *= x; }
  ConstCopy<T> operator/=(auto x) && { return value_ /= x; }
  ConstCopy<T> operator%=(auto x) && { return value_ %= x; }
  ConstCopy<T> operator&=(auto x) && { return value_ &= x; }
  ConstCopy<T> operator|=(auto x) && { return value_ |= x; }
  ConstCopy<T> operator^=(auto x) && { return value_ ^= x; }
  ConstCopy<T> operator<<=(auto x) && { return value_ <<= x; }
  ConstCopy<T> operator>>=(auto x) && { return value_ >>= x; }
  ConstCopy<T> operator++() && { return ++value_; }
  ConstCopy<T> operator--() && { return --value_; }
  ConstCopy<T> operator++(int) && { return value_++; }
  ConstCopy<T> operator--(int) && { return value_--; }
  // NOLINTNEXTLINE(*-noexcept-swap,*-rvalue-reference-param-not-moved)
  friend void swap(NameTheGuardForAReference&& a, NameTheGuardForAReference&& b) {
    std::ranges::swap(a.value_, b.value_);
  }

  FARHEAP_ELEMENTS_OF_TEMPORARY(value_, std::is_const_v<T>)
  auto begin() &
    requires Iterable<T>
  {
    return value_.begin();
  }
  auto end() &
    requires Iterable<T>
  {
    return value_.end();
  }

 private:
  T& value_;
  Pin pin_;
};

#undef FARHEAP_ELEMENTS_OF_TEMPORARY
#undef FARHEAP_ELEMENT_OUTLASTS_ITS_GUARD

}  // namespace farheap::detail

#if _GLIBCXX_RELEASE >= 12
/// A span's constructor from any range would take a temporary view and leave the pin behind. This
/// turns it off, so that the view's own conversions decide.
template <class View, class Pin>
// NOLINTNEXTLINE(cert-dcl58-cpp,*-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,*-identifier-naming)
inline constexpr bool std::__detail::__is_span<farheap::detail::PinnedView<View, Pin>> = true;
#endif

#ifdef __cpp_lib_format
/// It would otherwise be printed as a list of characters.
template <class Pin>
struct std::formatter<farheap::detail::PinnedView<std::string_view, Pin>>
    : std::formatter<std::string_view> {};
#endif
