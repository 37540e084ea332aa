// What a type is made of. Checks, codecs and layouts all take types apart in this one way.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>

#include "farheap/detail/fields.hpp"

namespace farheap::detail {

/// libstdc++ counts the last three only in its GNU modes, and builds in either must agree.
template <class T>
concept AnyNumber = std::is_arithmetic_v<T> ||
#ifdef __SIZEOF_FLOAT128__
                    std::is_same_v<std::remove_cv_t<T>, __float128> ||
#endif
                    std::is_same_v<std::remove_cv_t<T>, __int128_t> ||
                    std::is_same_v<std::remove_cv_t<T>, __uint128_t>;

enum class Form : std::uint8_t {
  /// A scalar, or a class that cannot be taken apart.
  kWhole,
  kArray,
  kOptional,
  kVariant,
  /// A pair or a tuple.
  kTuple,
  kStruct,
  /// A string, vector, map or other container of the standard library.
  kCollection,
};

/// A comparison or hash with state of its own would be lost when the collection is stored.
template <class T>
concept HasStatefulOrder =
    !std::is_empty_v<typename T::key_compare> || !std::is_empty_v<typename T::hasher> ||
    !std::is_empty_v<typename T::key_equal>;

/// A class of the program's own is not one even if it derives from one, for it may hold more.
template <class T>
concept StandardCollection = requires(T& values, typename T::value_type value) {
  typename T::allocator_type;
  values.insert(values.end(), std::move(value));
} && !HasStatefulOrder<T> && (spelling<T>().find("T = std::") != std::string_view::npos);

template <Form kOwnForm, class List>
struct MadeOf {
  static constexpr Form kForm = kOwnForm;
  using Types = List;
};

template <class T>
struct Parts : MadeOf<Form::kWhole, TypeList<>> {};
template <class Element, std::size_t N>
struct Parts<Element[N]> : MadeOf<Form::kArray, TypeList<Element>> {
  static constexpr std::size_t kLength = N;
};
template <class Element, std::size_t N>
struct Parts<std::array<Element, N>> : MadeOf<Form::kArray, TypeList<Element>> {
  static constexpr std::size_t kLength = N;
};
template <class Value>
struct Parts<std::optional<Value>> : MadeOf<Form::kOptional, TypeList<Value>> {};
template <class... Alternatives>
struct Parts<std::variant<Alternatives...>> : MadeOf<Form::kVariant, TypeList<Alternatives...>> {};
template <class First, class Second>
struct Parts<std::pair<First, Second>> : MadeOf<Form::kTuple, TypeList<First, Second>> {};
template <class... Elements>
struct Parts<std::tuple<Elements...>> : MadeOf<Form::kTuple, TypeList<Elements...>> {};
template <Reflectable T>
struct Parts<T> : MadeOf<Form::kStruct, FieldTypes<T>> {};
template <StandardCollection T>
struct Parts<T> : MadeOf<Form::kCollection, TypeList<typename T::value_type>> {};

template <class T>
inline constexpr Form kFormOf = Parts<std::remove_cv_t<T>>::kForm;
template <class T>
using PartsOf = typename Parts<std::remove_cv_t<T>>::Types;

}  // namespace farheap::detail
