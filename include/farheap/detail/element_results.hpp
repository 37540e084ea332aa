// What a function of an element returns, in a view.
//
// A container's iterators give temporaries, so a reference or a view into the element would outlast
// it. `std::views::transform`, `keys` and `values` are made to copy what such a reference names, as
// an iterator would. The rest is refused, and so is a class that could hide a view.
#pragma once

#include <any>
#include <concepts>
#include <cstddef>
#include <functional>
#include <iterator>
#include <memory>
#include <ranges>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>

#include "farheap/detail/addresses.hpp"
#include "farheap/detail/iterator_copy.hpp"
#include "farheap/detail/stand_in.hpp"
#include "farheap/detail/temporaries.hpp"
#include "farheap/storable.hpp"

/// Says that a class never points into what it was made from, so a `views::transform` over a far
/// container may return it. It goes inside the class or after it.
// NOLINTNEXTLINE(*-macro-usage)
#define FARHEAP_HOLDS_NO_VIEW(...) \
  static_assert(                   \
      sizeof(::farheap::detail::Declares<::farheap::detail::ViewsIn<__VA_ARGS__>, void>) != 0)

namespace farheap::detail {

/// Whether a value of type `T` may have a `Part` in it. Any bytes may be viewed as characters.
/// `Outer` has the types that it lies within, which end the search in a recursive one.
template <class T, class Part, class... Outer>
consteval bool may_contain() {
  if constexpr (std::is_same_v<T, Part> || std::is_base_of_v<Part, T>) {
    return true;
  } else if constexpr ((std::is_same_v<T, Outer> || ...)) {
    return false;
  } else if constexpr (kFormOf<T> != Form::kWhole) {
    return []<class... Each>(TypeList<Each...>) {
      return (may_contain<std::remove_cv_t<Each>, Part, T, Outer...>() || ...);
    }(PartsOf<T>{});
  } else if constexpr (std::is_scalar_v<T>) {
    return sizeof(T) == 1 && sizeof(Part) == 1 && !std::is_same_v<T, bool> && !std::is_enum_v<T>;
  } else {
    return may_hide_range<T>() || (sizeof(Part) > 1 && sizeof(Part) <= sizeof(T));
  }
}

/// What `FARHEAP_HOLDS_NO_VIEW` puts its note on.
template <class T>
struct ViewsIn {};

template <class T>
concept SaysItHoldsNoView = requires { typename NoteOn<ViewsIn<T>>; };

/// What a class of the standard library's may hold, and what an adaptor holds beside its base.
template <class T>
struct HeldBy {
  using All = TypeList<>;
  using AfterFirst = TypeList<>;
};
template <template <class...> class Wrapper, class First, class... Rest>
struct HeldBy<Wrapper<First, Rest...>> {
  using All = TypeList<First, Rest...>;
  using AfterFirst = TypeList<Rest...>;
};

/// The iterator that this one reads through, as a `std::sregex_iterator` does. Otherwise `void`.
template <class T>
struct InnerIterator : std::type_identity<void> {};
template <template <class...> class Adaptor, class First, class... Rest>
  requires std::input_iterator<First>
struct InnerIterator<Adaptor<First, Rest...>> : std::type_identity<First> {};

/// For a class that cannot be taken apart. One with a `Codec` outlasts what it was decoded from.
template <class T>
consteval bool may_hide_view() {
  // GCC 12 cannot probe a closure, which is told by its having no assignment.
  if constexpr (std::is_trivially_copyable_v<T> && std::is_move_assignable_v<T>) {
    return holds_address<T>();
  } else {
    return sizeof(T) >= sizeof(void*) && !HasCodec<T> && !IsVouchedFor<T> && !is_library_type<T>();
  }
}

template <class Result, class T, class... Outer>
consteval bool may_refer_into();

template <class T, class... Outer, class... Result>
consteval bool any_may_refer_into(TypeList<Result...> /*results*/) {
  return (may_refer_into<Result, T, Outer...>() || ...);
}

/// Whether a `Result` may refer into a constant `T`, or to its stand-in. `Outer` is as above.
template <class Result, class T, class... Outer>
consteval bool may_refer_into() {
  using Plain = std::remove_cvref_t<Result>;
  // NOLINTBEGIN(bugprone-branch-clone): the order of the tests matters.
  if constexpr (std::is_reference_v<Result>) {
    if constexpr (requires { sizeof(Plain); } &&
                  (std::is_const_v<std::remove_reference_t<Result>> ||
                   std::is_rvalue_reference_v<Result>)) {
      return StandIn<Plain> || std::is_base_of_v<T, Plain> || may_contain<T, Plain>();
    } else {
      return false;
    }
  } else if constexpr ((std::is_scalar_v<T> && sizeof(T) == 1) ||
                       (std::is_same_v<Plain, Outer> || ...) || SaysItHoldsNoView<Plain>) {
    return false;
  } else if constexpr (std::is_pointer_v<Plain>) {
    return std::is_same_v<Plain, const void*> ||
           may_refer_into<std::add_lvalue_reference_t<std::remove_pointer_t<Plain>>, T>();
  } else if constexpr (!std::is_same_v<std::unwrap_reference_t<Plain>, Plain>) {
    return may_refer_into<std::unwrap_reference_t<Plain>, T>();
  } else if constexpr (std::is_scalar_v<T>) {
    // A number is mostly an index, and a range or a class then leads into some other table.
    return any_may_refer_into<T, Plain, Outer...>(PartsOf<Plain>{});
  } else if constexpr (std::is_void_v<Plain> || std::is_scalar_v<Plain>) {
    return false;
  } else if constexpr (!requires { sizeof(Plain); } || std::is_same_v<Plain, std::any>) {
    return true;  // As is the argument of a `std::function`.
  } else if constexpr (std::ranges::view<Plain> &&
                       requires(Plain view) { std::move(view).base(); }) {
    using Base = decltype(std::declval<Plain>().base());
    return (!std::is_rvalue_reference_v<Base> && may_refer_into<Base, T>()) ||  // Or it owns that.
           any_may_refer_into<T, Plain, Outer...>(typename HeldBy<Plain>::AfterFirst{});
  } else if constexpr (std::ranges::borrowed_range<Plain>) {
    return may_refer_into<std::ranges::iterator_t<Plain>, T>();
  } else if constexpr (std::input_iterator<Plain>) {
    return may_refer_into<std::iter_reference_t<Plain>, T>() ||
           may_refer_into<typename InnerIterator<Plain>::type, T>();
  } else if constexpr (kFormOf<Plain> != Form::kWhole) {
    return any_may_refer_into<T, Plain, Outer...>(PartsOf<Plain>{});
  } else if constexpr (spelling<Plain>().find("T = std::") != std::string_view::npos) {
    return !std::is_empty_v<Plain> &&
           any_may_refer_into<T, Plain, Outer...>(typename HeldBy<Plain>::All{});
  } else {
    return may_hide_view<Plain>();
  }
  // NOLINTEND(bugprone-branch-clone)
}

/// Whether it is a far container, or a view over one.
template <class Range>
consteval bool is_over_container() {
  if constexpr (requires { typename std::ranges::iterator_t<Range>::GivesTemporaries; }) {
    return true;
  } else if constexpr (requires(Range& range) { std::move(range).base(); }) {
    return is_over_container<std::remove_reference_t<decltype(std::declval<Range>().base())>>();
  } else if constexpr (requires { typename std::ranges::iterator_t<Range>::iterator_type; }) {
    using Adapted = typename std::ranges::iterator_t<Range>::iterator_type;
    return is_over_container<std::ranges::subrange<Adapted, std::unreachable_sentinel_t>>();
  } else {
    return false;
  }
}

template <class Function, class Argument>
struct CallResult
    : std::type_identity<decltype(std::declval<Function&>()(std::declval<Argument>()))> {};
template <class Type, class Class, class Argument>
struct CallResult<Type Class::*, Argument> : std::invoke_result<Type Class::*, Argument> {};

template <class View, class Function>
using ResultOver = typename CallResult<Function, std::ranges::range_reference_t<View>>::type;

template <class View>
concept GivesCopies =
    !std::is_reference_v<std::ranges::range_reference_t<View>> && is_over_container<View>();

template <class View, class Function>
concept MayDangleOver =
    !requires { typename Function::CopiesItsResult; } && GivesCopies<View> &&
    may_refer_into<ResultOver<View, Function>, std::ranges::range_value_t<View>>();

template <std::size_t kIndex>
struct PartAt {
  const auto& operator()(const auto& tuple) const { return std::get<kIndex>(tuple); }
};

/// Whether a standard container's element could be written through its result.
template <class Function>
inline constexpr bool kGivesPart = std::is_member_object_pointer_v<Function>;
template <std::size_t kIndex>
inline constexpr bool kGivesPart<PartAt<kIndex>> = true;

template <class Function>
struct CopyOfResult {
  using CopiesItsResult = void;

