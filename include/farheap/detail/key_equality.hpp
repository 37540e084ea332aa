// A hash map or a cache finds a key by its bytes, and no compiler can tell whether an `operator==`
// agrees with those. So the program must say that it does. See journal/equality-of-keys.md.
#pragma once

#include <functional>
#include <string>
#include <type_traits>

#include "farheap/storable.hpp"

namespace farheap::detail {

/// No function template deduces a `T` from it.
template <class T>
struct ConvertsTo {
  operator const T&() const;  // NOLINT(google-explicit-constructor)
};

template <template <class...> class Base, class T>
void take_base(const Base<T, T, bool>*);

/// libstdc++'s own `std::equal_to` still derives from `std::binary_function`, whose name would
/// draw a warning.
template <class T>
concept HasStockEqualTo = requires(const std::equal_to<T>* equal) { detail::take_base(equal); };

template <class T>
concept HasStockLess = requires(const std::less<T>* less) { detail::take_base(less); };

/// Whether a standard map would compare it with code of the program's, apart from its parts' code.
template <class T>
consteval bool program_decides_equality() {
  if constexpr (!(MayHaveParts<T> || std::is_enum_v<T>) || std::is_array_v<T> ||
                std::is_empty_v<T>) {
    return false;
  } else if constexpr (HasStockEqualTo<int> && !HasStockEqualTo<T>) {
    return true;
  } else if constexpr (std::is_enum_v<T>) {
    return !is_library_type<T>() && requires(T a) { operator==(a, a); };
  } else if constexpr (!is_library_type<T>() || (kFormOf<T> == Form::kWhole && is_opaque<T>())) {
    // One with a hash and no `==` has a `std::equal_to`, which may pass for the stock one.
    return requires(const T& a) { a == a; } || std::is_default_constructible_v<std::hash<T>>;
  } else if constexpr (requires { typename T::traits_type; }) {
    return !is_library_type<typename T::traits_type>();
  } else {
    // An overload for one pair or vector.
    return kFormOf<T> != Form::kWhole && kFormOf<T> != Form::kStruct &&
           requires(ConvertsTo<T> a) { operator==(a, a); };
  }
}

template <class T>
concept SaysEqualityIsExact = requires { typename NoteOn<EqualityOf<T>>; };

template <class T>
concept EncodesEqualKeysAlike = requires { requires Codec<T>::kEncodesEqualKeysAlike; };

/// It does nothing, but compiles only if equal keys are known to have equal bytes. `kInFlat` says
/// that no `Codec` runs where the type lies.
template <class T, bool kInFlat = !Encoded<T>>
void require_equality_of_bytes() {
  if constexpr (HasOwnCodec<T> && !kInFlat) {
    constexpr bool kComparable =
        program_decides_equality<T>() || (!std::is_enum_v<T> && requires(const T& a) { a == a; });
    static_assert(!kComparable || EncodesEqualKeysAlike<T>,
                  "keys are found by their bytes, and this type's operator== is never called. Make "
                  "its Codec write the same bytes for equal values, and say so there with "
                  "`static constexpr bool kEncodesEqualKeysAlike = true;`");
  } else {
    static_assert(!program_decides_equality<T>() || SaysEqualityIsExact<T>,
                  "keys are found by their bytes, and this type's operator== is never called. If "
                  "it is defaulted or as exact, write `FARHEAP_EXACT_EQUALITY(T);`. If it ignores "
                  "anything, give the type a farheap::Codec that leaves that out, and a struct or "
                  "array that holds it a FieldCodec");
    // A struct with no `==` does not use those of its fields.
    if constexpr (program_decides_equality<T>() || is_library_type<T>() || std::is_array_v<T>) {
      []<class... Types>(TypeList<Types...>) {
        [[maybe_unused]] constexpr bool kCopied = kInFlat || CopiedWhole<T>;
        // Naming each is enough. A call would never end in a struct that holds vectors of itself.
        ((void)&require_equality_of_bytes<std::remove_cv_t<Types>, kCopied>, ...);
      }(PartsOf<T>{});
    }
  }
}

}  // namespace farheap::detail
