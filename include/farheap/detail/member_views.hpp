// Makes `sequence | std::views::transform(&T::member)` give the members by value.
//
// A sequence's iterators give temporaries, so the standard view would return references into copies
// that have ended.
#pragma once

#include <concepts>
#include <functional>
#include <ranges>
#include <type_traits>
#include <utility>

namespace farheap::detail {

/// Whether it is a sequence, or a view over one.
template <class Range>
consteval bool is_over_sequence() {
  if constexpr (requires { typename std::ranges::iterator_t<Range>::GivesTemporaries; }) {
    return true;
  } else if constexpr (requires(Range& range) { std::move(range).base(); }) {
    return is_over_sequence<std::remove_reference_t<decltype(std::declval<Range>().base())>>();
  } else if constexpr (requires { typename std::ranges::iterator_t<Range>::iterator_type; }) {
    using Adapted = typename std::ranges::iterator_t<Range>::iterator_type;
    return is_over_sequence<std::ranges::subrange<Adapted, std::unreachable_sentinel_t>>();
  } else {
    return false;
  }
}

template <class View, class Class>
concept GivesTemporariesOf =
    !std::is_reference_v<std::ranges::range_reference_t<View>> &&
    std::derived_from<std::ranges::range_value_t<View>, Class> && is_over_sequence<View>();

template <class Member>
struct CopyOfMember {
  template <class Element>
  std::remove_cvref_t<std::invoke_result_t<Member, Element>> operator()(Element&& element) const {
    return std::invoke(member, std::forward<Element>(element));
  }

  Member member;
};

}  // namespace farheap::detail

template <class View, class Type, class Class>
  requires farheap::detail::GivesTemporariesOf<View, Class>
class std::ranges::transform_view<View, Type Class::*>  // NOLINT(cert-dcl58-cpp)
    : public std::ranges::transform_view<View, farheap::detail::CopyOfMember<Type Class::*>> {
  using Copying = std::ranges::transform_view<View, farheap::detail::CopyOfMember<Type Class::*>>;

 public:
  transform_view() = default;
  transform_view(View view, Type Class::* member) : Copying(std::move(view), {member}) {}
};
