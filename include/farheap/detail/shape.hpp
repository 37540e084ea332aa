// Describes a stored type, and every type that it reaches, so that a root can remember them.
// docs/reference/types.md says what is seen, and docs/internals/heap-format.md gives the text.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <typeinfo>
#include <utility>
#include <variant>
#include <vector>

#include "farheap/detail/bit_fields.hpp"
#include "farheap/detail/enumerators.hpp"
#include "farheap/detail/field_names.hpp"
#include "farheap/detail/vouching.hpp"
#include "farheap/storable.hpp"

namespace farheap::detail {

/// One type. Its parts are given as functions, since a type may reach itself.
struct Shape {
  enum class Kind : std::uint8_t {
    kBool,
    kSigned,
    kUnsigned,
    kFloat,
    kAddress,
    kEnum,
    kArray,
    /// An optional, variant, pair, tuple or collection.
    kStandard,
    kFarPointer,
    kStruct,
    /// An aggregate whose bases and fields are known by their types alone.
    kNameless,
    kOpaque,
    kIncomplete,
    kCodec,
    kFieldCodec,
  };
  using Maker = Shape (*)();

  Kind kind = Kind::kOpaque;
  /// Of a pointer to the type, which may be incomplete. Null if the type has no name.
  const std::type_info* pointer_type = nullptr;
  /// An array's length. Otherwise the size, or zero if the type is not stored as its bytes.
  std::size_t size = 0;
  std::span<const Maker> parts = {};
  /// One for each part of a struct.
  std::vector<std::optional<FieldLocation>> locations = {};
  /// Of an opaque class, if it can be seen: `x` for each byte of a field, and `.` for padding. Of a
  /// codec that the program wrote: whether it `hides` or `shows` far pointers. Of a wide float:
  /// its format.
  std::string details = {};
  /// One for each part of a struct that has bit-fields, if they can be seen.
  std::vector<BitRange> bit_fields = {};
  /// All of them if the enumeration lists them, and otherwise those that the compiler prints.
  std::vector<Enumerator> (*list_enumerators)() = nullptr;
  PrintedValues enumerators = {};
  /// Of an optional, variant, pair or tuple that is a part of something stored part by part. It is
  /// then stored so too, through its parts' codecs, even if it is flat. This shape says how.
  Maker stored_as = nullptr;
};

inline constexpr std::string_view kHides = "hides";
inline constexpr std::string_view kShows = "shows";

/// The description, marked so that it can be cut out of a type tag.
std::string describe(Shape::Maker root);
/// The same for a number that is a whole key or value, and so has no layout.
std::string describe_number(const std::type_info& type, std::string_view format);

/// What neither its name nor its size says of a number, and differs between machines or compilers'
/// flags. Empty for most.
template <class T>
constexpr std::string_view format_of_number() {
  if (std::is_same_v<T, char> || std::is_same_v<T, wchar_t>)
    return std::is_signed_v<T> ? "signed" : "unsigned";
  if (std::is_same_v<T, long double> && __LDBL_MANT_DIG__ == 64) return "x87";
  if (std::is_same_v<T, long double> && __LDBL_MANT_DIG__ == 106) return "double-double";
  return std::is_same_v<T, long double> && __LDBL_MANT_DIG__ == 113 ? "binary128" : "";
}

template <class T>
struct FarTarget {};
template <class T>
struct FarTarget<Ptr<T>> : std::type_identity<T> {};
template <class T>
struct FarTarget<UniqueField<T>> : std::type_identity<T> {};
template <class T>
struct FarTarget<SharedField<T>> : std::type_identity<T> {};

/// `kInFlat` says that the type lies in one that is stored as its bytes, where no `Codec` runs.
template <class T, bool kInFlat>
Shape shape_of();
/// The shape, whether or not the type has a `Codec`.
template <class T, bool kAsBytes>
Shape structure_of();

template <class T, bool kInFlat>
consteval Shape::Maker maker_of() {
  using Plain = std::remove_cv_t<std::conditional_t<std::is_reference_v<T>, void*, T>>;
  if constexpr (kInFlat) {
    return &shape_of<Plain, !Flat<Plain>>;
  } else {
    return &shape_of<Plain, false>;
  }
}

/// Whether it may be flat and yet not `CopiedWhole`. It asks nothing of types that are incomplete.
template <class T>
inline constexpr bool kIsWrapper = false;
template <class Value>
inline constexpr bool kIsWrapper<std::optional<Value>> = true;
template <class... Alternatives>
inline constexpr bool kIsWrapper<std::variant<Alternatives...>> = true;
template <class First, class Second>
inline constexpr bool kIsWrapper<std::pair<First, Second>> = true;
template <class... Elements>
inline constexpr bool kIsWrapper<std::tuple<Elements...>> = true;

template <class T>
Shape shape_by_parts() {
  Shape shape = structure_of<T, false>();
  shape.stored_as = &shape_by_parts<T>;
  return shape;
}

/// A flat one is also described as it lies in memory, which is all that release 0.7 compares.
template <class T>
Shape shape_of_wrapper_as_part() {
  Shape shape = shape_of<T, false>();
  if constexpr (Flat<T>) {
    shape.stored_as = &shape_by_parts<T>;
  } else if constexpr (!HasCodec<T>) {
    shape.stored_as = &shape_of_wrapper_as_part<T>;
  }
  return shape;
}

/// It follows `PartWriter::put`.
template <class T, bool kInFlat>
consteval Shape::Maker maker_of_part() {
  if constexpr (!kInFlat && kIsWrapper<std::remove_cv_t<T>>) {
    return &shape_of_wrapper_as_part<std::remove_cv_t<T>>;
  } else {
    return maker_of<T, kInFlat>();
  }
}

template <bool kInFlat, class... Types>
inline constexpr std::array<Shape::Maker, sizeof...(Types)> kMakers{
    maker_of_part<Types, kInFlat>()...};

/// For the whole of a far object. The elements of a `Sequence` are then stored as their bytes.
template <class T>
inline constexpr std::array<Shape::Maker, 1> kTargetMaker{maker_of<T, false>()};
template <class Element>
  requires kIsWrapper<Element> && Sequence<std::vector<Element>>
inline constexpr std::array<Shape::Maker, 1> kTargetMaker<std::vector<Element>>{
    &structure_of<std::vector<Element>, true>};

template <bool kInFlat, class... Types>
constexpr std::span<const Shape::Maker> makers_of(TypeList<Types...> /*types*/) {
  return kMakers<kInFlat, Types...>;
}

/// An initialiser that notes the type of what it initialises.
struct TypeNoter {
  template <class Field>
  constexpr operator Field() const {  // NOLINT(google-explicit-constructor)
    *noted = maker_of<Field, true>();
    return {};
  }
  Shape::Maker* noted;
};

template <class T, std::size_t kAt = 0>
consteval std::size_t count_initialisers() {
  if constexpr (TakesMoreBraces<T, kAt>) return count_initialisers<T, kAt + 1>();
  return kAt;
}

inline Shape unknown_shape() { return {Shape::Kind::kOpaque}; }

template <class T, std::size_t kAt>
constexpr Shape::Maker note_initialiser() {
  Shape::Maker noted = &unknown_shape;
  // GCC 12 crashes on a constant conversion to an anonymous union.
  if constexpr (!FieldPasses<T, kAt, IsUnnamed>) {
    if constexpr (Arity<kAt>::template kTakes<T, TypeNoter>) {
      Arity<kAt>::template initialise<T>(TypeNoter{&noted});
    }
  }
  return noted;
}

template <class T>
constexpr auto note_initialisers() {
  return []<std::size_t... kAt>(std::index_sequence<kAt...>) {
    return std::array<Shape::Maker, sizeof...(kAt)>{note_initialiser<T, kAt>()...};
  }(std::make_index_sequence<count_initialisers<T>()>{});
}

template <class T>
concept SeenByInitialisers =
    std::is_class_v<T> && Initialisable<T> && sizeof(T) <= kMaxCastBytes && ConstantByDefault<T> &&
    requires { typename std::bool_constant<note_initialisers<T>().empty()>; };

template <class T>
inline constexpr auto kInitialiserMakers = note_initialisers<T>();

/// A cast leaves padding without a value, and reading that is not a constant expression.
template <class T, std::size_t kByte>
concept UsesByte = std::is_trivially_copyable_v<T> && requires {
  typename std::bool_constant<__builtin_bit_cast(ByteArray<sizeof(T)>,
                                                 __builtin_bit_cast(T, ByteArray<sizeof(T)>{}))
                                  .bytes[kByte] == 0>;
};

template <class T>
std::string used_bytes() {
  constexpr std::size_t kMaxProbedBytes = 128;
  // Compilers disagree on the bytes that a `long double` uses.
  if constexpr (sizeof(T) <= kMaxProbedBytes && alignof(T) < alignof(long double)) {
    if constexpr (std::has_unique_object_representations_v<T>) {
      return std::string(sizeof(T), 'x');
    } else if constexpr (UsesByte<T, 0>) {
      return []<std::size_t... kByte>(std::index_sequence<kByte...>) {
        return std::string{(UsesByte<T, kByte> ? 'x' : '.')...};
      }(std::make_index_sequence<sizeof(T)>{});
    }
  }
  return {};
}

template <class T>
constexpr Shape::Kind kind_of_number() {
  using enum Shape::Kind;
  if (std::is_same_v<T, bool>) return kBool;
  if (std::is_unsigned_v<T> || std::is_same_v<T, __uint128_t>) return kUnsigned;
  return std::is_integral_v<T> || std::is_same_v<T, __int128_t> ? kSigned : kFloat;
}

template <class T, bool kAsBytes>
Shape structure_of() {
  using enum Shape::Kind;
  const std::type_info* type = is_unnamed<T>() ? nullptr : &typeid(T*);
  constexpr std::size_t kSize = kAsBytes ? sizeof(T) : 0;
  if constexpr (AnyNumber<T>) {
    Shape shape{kind_of_number<T>(), nullptr, sizeof(T)};
    if (shape.kind == kFloat && sizeof(T) > sizeof(double))
      shape.details = std::is_same_v<T, long double> ? format_of_number<T>() : "binary128";
    return shape;
  } else if constexpr (std::is_pointer_v<T> || std::is_member_pointer_v<T>) {
    return {kAddress, nullptr, sizeof(T)};
  } else if constexpr (ListsEnumerators<T>) {
    return {.kind = kEnum,
            .pointer_type = type,
            .size = sizeof(T),
            .list_enumerators = &NoteOn<T>::farheap_enumerators};
  } else if constexpr (std::is_enum_v<T>) {
    return {.kind = kEnum,
            .pointer_type = type,
            .size = sizeof(T),
            .enumerators = print_enumerators<T>()};
  } else if constexpr (requires { typename FarTarget<T>::type; }) {
    require_seen_or_vouched_for<std::remove_cv_t<typename FarTarget<T>::type>>();
    return {kFarPointer, type, 0, kTargetMaker<std::remove_cv_t<typename FarTarget<T>::type>>};
  } else if constexpr (kFormOf<T> == Form::kArray) {
    return {kArray, nullptr, Parts<T>::kLength, makers_of<kAsBytes>(PartsOf<T>{})};
  } else if constexpr (kFormOf<T> == Form::kStruct) {
    return [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
      Shape shape{kStruct, type, kSize, makers_of<kAsBytes>(PartsOf<T>{}),
                  std::vector<std::optional<FieldLocation>>{locate_field<T, kIndex>()...}};
      if constexpr (kAsBytes) shape.bit_fields = locate_bit_fields<T>(PartsOf<T>{});
      return shape;
    }(std::make_index_sequence<kFieldCount<T>>{});
  } else if constexpr (kFormOf<T> != Form::kWhole) {
    return {kStandard, type, 0, makers_of<kAsBytes>(PartsOf<T>{})};
  } else if constexpr (!kAsBytes) {
    return {kOpaque, type};
  } else if constexpr (requires { typename FarTarget<typename AtomicValue<T>::type>::type; }) {
    return {kOpaque, type, kSize, kMakers<true, typename AtomicValue<T>::type>};
  } else if constexpr (SeenByInitialisers<T>) {
    return {kNameless, type, kSize, kInitialiserMakers<T>};
  } else {
    return {kOpaque, type, kSize, {}, {}, used_bytes<T>()};
  }
}

template <class T>
inline constexpr std::array<Shape::Maker, 1> kStructureMaker{&structure_of<T, false>};

template <class T, bool kInFlat>
Shape shape_of() {
  using enum Shape::Kind;
  if constexpr (!requires { sizeof(T); }) {
    return {kIncomplete, &typeid(T*)};
  } else if constexpr (HasCodec<T> && !kInFlat) {
    note_use_of_codec<T>();
    Shape shape{std::is_base_of_v<PartByPart, Codec<T>> ? kFieldCodec : kCodec, &typeid(T*), 0,
                kStructureMaker<T>};
    shape.details = codec_hides_pointers<T>() ? kHides : kShows;
    return shape;
  } else {
    return structure_of<T, kInFlat || Flat<T>>();
  }
}

}  // namespace farheap::detail
