// A stored map is found by its keys' order or bytes. Where the program's own code decides those, a
// new build, locale or setting might not find what was stored, so each opening checks every key.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <type_traits>

#include "farheap/detail/key_equality.hpp"
#include "farheap/detail/map_parts.hpp"
#include "farheap/detail/tree.hpp"
#include "farheap/object_space.hpp"

namespace farheap::detail {

template <class T>
concept IsStableKey = requires { requires Codec<T>::kIsStableKey; };

template <class T>
concept HasOwnComparison =
    requires { typename T::key_compare; } &&
    !std::is_same_v<typename T::key_compare, std::less<>> &&
    !std::is_same_v<typename T::key_compare, std::less<typename T::key_type>>;

/// Whose code is asked about: this build's, or that of any build which can open the same root.
enum class Builds : bool { kThis, kAny };

/// Whether `<` on it runs code of the program's.
template <class T, Builds kBuilds = Builds::kThis>
consteval bool program_decides_order() {
  if constexpr (AnyNumber<T> || std::is_same_v<T, ObjectId> || IsStableKey<T>) {
    return false;
  } else if constexpr (HasOwnCodec<T> || HasOwnComparison<T> || kFormOf<T> == Form::kStruct) {
    return !std::is_empty_v<T>;
  } else if constexpr (std::is_enum_v<T>) {
    return kBuilds == Builds::kAny || requires(T a) { operator<(a, a); } ||
           requires(T a) { operator<=>(a, a); };
  } else if constexpr (kFormOf<T> == Form::kWhole) {
    return !is_library_type<T>() || kWrapsProgramsType<T>;
  } else if constexpr (
      requires { requires !is_library_type<typename T::traits_type>(); } ||
      requires(ConvertsTo<T> a) { operator<(a, a); }) {
    return true;  // A string's own traits, or an overload for one pair or vector.
  } else {
    return []<class... Types>(TypeList<Types...>) {
      return (program_decides_order<std::remove_cv_t<Types>, kBuilds>() || ...);
    }(PartsOf<T>{});
  }
}

/// Whether its bytes come from a codec of the program's, or from the order of a set or a map.
template <class T, Builds kBuilds = Builds::kThis, class... Enclosing>
consteval bool program_decides_bytes() {
  if constexpr ((std::is_same_v<T, Enclosing> || ...) || IsStableKey<T> || CopiedWhole<T>) {
    return false;
  } else if constexpr (HasOwnCodec<T> || HasOwnComparison<T> || requires {
                         typename T::key_compare;
                         requires kBuilds == Builds::kAny ||
                                          program_decides_order<typename T::key_type>();
                       }) {
    return true;
  } else {
    return []<class... Types>(TypeList<Types...>) {
      return (program_decides_bytes<std::remove_cv_t<Types>, kBuilds, T, Enclosing...>() || ...);
    }(PartsOf<T>{});
  }
}

/// Whether the program would give this stored key the same bytes.
using KeepsBytes = bool (*)(std::string_view key);

template <class K>
bool keeps_bytes(std::string_view key) {
  std::string scratch;
  return bytes_of_key<K>(Stored<K>::load(key), scratch) == key;
}

/// Whether the last build to open the container had code of its own in the keys.
bool had_program_in_keys(const ObjectSpace& space);
void note_no_program_in_keys(const ObjectSpace& space);

/// A build that has removed such code checks too, and spares the next one.
template <bool kInThisBuild, bool kInAnyBuild>
void check_keys_if(const ObjectSpace& space, const auto& check) {
  if constexpr (kInThisBuild) {
    check();
  } else if constexpr (kInAnyBuild) {
    if (!had_program_in_keys(space)) return;
    check();
    note_no_program_in_keys(space);
  }
}
template <class K>
void if_order_may_differ(const ObjectSpace& space, const auto& check) {
  check_keys_if<program_decides_order<K>(), program_decides_order<K, Builds::kAny>()>(space, check);
}
template <class K>
void if_bytes_may_differ(const ObjectSpace& space, const auto& check) {
  check_keys_if<program_decides_bytes<K>(), program_decides_bytes<K, Builds::kAny>()>(space, check);
}

/// Each throws `TypeMismatch` if this program would miss a key. They read every sound key, once
/// for each opening of the heap.
void check_tree_order(const ObjectSpace& space, const TreeShape& shape);
void check_map_keys(const ObjectSpace& space, KeepsBytes keeps);
void check_list_keys(const ObjectSpace& space, KeepsBytes keeps);
void check_cache_keys(const ObjectSpace& space, KeepsBytes keeps);

}  // namespace farheap::detail
