// What a function of an element returns, in a view or as a projection.
//
// A sequence's iterators give temporaries, so a reference or a view into the element would outlast
// it. `std::views::transform` is made to copy what such a reference names. The rest is refused.
#pragma once

#include <concepts>
#include <cstddef>
#include <functional>
#include <iterator>
#include <memory>
#include <ranges>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/element_comparisons.hpp"
#include "farheap/detail/temporaries.hpp"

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

/// Whether a `Result` may refer into a constant `T`, or to its stand-in. `Outer` is as above.
template <class Result, class T, class... Outer>
consteval bool may_refer_into() {
  using Plain = std::remove_cvref_t<Result>;
  // NOLINTBEGIN(bugprone-branch-clone): the order of the tests matters.
  if constexpr (std::is_reference_v<Result>) {
    if constexpr (std::is_object_v<Plain> && (std::is_const_v<std::remove_reference_t<Result>> ||
                                              std::is_rvalue_reference_v<Result>)) {
      return !NotElementRef<Plain> || may_contain<T, Plain>();
    } else {
      return false;
    }
  } else if constexpr (std::is_scalar_v<T> || (std::is_same_v<Plain, Outer> || ...)) {
    return false;
  } else if constexpr (std::is_pointer_v<Plain>) {
    return may_refer_into<std::add_lvalue_reference_t<std::remove_pointer_t<Plain>>, T>();
  } else if constexpr (!std::is_same_v<std::unwrap_reference_t<Plain>, Plain>) {
    return may_refer_into<std::unwrap_reference_t<Plain>, T>();
  } else if constexpr (std::ranges::view<Plain> &&
                       requires(Plain view) { std::move(view).base(); }) {
    using Base = decltype(std::declval<Plain>().base());
    return !std::is_rvalue_reference_v<Base> && may_refer_into<Base, T>();  // Or the view owns it.
  } else if constexpr (std::ranges::borrowed_range<Plain>) {
    return may_refer_into<std::ranges::range_reference_t<Plain>, T>();
  } else if constexpr (std::input_iterator<Plain>) {
    return may_refer_into<std::iter_reference_t<Plain>, T>();
  } else {
    return []<class... Part>(TypeList<Part...>) {
      return (may_refer_into<Part, T, Plain, Outer...>() || ...);
    }(PartsOf<Plain>{});
  }
  // NOLINTEND(bugprone-branch-clone)
}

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

template <class Function, class Argument>
struct CallResult
    : std::type_identity<decltype(std::declval<Function&>()(std::declval<Argument>()))> {};
template <class Type, class Class, class Argument>
struct CallResult<Type Class::*, Argument> : std::invoke_result<Type Class::*, Argument> {};

template <class View, class Function>
using ResultOver = typename CallResult<Function, std::ranges::range_reference_t<View>>::type;

template <class View, class Function>
concept MayDangleOver =
    !requires { typename Function::CopiesItsResult; } &&
    !std::is_reference_v<std::ranges::range_reference_t<View>> && is_over_sequence<View>() &&
    may_refer_into<ResultOver<View, Function>, std::ranges::range_value_t<View>>();

/// Reads like a stand-in, but converts to a reference that lasts as long as it does. A stand-in's
/// own conversion would end inside a function that passes it on, as `std::bind_front`'s does.
template <class T>
struct LoadedElement : ElementRefBase {
  using Element = T;

  operator const T&() const { return value; }  // NOLINT(google-explicit-constructor)
  const T& operator*() const { return value; }
  const T* operator->() const { return std::addressof(value); }
  T load() const { return value; }
  auto load(auto field) const { return copy_field(value.*field); }

  T value;
};

template <class Ref>
using LoadedFrom = LoadedElement<typename std::remove_cvref_t<Ref>::Element>;

/// One that returns the stand-in needs it, since it may be written through.
template <class Function, class Ref>
concept ReadsLoadedElement =
    !NotElementRef<std::remove_cvref_t<Ref>> &&
    NotElementRef<std::remove_cvref_t<typename CallResult<Function, Ref>::type>> &&
    std::invocable<Function&, const LoadedFrom<Ref>&>;

template <class Function>
struct CopyOfResult {
  using CopiesItsResult = void;

  template <class Element>
  decltype(auto) operator()(Element&& element) const {
    if constexpr (std::is_member_pointer_v<Function>) {
      return copy(std::invoke(function, std::forward<Element>(element)));
    } else if constexpr (ReadsLoadedElement<Function, Element>) {
      const LoadedFrom<Element> loaded{{}, std::forward<Element>(element).load()};
      return copy(function(loaded));
    } else {
      // With no std::invoke, a stand-in's conversion lasts until the result is copied.
      return copy(function(std::forward<Element>(element)));
    }
  }
  /// A stand-in stays constant, so that it can be written through.
  template <class Result>
  static auto copy(const Result& result) -> ConstCopy<decltype(copy_field(result))> {
    return copy_field(result);
  }

