// Visits the fields of a plain struct, with no help from its author.
//
// Fields are counted by trying initialisers, and reached by a structured binding. A binding of the
// wrong size is a hard error, so `Reflectable` admits only the types for which the count is sure.
#pragma once

#include <cstddef>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/field_arity.hpp"

namespace farheap::detail {

inline constexpr std::size_t kUncounted = kMaxFields + 1;

/// Text that ends with `T = `, the type, and `]`.
template <class T>
consteval auto spelling() {
  return std::string_view(__PRETTY_FUNCTION__);
}

/// Whether `T` is a class or enumeration with no name, as an anonymous union is.
template <class T>
consteval bool is_unnamed() {
  if constexpr (std::is_class_v<T> || std::is_union_v<T> || std::is_enum_v<T>) {
    // GCC writes `<unnamed union>`, and Clang `(anonymous union at FILE:LINE:COLUMN)`.
    const std::string_view text = spelling<T>();
    return text.ends_with("<unnamed union>]") || text.ends_with("<unnamed struct>]") ||
           text.ends_with("<unnamed class>]") || text.ends_with("<unnamed enum>]") ||
           text.ends_with(")]");
  } else {
    return false;
  }
}

template <class T>
concept UnnamedClass = !std::is_enum_v<T> && is_unnamed<T>();

// Initialisers, for unevaluated use only.
// NOLINTBEGIN(google-explicit-constructor)
struct AnyField {
  template <class Field>
  operator Field() const&&;
  template <class Field>
  operator Field&() const&;
};

template <template <class, class> class Test, class T>
struct FieldIf {
  template <class Field>
    requires Test<Field, T>::value
  operator Field() const;

 private:
  // Without this, the compiler would go on to try the first field of the field. Clang would too if
  // it were deleted.
  template <class Field>
    requires(!Test<Field, T>::value)
  operator Field() const;
};
// NOLINTEND(google-explicit-constructor)

/// Only a field whose constructor takes anything takes this.
struct Inconvertible {};

/// Whether the base or field at this position passes the test. An array's first element stands in
/// for it.
template <class T, std::size_t kAt, template <class, class> class Test>
concept FieldPasses = Arity<kAt>::template kTakes<T, FieldIf<Test, T>> &&
                      !Arity<kAt>::template kTakes<T, Inconvertible>;

template <class Field, class T>
struct IsUnnamed : std::bool_constant<UnnamedClass<Field>> {};
template <class Field, class T>
struct IsBase : std::is_base_of<Field, T> {};
template <class Field, class T>
struct IsEmptyBase : std::conjunction<std::is_base_of<Field, T>, std::is_empty<Field>> {};

template <class T, std::size_t kCount>
concept TakesMoreBraces = (kCount < kMaxFields) && Arity<kCount + 1>::template kTakes<T>;

/// Counts bases and fields with empty braces, of which an array takes one pair.
template <class T, std::size_t kAt = 0, std::size_t kBases = 0>
consteval std::size_t count_with_braces() {
  if constexpr (!FieldPasses<T, kAt, IsUnnamed>) {
    if constexpr (!TakesMoreBraces<T, kAt>) {
      if (!Arity<kAt>::template kTakes<T, AnyField>) return kAt - kBases;
    } else if constexpr (kAt != kBases || !FieldPasses<T, kAt, IsBase>) {
      return count_with_braces<T, kAt + 1, kBases>();
    } else if constexpr (FieldPasses<T, kAt, IsEmptyBase>) {
      return count_with_braces<T, kAt + 1, kBases + 1>();
    }
  }
  return kUncounted;
}

/// Converts to any field that a structured binding can name.
template <class T>
struct BindableField {
  template <class Field>
  static constexpr bool kBindable = !std::is_base_of_v<Field, T> && !UnnamedClass<Field>;

  template <class Field>
    requires kBindable<Field>
  operator Field() const&&;  // NOLINT(google-explicit-constructor)
  template <class Field>
    requires kBindable<Field>
  operator Field&() const&;  // NOLINT(google-explicit-constructor)
};

/// For structs with a field that has no default value. Parentheses, unlike braces, never spread
/// initialisers over an array's elements, so they fail for a struct that has one.
template <class T, class... Fields>
consteval std::size_t count_with_values() {
  if constexpr (sizeof...(Fields) > kMaxFields) {
    return kUncounted;
  } else if constexpr (Arity<0>::kTakes<T, Fields...> &&
                       !Arity<0>::kTakes<T, Fields..., AnyField> &&
                       !requires { T{Fields{}..., {}}; }) {
    return std::is_constructible_v<T, std::conditional_t<true, BindableField<T>, Fields>...>
               ? sizeof...(Fields)
               : kUncounted;
  } else {
    return count_with_values<T, Fields..., AnyField>();
  }
}

template <class T>
consteval std::size_t count_fields() {
  if constexpr (requires { T::kFarheapFields; }) {
    static_assert(T::kFarheapFields <= kMaxFields, "farheap sees at most 64 fields");
    return T::kFarheapFields;
  } else if constexpr (!std::is_aggregate_v<T> || UnnamedClass<T> ||
                       requires { std::tuple_size<T>::value; }) {
    return kUncounted;
  } else if constexpr (requires {
                         requires Arity<0>::kTakes<T>;
                         requires count_with_braces<T>() != kUncounted;
                       }) {
    return count_with_braces<T>();
  } else {
    return count_with_values<T, AnyField>();
  }
}

template <class T>
inline constexpr std::size_t kFieldCount = count_fields<std::remove_cv_t<T>>();

/// An aggregate of at most 64 fields. It has no base class with fields, no anonymous union or
/// struct, and not both an array and a field with no default value. `std::array` is not one.
/// A class with constructors is one if its fields are public and `kFarheapFields` counts them.
template <class T>
concept Reflectable = std::is_class_v<T> && kFieldCount<T> != kUncounted;

struct TakeTypes {
  auto operator()(auto types, auto /*addressable*/, auto*... /*fields*/) const { return types; }
};

/// A `TypeList` of the fields' declared types. An array is one field.
template <Reflectable T>
using FieldTypes = decltype(Arity<kFieldCount<T>>::bind(std::declval<T&>(), TakeTypes{}));

struct TakeAddressable {
  auto operator()(auto /*types*/, auto addressable, auto*... /*fields*/) const {
    return addressable;
  }
};

template <Reflectable T>
inline constexpr bool kHasBitFields =
    !decltype(Arity<kFieldCount<T>>::bind(std::declval<T&>(), TakeAddressable{}))::value;

/// An aggregate whose bases and fields can each be reached by an initialiser, if not by name.
template <class T>
concept Initialisable =
    std::is_aggregate_v<T> && Arity<0>::kTakes<T> && !Arity<kMaxFields>::kTakes<T, AnyField>;

/// Calls `visit(field)` for each field in order. Fields are const if `value` is, or if it has
/// bit-fields.
template <Reflectable T, class Visit>
constexpr void for_each_field(T& value, Visit&& visit) {
  Arity<kFieldCount<T>>::bind(
      value, [&](auto /*types*/, auto /*addressable*/, auto*... fields) { (visit(*fields), ...); });
}

}  // namespace farheap::detail
