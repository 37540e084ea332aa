// Finds addresses of this process inside a trivially copyable type: raw pointers, references, and
// the views and iterators that hold them. They mean nothing in a far object.
#pragma once

#include <atomic>
#include <cstddef>
#include <type_traits>
#include <utility>

#include "farheap/detail/owning_types.hpp"
#include "farheap/detail/parts.hpp"

namespace farheap {

template <class T>
struct Codec;
struct AsBytes;

namespace detail {

template <std::size_t kSize>
struct ByteArray {
  unsigned char bytes[kSize];
};

// At compile time, `bit_cast` refuses a type with a pointer, a reference or a union anywhere in it,
// private or not. Each compiler needs its own wrapper to try that on any class.
#ifdef __clang__
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wzero-length-array"
template <class T>
struct CastProbe {
  T none[0];  // Checked but not evaluated, which Clang could not do for bit-fields.
  alignas(T) char byte;
};
#pragma clang diagnostic pop

template <class T>
concept CastsFromBytes = std::is_trivially_copyable_v<T> && requires {
  typename std::bool_constant<(
      static_cast<void>(__builtin_bit_cast(CastProbe<T>, ByteArray<sizeof(CastProbe<T>)>{})),
      true)>;
};
#else
template <class T>
union CastProbe {
  constexpr CastProbe() : value(__builtin_bit_cast(T, ByteArray<sizeof(T)>{})) {}
  char byte;  // It makes the union a literal type, even if `T` is not.
  T value;
};

template <class T>
concept CastsFromBytes = std::is_trivially_copyable_v<T> && requires {
  typename std::bool_constant<(static_cast<void>(CastProbe<T>()), true)>;
};
#endif

/// A larger cast would pass the compiler's limits on constant evaluation.
inline constexpr std::size_t kMaxCastBytes = std::size_t{32} << 10;

template <class T>
consteval bool holds_address();

template <class Field, class T>
struct FieldHoldsAddress : std::bool_constant<holds_address<Field>()> {};

template <class... Types>
consteval bool any_holds_address(TypeList<Types...> /*types*/) {
  return (holds_address<Types>() || ...);
}

template <class T, std::size_t... kAt>
consteval bool any_initialiser_holds_address(std::index_sequence<kAt...> /*positions*/) {
  return (FieldPasses<T, kAt, FieldHoldsAddress> || ...);
}

template <class T>
struct AtomicValue {};
template <class T>
struct AtomicValue<std::atomic<T>> : std::type_identity<T> {};

template <class T>
consteval bool shows_address() {
  if constexpr (!std::is_class_v<T> && !std::is_union_v<T> && !std::is_array_v<T>) {
    return std::is_pointer_v<T> || std::is_reference_v<T> || std::is_member_pointer_v<T>;
  } else if constexpr (requires { requires sizeof(T) >= sizeof(void*); }) {
    if constexpr (kFormOf<T> != Form::kWhole) {
      return any_holds_address(PartsOf<T>{});
    } else if constexpr (requires { typename AtomicValue<T>::type; }) {
      return holds_address<typename AtomicValue<T>::type>();
    } else if constexpr (IsOnlyAField<T>) {
      return false;
    } else if constexpr (Initialisable<T>) {
      return any_initialiser_holds_address<T>(std::make_index_sequence<kMaxFields>{});
    } else if constexpr (alignof(T) >= alignof(void*) && sizeof(T) <= kMaxCastBytes &&
                         std::is_move_constructible_v<T>) {
      return !CastsFromBytes<T>;
    }
  }
  return false;
}

/// Also true of a class that cannot be taken apart and has a union, which might hold one.
template <class T>
consteval bool holds_address() {
  using Plain = std::remove_cv_t<T>;
  if constexpr (shows_address<Plain>()) {
    return !std::is_base_of_v<AsBytes, Codec<Plain>>;
  } else {
    return false;
  }
}

}  // namespace detail
}  // namespace farheap
