// A root holds only types whose every change it would notice, or that the program vouches for.
#pragma once

#include <cstddef>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/field_names.hpp"
#include "farheap/storable.hpp"

namespace farheap::detail {

/// Whether two fields could change places unseen. No compiler names a bit-field. GCC names no field
/// beside a `volatile` one, or beside a bit-field in a packed struct, and both must refuse alike.
template <class T, class... Fields>
consteval bool has_nameless_fields(TypeList<Fields...> /*fields*/) {
  if constexpr ((std::is_volatile_v<Fields> || ...)) {
    return sizeof...(Fields) > 1;
  } else if constexpr (sizeof...(Fields) < 2) {
    return kHasBitFields<T> && !SpecimenHasValues<T>;  // Then its width cannot be seen.
  } else if constexpr (kHasBitFields<T>) {
    return ((alignof(Fields) > alignof(T)) || ...) ||
           []<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
             return (std::size_t{!FieldHasName<T, kIndex>} + ...) > 1;
           }(std::index_sequence_for<Fields...>{});
  } else {
    return false;
  }
}

/// It does nothing, but compiles only if a root would notice any change to the type. What a far
/// pointer leads to is checked by itself. `kInFlat` says that no `Codec` runs where the type lies.
template <class T, bool kInFlat = false>
void require_seen_or_vouched_for() {
  if constexpr (std::is_void_v<T> || IsVouchedFor<T> || ListsEnumerators<T>) {
    return;
  } else if constexpr (!requires { sizeof(T); }) {
    static_assert(IsVouchedFor<T>,
                  "a root points to a type that is only declared here, so it could not notice a "
                  "change to it. Include its definition where root() is compiled, or vouch for it "
                  "with `template <> struct farheap::Codec<T> : farheap::AsBytes {};`");
  } else if constexpr (HasOwnCodec<T> && !kInFlat) {
    // A codec reads what it once wrote.
  } else if constexpr (std::is_enum_v<T>) {
    static_assert(is_library_type<T>(),
                  "a root could not notice new values in this enumeration. Declare it with "
                  "FARHEAP_ENUM(Name, int, kFirst, ...), or vouch that they never change with "
                  "`template <> struct farheap::Codec<T> : farheap::AsBytes {};`");
  } else if constexpr (kFormOf<T> == Form::kWhole) {
    static_assert(!is_opaque<T>(),
                  "a root cannot see this class's fields. If they are public, give their number in "
                  "kFarheapFields. Or vouch that they hold no address and never change with "
                  "`template <> struct farheap::Codec<T> : farheap::AsBytes {};`");
  } else {
    if constexpr (kFormOf<T> == Form::kStruct && !is_library_type<T>()) {
      static_assert(
          !has_nameless_fields<T>(PartsOf<T>{}),
          "a root cannot see the names of this struct's fields, since some are bit-fields "
          "or volatile. Vouch that they never change places with "
          "`template <> struct farheap::Codec<T> : farheap::AsBytes {};`");
    }
    []<class... Types>(TypeList<Types...>) {
      // Naming each is enough, and a call would never end in a struct that holds vectors of itself.
      ((void)&require_seen_or_vouched_for < std::remove_cv_t<Types>, kInFlat || Flat < T >>, ...);
    }(PartsOf<T>{});
  }
}

}  // namespace farheap::detail
