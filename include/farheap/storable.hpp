// Which types can be stored in far objects, and in which way. docs/reference/types.md has the
// rules.
//
// Trivially copyable types, `std::string` and vectors of trivially copyable types are stored as
// they are, and read in place. Plain structs and the standard library's pairs, tuples, optionals,
// variants and containers are stored part by part. Any other type needs a `Codec`:
//
//   template <>
//   struct farheap::Codec<Customer> {
//     static void encode(const Customer& customer, std::string& out);  // Appends to `out`.
//     static Customer decode(std::string_view bytes);
//   };
//
// If such a type could hold a far pointer, `Heap::collect` refuses to run, since it might not
// recognise the pointer. A codec that writes any as its 16 bytes can say so:
//
//     static constexpr bool kShowsPointers = true;
//
// If a heap has met the codec without that line, `kOldValuesShowPointers` must vouch for the past.
#pragma once

#ifndef __cpp_rtti
#error "farheap names stored types with RTTI: compile this file without -fno-rtti"
#endif

#include <concepts>
#include <string>
#include <string_view>
#include <type_traits>
#include <typeinfo>
#include <vector>

#include "farheap/detail/addresses.hpp"
#include "farheap/detail/as_bytes.hpp"
#include "farheap/detail/codec_calls.hpp"
#include "farheap/detail/culprit.hpp"
#include "farheap/detail/parts.hpp"
#include "farheap/enum.hpp"
#include "farheap/object_id.hpp"
#include "farheap/pin.hpp"

