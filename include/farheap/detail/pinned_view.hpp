// What a temporary guard gives, where that is not a copy.
#pragma once

#include <concepts>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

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

template <class Element>
ConstCopy<Element> element_of_temporary(const Element& element) {
  return element;
}
template <class Element>
  requires(!std::is_const_v<Element>)
Element& element_of_temporary(Element& element) {
  static_assert(!LoopMayDangleIn<std::tuple<Element>>,
                "a loop over a part of this element would outlast the temporary guard. Name it "
                "first: `auto guard = p.write()`");
  return element;
}

/// For `->`.
template <class View>
struct ViewArrow {
  const CopyingSlices<View>* operator->() const { return &view; }

  CopyingSlices<View> view;
};

/// For `*`: a view that has taken over its guard's pin.
template <class View, class Pin>
class PinnedView : public CopyingSlices<View> {
 public:
  PinnedView(View view, Pin pin) : CopyingSlices<View>{view}, pin_(std::move(pin)) {}

  decltype(auto) operator[](std::size_t index) const& { return View::operator[](index); }
  decltype(auto) front() const& { return View::front(); }
  decltype(auto) back() const& { return View::back(); }
  decltype(auto) operator[](std::size_t index) && { return element_of_temporary((*this)[index]); }
  decltype(auto) front() && { return element_of_temporary(View::front()); }
  decltype(auto) back() && { return element_of_temporary(View::back()); }

 private:
  Pin pin_;
};

/// A copy of a larger value would take too much of a task's stack.
inline constexpr std::size_t kMaxCopiedBytes = 16 << 10;

/// For `*` on a flat value that is to be written, or is too large to copy. It has taken over the
/// pin, and is changed like a `T&`. But it is none, since `auto& x = *p.write()` would write after
/// the guard's end. The compiler's errors show its name.
template <class T, class Pin>
class NameTheGuardForAReference {
 public:
  NameTheGuardForAReference(T& value, Pin pin) : value_(value), pin_(std::move(pin)) {}

  operator std::remove_const_t<T>() const { return value_; }  // NOLINT(google-explicit-constructor)
  // NOLINTNEXTLINE(misc-unconventional-assign-operator,*-c-copy-assignment-signature)
  void operator=(const T& value) && { value_ = value; }
  T operator+=(auto x) && { return value_ += x; }
  T operator-=(auto x) && { return value_ -= x; }
  T operator*=(auto x) && { return value_ *= x; }
  T operator/=(auto x) && { return value_ /= x; }
  T operator%=(auto x) && { return value_ %= x; }
  T operator&=(auto x) && { return value_ &= x; }
  T operator|=(auto x) && { return value_ |= x; }
  T operator^=(auto x) && { return value_ ^= x; }
  T operator<<=(auto x) && { return value_ <<= x; }
  T operator>>=(auto x) && { return value_ >>= x; }
  T operator++() && { return ++value_; }
  T operator--() && { return --value_; }
  T operator++(int) && { return value_++; }
  T operator--(int) && { return value_--; }
  // NOLINTNEXTLINE(*-noexcept-swap,*-rvalue-reference-param-not-moved)
  friend void swap(NameTheGuardForAReference&& a, NameTheGuardForAReference&& b) {
    std::ranges::swap(a.value_, b.value_);
  }

  decltype(auto) operator[](std::size_t index) && { return element_of_temporary(value_[index]); }
  decltype(auto) front() && { return element_of_temporary(value_.front()); }
  decltype(auto) back() && { return element_of_temporary(value_.back()); }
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

}  // namespace farheap::detail
