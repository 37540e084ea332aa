// Makes the compiler's message for a type that cannot be stored name the field that is to blame.
#pragma once

#include <array>
#include <cstddef>
#include <tuple>
#include <type_traits>

#include "farheap/detail/field_names.hpp"
#include "farheap/detail/parts.hpp"

namespace farheap::detail {

template <class Type>
struct TypeThatCannotBeStored {};
/// Compilers print the address as the path to the field.
template <FieldAddress kField, class Type>
struct FieldThatCannotBeStored {};

/// The innermost field that `Test` refuses, or else `Outer`. `Test<Part, Enclosing...>::value` says
/// whether a part can be stored.
template <template <class...> class Test, class Outer, class T, class... Enclosing>
consteval auto find_culprit() {
  return []<class... Types>(TypeList<Types...>) {
    constexpr std::size_t kIndex = [] {
      const std::array<bool, sizeof...(Types) + 1> fit{
          Test<std::remove_const_t<Types>, T, Enclosing...>::value..., false};
      std::size_t index = 0;
      while (fit[index]) ++index;
      return index;
    }();
    if constexpr (kIndex == sizeof...(Types)) {
      return Outer();
    } else {
      using Part = std::remove_cv_t<std::tuple_element_t<kIndex, std::tuple<Types...>>>;
      if constexpr (kFormOf<T> != Form::kStruct) {
        return find_culprit<Test, Outer, Part, T, Enclosing...>();
      } else if constexpr (FieldHasName<T, kIndex>) {
        using Field = FieldThatCannotBeStored<field_address<T, kIndex>(), Part>;
        return find_culprit<Test, Field, Part, T, Enclosing...>();
      } else {
        return Outer();
      }
    }
  }(PartsOf<T>{});
}

}  // namespace farheap::detail