  template <class Element>
  decltype(auto) operator()(Element&& element) const {
    return copy(std::invoke(function, detail::value_of(std::forward<Element>(element))));
  }
  template <class Result>
  static decltype(auto) copy(const Result& result) {
    struct Place {
      auto load() const { return copy_field(*field); }
      const Result* field;
    };
    return iterator_copy<decltype(copy_field(result)), kGivesPart<Function>>(
        Place{std::addressof(result)});
  }

  mutable Function function;
};

template <class View, class Function>
class CopyingView : public std::ranges::transform_view<View, CopyOfResult<Function>> {
  static_assert(std::is_reference_v<ResultOver<View, Function>>,
                "this function's result may point into a copy of the element, which ends first. "
                "Return a value, such as a std::string or std::tuple(a, b). If it is a class "
                "with no view in it, say so with `FARHEAP_HOLDS_NO_VIEW(Class);`");

 public:
  CopyingView() = default;
  CopyingView(View view, Function function)
      : std::ranges::transform_view<View, CopyOfResult<Function>>(std::move(view),
                                                                  {std::move(function)}) {}
};

/// A tuple that a function has made is not constant, and is a temporary over any container.
template <class View>
concept GivesCopiesOfElements =
    GivesCopies<View> && std::is_const_v<std::ranges::range_reference_t<View>>;

template <class View, std::size_t kIndex>
class PartsView : public CopyingView<View, PartAt<kIndex>> {
 public:
  PartsView() = default;
  explicit PartsView(View view) : CopyingView<View, PartAt<kIndex>>(std::move(view), {}) {}
};

}  // namespace farheap::detail

