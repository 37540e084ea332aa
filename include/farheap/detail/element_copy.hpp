// What `at`, and a constant container's `[]`, `front` and `back`, give in place of a reference.
#pragma once

#include <type_traits>
#include <utility>

#include "farheap/detail/stand_in.hpp"
#include "farheap/detail/temporaries.hpp"

namespace farheap::detail {

/// For a value that a view could point into. It gives out only further copies, so no view or
/// iterator can outlast it. Its name is what the compiler says of a missing member.
template <class T>
class CopyTheValueToUseItsMembers : public StandInBase {
  using Self = CopyTheValueToUseItsMembers;

 public:
  using Element = T;

  CopyTheValueToUseItsMembers(std::in_place_t /*tag*/, const auto& load) : value_(load()) {}
  CopyTheValueToUseItsMembers(const Self&) = default;
  ~CopyTheValueToUseItsMembers() = default;
  Self& operator=(const Self&) = delete;

  // NOLINTBEGIN(google-explicit-constructor,*-forwarding-reference-overload)
  template <MisleadsConditional<T> Other>
  FARHEAP_NOT_IN_CONDITIONAL CopyTheValueToUseItsMembers(Other&&);
  operator T() const& { return value_; }
  operator T() && { return std::move(value_); }
  // NOLINTEND(google-explicit-constructor,*-forwarding-reference-overload)
  ConstCopy<T> load() const& { return value_; }
  ConstCopy<T> load() && { return std::move(value_); }
  template <class Field, class Class>
  FieldCopy<Field> load(Field Class::* field) const {
    return copy_field(value_.*field);
  }
  auto size() const
    requires Iterable<T>
  {
    return value_.size();
  }
  bool empty() const
    requires Iterable<T>
  {
    return value_.empty();
  }
  /// For a range `for`, which names it. `std::begin` would call a member on a temporary too.
  friend auto begin(const Self& copy)
    requires Iterable<T>
  {
    return copy.value_.begin();
  }
  friend auto end(const Self& copy)
    requires Iterable<T>
  {
    return copy.value_.end();
  }
  friend void begin(const Self&&) = delete;
  friend void end(const Self&&) = delete;

 private:
  friend StandInBase;

  const T& held_value() const { return value_; }

  T value_;
};

template <class T>
concept MayBeViewed = Iterable<T> || may_hold_range<T>();

template <class T>
using ElementCopy =
    std::conditional_t<MayBeViewed<T>, CopyTheValueToUseItsMembers<T>, ConstCopy<T>>;

/// Of what `load()` gives, which may be too large to copy twice on a task's stack.
template <class T>
[[gnu::always_inline]] inline ElementCopy<T> element_copy(const auto& load) {
  if constexpr (MayBeViewed<T>) {
    return {std::in_place, load};
  } else {
    return load();
  }
}

}  // namespace farheap::detail