namespace farheap {

template <class T>
class Ptr;
template <class T>
class UniqueField;
template <class T>
class SharedField;

template <class T>
struct Codec {
  using Unspecialised = Codec;
};

/// Derive a type's `Codec` from this to vouch for what the library cannot see in it: every later
/// program will give its bytes the same meaning. It changes no name and no byte of a root. An
/// address in the type is then stored as a number, which keys compare by and a restart spoils.
struct AsBytes {};

/// Vouches for a type where no `Codec` can be declared, as in a function. It allows no address.
// NOLINTNEXTLINE(*-macro-usage)
#define FARHEAP_AS_BYTES(...) \
  static_assert(sizeof(::farheap::detail::Declares<__VA_ARGS__, ::farheap::AsBytes>) != 0)

/// Says that a key's `==` compares every field, as a defaulted one does. It goes inside the type or
/// after it, and changes no name and no byte of a root.
// NOLINTNEXTLINE(*-macro-usage)
#define FARHEAP_EXACT_EQUALITY(...) \
  static_assert(                    \
      sizeof(::farheap::detail::Declares<::farheap::detail::EqualityOf<__VA_ARGS__>, void>) != 0)

namespace detail {

struct CodecCalls {
  void encode();
  void decode();
};
/// A name that the codec has too is ambiguous here, whatever it names and however private it is.
template <class T>
struct BesideCodecCalls : Codec<T>, CodecCalls {};

template <class T>
concept CodecLacksCalls =
    (std::is_final_v<Codec<T>> && !requires { &Codec<T>::encode; } && !requires { &Codec<T>::decode; }) ||
    (!std::is_final_v<Codec<T>> && requires {
      &BesideCodecCalls<T>::encode;
      &BesideCodecCalls<T>::decode;
    });

/// For a specialised `Codec`, which may only say things about its type.
template <class T>
constexpr auto check_codec() {
  constexpr bool kIsCalled = requires(const T& value, std::string& out, std::string_view bytes) {
    Codec<T>::encode(value, out);
    { Codec<T>::decode(bytes) } -> std::same_as<T>;
  } && !requires(const T& value) { Codec<T>::encode(value, {}); };
  static_assert(kIsCalled || CodecLacksCalls<T>,
                "a farheap::Codec needs both of these, public and as they stand: `static void "
                "encode(const T&, std::string& out)` and `static T decode(std::string_view)`");
  static_assert(!kIsCalled || !std::is_same_v<T, std::string>,
                "a std::string is always stored as its characters. Put it in a struct, and give "
                "that the farheap::Codec");
  return std::bool_constant<kIsCalled>();
}

}  // namespace detail

template <class T>
concept HasCodec = !requires {
  requires std::is_same_v<typename Codec<T>::Unspecialised, Codec<T>>;
} && decltype(detail::check_codec<T>())::value;

/// Stored as its own bytes.
template <class T>
concept Flat = detail::CopiesAsBytes<T> && alignof(T) <= kObjectAlignment && !HasCodec<T> &&
               !detail::holds_address<T>();

/// Stored as an array of its elements.
template <class T>
concept Sequence =
    !HasCodec<T> &&
    (std::is_same_v<T, std::string> ||
     (std::is_same_v<T, std::vector<typename T::value_type>> && Flat<typename T::value_type> &&
      !std::is_same_v<typename T::value_type, bool>));

namespace detail {

/// What `FARHEAP_EXACT_EQUALITY` puts its note on, since a type takes only one.
template <class T>
struct EqualityOf {};

/// The base of `FieldCodec`.
struct PartByPart {};

/// A codec that derives from `FieldCodec` and declares an `encode` hides the overload named here.
template <class T>
concept HasOwnCodec = HasCodec<T> && !(std::is_base_of_v<PartByPart, Codec<T>> &&
                                       requires { Codec<T>::encode(PartByPart{}); });

template <class T>
concept IsVouchedFor = std::is_base_of_v<AsBytes, Codec<T>> || std::is_same_v<NoteOn<T>, AsBytes>;

/// Whether it is the standard library's or farheap's, and so never changes.
template <class T>
consteval bool is_library_type() {
  const std::string_view text = spelling<T>();
  return text.find("T = std::") != text.npos || text.find("T = farheap::") != text.npos;
}

template <class T>
consteval bool is_opaque();

/// As `std::atomic<Order>` does.
template <class T>
inline constexpr bool kWrapsProgramsType = false;
template <template <class...> class Wrapper, class... Types>
inline constexpr bool kWrapsProgramsType<Wrapper<Types...>> = (is_opaque<Types>() || ...);
template <class T>
inline constexpr bool kWrapsProgramsType<Ptr<T>> = false;
template <class T>
inline constexpr bool kWrapsProgramsType<UniqueField<T>> = false;
template <class T>
inline constexpr bool kWrapsProgramsType<SharedField<T>> = false;

/// For a type that is not taken apart: whether the program alone knows what its bytes mean.
template <class T>
consteval bool is_opaque() {
  if constexpr (std::is_class_v<T> || std::is_union_v<T> || std::is_enum_v<T>) {
    if constexpr (!requires { requires !std::is_empty_v<T>; } || IsVouchedFor<T>) {
      return false;
    } else {
      return !is_library_type<T>() || kWrapsProgramsType<T>;
    }
  } else {
    return false;
  }
}

/// A part that is stored as its own bytes. Optionals and their like never are, for that would put
/// their unused bytes into keys.
template <class T>
concept CopiedWhole = Flat<T> && (kFormOf<T> == Form::kWhole || kFormOf<T> == Form::kArray ||
                                  kFormOf<T> == Form::kStruct);

template <class T, class Fields = PartsOf<T>>
inline constexpr bool kBuiltFromFields = false;
template <class T, class... Fields>
  requires std::is_aggregate_v<T> && (!std::is_array_v<Fields> && ...)
inline constexpr bool kBuiltFromFields<T, TypeList<Fields...>> = requires {
  T{std::declval<Fields>()...};
};

template <class T>
concept FilledInPlace = std::is_default_constructible_v<T> && std::is_move_assignable_v<T>;

/// Whether a `T` can be made from its parts.
template <class T>
consteval bool can_assemble() {
  if constexpr (kFormOf<T> == Form::kStruct) {
    return kBuiltFromFields<T> || (FilledInPlace<T> && !kHasBitFields<T>);
  } else if constexpr (kFormOf<T> == Form::kArray) {
    return std::is_array_v<T> || FilledInPlace<T>;
  } else {
    return kFormOf<T> != Form::kWhole;
  }
}

// In these, `Enclosing` are the structs that are being examined, which ends the recursion of one
// that holds vectors of itself.
template <class T, class... Enclosing>
consteval bool can_store_parts();

template <class T, class... Enclosing>
consteval bool can_store_part() {
  if constexpr (std::is_reference_v<T> || std::is_volatile_v<T>) {
    return false;
  } else if constexpr ((std::is_same_v<T, Enclosing> || ...) || HasCodec<T> || CopiedWhole<T>) {
    return true;
  } else {
    return can_store_parts<T, Enclosing...>();
  }
}

template <class T, class... Enclosing>
consteval bool can_store_parts() {
  if constexpr (can_assemble<T>()) {
    return []<class... Types>(TypeList<Types...>) {
      return (can_store_part<std::remove_const_t<Types>, T, Enclosing...>() && ...);
    }(PartsOf<T>{});
  } else {
    return false;
  }
}

/// Whether equal values have equal bytes, when the type is a part of another.
template <class T, class... Enclosing>
consteval bool part_has_one_encoding() {
  if constexpr ((std::is_same_v<T, Enclosing> || ...) || HasOwnCodec<T>) {
    return true;
  } else if constexpr (CopiedWhole<T>) {
    return std::has_unique_object_representations_v<T> || std::is_same_v<T, std::monostate>;
  } else if constexpr (requires { typename T::hasher; }) {
    return false;
  } else {
    return []<class... Types>(TypeList<Types...>) {
      return (part_has_one_encoding<std::remove_const_t<Types>, T, Enclosing...>() && ...);
    }(PartsOf<T>{});
  }
}

template <class T>
consteval bool has_one_encoding() {
  if constexpr (Flat<T>) {
    return std::has_unique_object_representations_v<T>;
  } else if constexpr (Sequence<T>) {
    return std::has_unique_object_representations_v<typename T::value_type>;
  } else {
    return part_has_one_encoding<T>();
  }
}

/// No compiler finds every address in a class that cannot be taken apart.
template <class T, bool kInFlat = false, class... Enclosing>
consteval bool may_hide_address() {
  if constexpr (!MayHaveParts<T> || (std::is_same_v<T, Enclosing> || ...) || IsVouchedFor<T> ||
                (HasOwnCodec<T> && !kInFlat)) {
    return false;
  } else if constexpr (kFormOf<T> == Form::kWhole) {
    return sizeof(T) >= sizeof(void*) && is_opaque<T>();
  } else {
    return []<class... Types>(TypeList<Types...>) {
      return (may_hide_address<std::remove_cv_t<Types>, (kInFlat || Flat<T>), T, Enclosing...>() ||
              ...);
    }(PartsOf<T>{});
  }
}

/// False only if the type's parts show that it cannot.
template <class T, class... Enclosing>
consteval bool may_hold_far_pointers() {
  if constexpr (std::is_reference_v<T> || std::is_pointer_v<T> || std::is_same_v<T, ObjectId>) {
    return true;
  } else if constexpr (std::is_scalar_v<T> || (std::is_same_v<T, Enclosing> || ...)) {
    return false;
  } else if constexpr (kFormOf<T> == Form::kWhole) {
    return !std::is_trivially_copyable_v<T> || sizeof(T) >= sizeof(ObjectId) || holds_address<T>();
  } else {
    return []<class... Types>(TypeList<Types...>) {
      return (may_hold_far_pointers<std::remove_cv_t<Types>, T, Enclosing...>() || ...);
    }(PartsOf<T>{});
  }
}

template <HasCodec T>
consteval bool codec_hides_pointers() {
  if constexpr (!HasOwnCodec<T> || requires { requires Codec<T>::kShowsPointers; }) {
    return false;
  } else {
    return may_hold_far_pointers<T>();
  }
}

bool note_codec(const std::type_info& type, bool hides_pointers, bool vouches_for_old_values);
/// Its initialiser runs when the program starts, and so before any such value is stored or read.
template <class T>
inline const bool kNotedCodec = note_codec(
    typeid(T), codec_hides_pointers<T>(), requires { requires Codec<T>::kOldValuesShowPointers; });

/// Every use of a codec comes through here, so that `Heap::collect` knows of it.
template <HasCodec T>
void note_use_of_codec() {
  (void)&kNotedCodec<T>;
}

template <class T>
concept MayReachOwningFields =
    HasOwnCodec<T> && !std::is_trivially_copyable_v<T> && may_hold_far_pointers<T>();

template <class T>
void encode_with_codec(const T& value, std::string& out) {
  note_use_of_codec<T>();
  if constexpr (MayReachOwningFields<T> && !HoldsClaims<T>) {
    const CodecCall call(CodecStep::kEncodeUnlisted);
    Codec<T>::encode(value, out);
    refuse_unlisted_fields(out);
  } else {
    Codec<T>::encode(value, out);
  }
}

template <class T>
T decode_with_codec(std::string_view bytes) {
  note_use_of_codec<T>();
  if constexpr (MayReachOwningFields<T>) {
    const CodecCall call(CodecStep::kDecode);
    return Codec<T>::decode(bytes);
  } else {
    return Codec<T>::decode(bytes);
  }
}

/// Compilers quote a constraint that fails, and so show the advice.
consteval bool or_else(bool satisfied, const char* /*advice*/) { return satisfied; }

}  // namespace detail

/// Stored through its `Codec`, or part by part. Guards hold a decoded copy.
template <class T>
concept Encoded = HasCodec<T> || (!Flat<T> && !Sequence<T> && std::is_class_v<T> &&
                                  !std::is_const_v<T> && detail::can_store_parts<T>());

namespace detail {

/// A part that cannot be moved, such as an atomic, keeps its whole from being assembled.
template <class Part, class Whole, class... Enclosing>
struct IsBlameless
    : std::bool_constant<can_store_part<Part, Whole, Enclosing...>() &&
                         (can_assemble<Whole>() ||
                          std::is_move_constructible_v<std::remove_all_extents_t<Part>>)> {};

struct StorableType {
  static constexpr bool kCanBeStored = true;
};

template <class T>
consteval auto judge_storable() {
  if constexpr (Flat<T> || Sequence<T> || Encoded<T>) {
    return StorableType();
  } else {
    return find_culprit<IsBlameless, TypeThatCannotBeStored<T>, T>();
  }
}

/// Compilers print the class that lacks `kCanBeStored`, and quote the line that asks for it.
template <class T>
using Verdict = decltype(judge_storable<T>());

}  // namespace detail

template <class T>
concept Storable =
    detail::or_else(detail::Verdict<T>::kCanBeStored, "it needs a Codec, or a type that has one");

/// Equal keys must have equal bytes, which rules out floating point, padding and unordered sets.
template <class T>
concept StorableKey =
    Storable<T> &&
    detail::or_else(
        detail::has_one_encoding<T>(),
        "this key needs a farheap::Codec: equal keys may differ in padding or floats") &&
    detail::or_else(!detail::may_hide_address<T>(),
                    "this key needs a farheap::Codec: a class in it may hide an address. If equal "
                    "keys have equal bytes, derive that class's Codec from farheap::AsBytes");

}  // namespace farheap