// NOLINTBEGIN(cert-dcl58-cpp)
template <template <class...> class View, class... Arguments, class Function>
  requires farheap::detail::MayDangleOver<View<Arguments...>, Function>
class std::ranges::transform_view<View<Arguments...>, Function>
    : public farheap::detail::CopyingView<View<Arguments...>, Function> {
 public:
  using farheap::detail::CopyingView<View<Arguments...>, Function>::CopyingView;
};

template <class Iterator, class End, std::ranges::subrange_kind kKind, class Function>
  requires farheap::detail::MayDangleOver<std::ranges::subrange<Iterator, End, kKind>, Function>
class std::ranges::transform_view<std::ranges::subrange<Iterator, End, kKind>, Function>
    : public farheap::detail::CopyingView<std::ranges::subrange<Iterator, End, kKind>, Function> {
 public:
  using farheap::detail::CopyingView<std::ranges::subrange<Iterator, End, kKind>,
                                     Function>::CopyingView;
};

template <template <class...> class View, class... Arguments, std::size_t kIndex>
  requires farheap::detail::GivesCopiesOfElements<View<Arguments...>>
class std::ranges::elements_view<View<Arguments...>, kIndex>
    : public farheap::detail::PartsView<View<Arguments...>, kIndex> {
 public:
  using farheap::detail::PartsView<View<Arguments...>, kIndex>::PartsView;
};

template <class Iterator, class End, std::ranges::subrange_kind kKind, std::size_t kIndex>
  requires farheap::detail::GivesCopiesOfElements<std::ranges::subrange<Iterator, End, kKind>>
class std::ranges::elements_view<std::ranges::subrange<Iterator, End, kKind>, kIndex>
    : public farheap::detail::PartsView<std::ranges::subrange<Iterator, End, kKind>, kIndex> {
 public:
  using farheap::detail::PartsView<std::ranges::subrange<Iterator, End, kKind>, kIndex>::PartsView;
};
// NOLINTEND(cert-dcl58-cpp)