  mutable Function function;
};

template <class View, class Function>
class CopyingView : public std::ranges::transform_view<View, CopyOfResult<Function>> {
  static_assert(std::is_reference_v<ResultOver<View, Function>>,
                "this function's result may point into a copy of the element, which ends first. "
                "Return a value, such as a std::string or std::tuple(a, b)");

 public:
  CopyingView() = default;
  CopyingView(View view, Function function)
      : std::ranges::transform_view<View, CopyOfResult<Function>>(std::move(view),
                                                                  {std::move(function)}) {}
};

/// Whether it takes a conversion of a stand-in: it is no template, or it binds what may be none.
template <class Function>
consteval bool converts_its_argument() {
  if constexpr (!std::is_same_v<std::unwrap_reference_t<Function>, Function>) {
    return converts_its_argument<std::remove_cvref_t<std::unwrap_reference_t<Function>>>();
  } else {
    return std::is_function_v<std::remove_pointer_t<Function>> || requires {
      &Function::operator();
    } || spelling<Function>().find("T = std::_Bind") != std::string_view::npos;
  }
}

/// That conversion ends inside `std::invoke`.
template <class Function, class Ref>
concept DanglesInInvoke =
    !NotElementRef<std::remove_cvref_t<Ref>> &&
    converts_its_argument<std::remove_cvref_t<Function>>() &&
    std::invocable<Function, const typename std::remove_cvref_t<Ref>::Element&> &&
    may_refer_into<typename CallResult<Function, Ref>::type,
                   typename std::remove_cvref_t<Ref>::Element>();

/// What such a function is said to return. A view does not mind, but a projection's constraints
/// ask for its common type with the true result.
template <class Function>
struct DanglingResult {};

template <class Function>
struct RefusedProjection {
  static_assert(!std::is_same_v<Function, Function>,
                "this function's result may point into a copy of the element, which ends first. "
                "Return a value, such as a std::string or std::tuple(a, b), or pass &T::member");
};

template <class Ref>
struct Unconverted : Ref {
  FARHEAP_REFUSED(
      "this function's result may point into a copy of the element, which ends first. Return a "
      "value, or pass the element on as `*element`")
  operator typename Ref::Element() const;  // NOLINT(google-explicit-constructor)
};

/// Whether a generic function converts its stand-in shows only in its body. To deduce the result of
/// this, the compiler compiles that body for a stand-in that refuses to convert.
template <class Function, class Ref>
auto refuse_conversions([[maybe_unused]] std::remove_reference_t<Function>* function,
                        [[maybe_unused]] const Unconverted<Ref>* element) {
  if constexpr (requires { (*function)(std::move(*element)); }) {
    static_cast<void>((*function)(std::move(*element)));
  }
  return std::false_type();
}

/// It is false, or an error.
template <class Function, class Ref, class Plain = std::remove_cvref_t<Ref>>
concept DanglesInItsBody =
    !NotElementRef<Plain> && std::is_class_v<typename Plain::Base::Element> &&
    std::is_class_v<std::remove_cvref_t<Function>> &&
    !converts_its_argument<std::remove_cvref_t<Function>>() &&
    NotElementRef<std::remove_cvref_t<typename CallResult<Function, Ref>::type>> &&
    may_refer_into<typename CallResult<Function, Ref>::type, typename Plain::Element>() &&
    decltype(refuse_conversions<Function, Plain>(nullptr, nullptr))::value;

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

template <class Function, class Ref>
  requires farheap::detail::DanglesInInvoke<Function, Ref>
struct std::invoke_result<Function, const Ref>
    : std::type_identity<farheap::detail::DanglingResult<Function>> {};

template <class Function, class Ref>
  requires farheap::detail::DanglesInInvoke<Function, Ref> ||
           farheap::detail::DanglesInItsBody<Function, const Ref>
struct std::invoke_result<Function, const Ref&&> : farheap::detail::RefusedProjection<Function> {};

// Every algorithm asks for these traits of its projection.
#if _GLIBCXX_RELEASE < 14
template <class Iterator, class Function>
  requires farheap::detail::DanglesInItsBody<Function&, std::iter_reference_t<Iterator>>
struct std::indirectly_readable_traits<std::projected<Iterator, Function>> {};
#else
template <class Projected>
  requires farheap::detail::DanglesInItsBody<
      typename Projected::__projected_Proj&,
      std::iter_reference_t<typename Projected::__projected_Iter>>
struct std::indirectly_readable_traits<Projected> {};
#endif

template <class Result, class Function>
struct std::common_type<Result, farheap::detail::DanglingResult<Function>>
    : farheap::detail::RefusedProjection<Function> {};
// NOLINTEND(cert-dcl58-cpp)
