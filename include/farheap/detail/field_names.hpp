// The names and offsets of a struct's fields.
//
// A compiler that prints a template argument spells out an address as the path to its field. So a
// name is found by printing the field's address in a specimen of the struct.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <type_traits>

#include "farheap/detail/as_bytes.hpp"
#include "farheap/detail/fields.hpp"

namespace farheap::detail {

/// Room for a `T`, which is never made.
template <class T>
union Unmade {
  constexpr Unmade() : nothing() {}
  ~Unmade()
    requires std::is_trivially_destructible_v<T>
  = default;
  constexpr ~Unmade() {}

  char nothing;
  T value;
};

template <class T>
inline constinit Unmade<T> unmade;
template <class T>
inline constexpr T kMade{};

/// Visiting a struct with bit-fields reads them, so its specimen needs values.
template <class T>
concept SpecimenHasValues = kHasBitFields<T> && CopiesAsBytes<T> && ConstantByDefault<T>;

template <class T>
constexpr const T& specimen() {
  if constexpr (SpecimenHasValues<T>) {
    return kMade<T>;
  } else {
    return unmade<T>.value;
  }
}

/// A template argument may point to a field only from inside a struct.
struct FieldAddress {
  const volatile void* address;
};

template <std::size_t kIndex>
struct TakeAddress {
  constexpr FieldAddress operator()(auto /*types*/, auto /*addressable*/, auto*... fields) const {
    return std::array{FieldAddress{static_cast<const volatile void*>(fields)}...}[kIndex];
  }
};

template <class T, std::size_t kIndex>
constexpr FieldAddress field_address() {
  return Arity<kFieldCount<T>>::bind(specimen<T>(), TakeAddress<kIndex>{});
}

template <FieldAddress kField>
struct Printed {
  static consteval const char* text() { return __PRETTY_FUNCTION__; }
};

struct FieldLocation {
  /// The last identifier in it is the field's name.
  const char* text;
  std::size_t offset;
};

/// A bit-field has no address, and so none.
template <class T, std::size_t kIndex>
concept FieldHasName = requires { typename Printed<field_address<T, kIndex>()>; };

template <class T, std::size_t kIndex>
std::optional<FieldLocation> locate_field() {
  if constexpr (FieldHasName<T, kIndex>) {
    constexpr FieldAddress kField = field_address<T, kIndex>();
    const auto* start = reinterpret_cast<const volatile char*>(std::addressof(specimen<T>()));
    const auto offset = static_cast<const volatile char*>(kField.address) - start;
    return FieldLocation{Printed<kField>::text(), static_cast<std::size_t>(offset)};
  } else {
    return std::nullopt;
  }
}

}  // namespace farheap::detail
