// The names of an enumeration's first values. A compiler prints a template argument by the name of
// its enumerator, if it has one, and otherwise as a cast.
#pragma once

#include <cstddef>
#include <limits>
#include <type_traits>
#include <utility>

// Values beyond an enumeration's range are only printed.
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wconversion"
#ifdef __clang__
#pragma clang diagnostic ignored "-Wunknown-warning-option"
#pragma clang diagnostic ignored "-Wenum-constexpr-conversion"
#endif

namespace farheap::detail {

struct PrintedValues {
  /// It ends with the values from zero, separated by commas, and closing brackets.
  const char* text = nullptr;
  std::size_t count = 0;
};

template <auto... kValues>
consteval const char* print_values() {
  return __PRETTY_FUNCTION__;
}

/// A compiler may refuse a value that is beyond the range of an enumeration with no fixed type.
template <class Enum, std::size_t kCount = 128>
consteval PrintedValues print_enumerators() {
  if constexpr (kCount == 0) {
    return {};
  } else if constexpr (kCount - 1 <= std::numeric_limits<std::underlying_type_t<Enum>>::max() &&
                       requires { print_values<static_cast<Enum>(kCount - 1)>(); }) {
    return []<std::size_t... kValue>(std::index_sequence<kValue...>) {
      return PrintedValues{print_values<static_cast<Enum>(kValue)...>(), kCount};
    }(std::make_index_sequence<kCount>{});
  } else {
    return print_enumerators<Enum, kCount / 2>();
  }
}

}  // namespace farheap::detail

#pragma GCC diagnostic pop
