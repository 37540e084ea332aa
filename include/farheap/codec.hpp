// How C++ values become the bytes of far objects.
//
// Trivially copyable types, `std::string` and vectors of trivially copyable types are stored as
// they are, and read in place. Any other type needs a `Codec`:
//
//   template <>
//   struct farheap::Codec<Customer> {
//     static void encode(const Customer& customer, std::string& out);  // Appends to `out`.
//     static Customer decode(std::string_view bytes);
//   };
#pragma once

#include <concepts>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <typeinfo>
#include <vector>

#include "farheap/errors.hpp"
#include "farheap/pin.hpp"

namespace farheap {

template <class T>
struct Codec {};

/// Stored through its `Codec`. Guards hold a decoded copy.
template <class T>
concept Encoded = requires(const T& value, std::string& out, std::string_view bytes) {
  Codec<T>::encode(value, out);
  { Codec<T>::decode(bytes) } -> std::same_as<T>;
};

/// Stored as its own bytes.
template <class T>
concept Flat = std::is_trivially_copyable_v<T> && alignof(T) <= kObjectAlignment && !Encoded<T> &&
               !std::is_pointer_v<T> && !std::is_same_v<T, std::string_view>;

/// Stored as an array of its elements.
template <class T>
concept Sequence =
    !Encoded<T> &&
    (std::is_same_v<T, std::string> ||
     (std::is_same_v<T, std::vector<typename T::value_type>> && Flat<typename T::value_type> &&
      !std::is_same_v<typename T::value_type, bool>));

template <class T>
concept Storable = Flat<T> || Sequence<T> || Encoded<T>;

/// Equal keys must have equal bytes, which rules out floating point and structs with padding.
template <class T>
concept StorableKey =
    Encoded<T> || std::has_unique_object_representations_v<T> ||
    (Sequence<T> && std::has_unique_object_representations_v<typename T::value_type>);

/// The conversions for one type:
/// - `In` is how a value is passed in, and `bytes(in, scratch)` gives its stored form;
/// - `View` is how it is read in place, from `view(bytes)`;
/// - `load(bytes)` makes a copy, from bytes of any alignment.
template <class T>
struct Stored;

namespace detail {
[[noreturn]] void throw_wrong_size(std::size_t stored_bytes, const std::type_info& type);
}

template <Flat T>
struct Stored<T> {
  using In = const T&;
  using View = const T&;

  static std::string_view bytes(In value, std::string& /*scratch*/) {
    return {reinterpret_cast<const char*>(std::addressof(value)), sizeof(T)};
  }
  static void check(std::string_view bytes) {
    if (bytes.size() != sizeof(T)) detail::throw_wrong_size(bytes.size(), typeid(T));
  }
  static View view(std::string_view bytes) { return *reinterpret_cast<const T*>(bytes.data()); }
  static T load(std::string_view bytes) {
    check(bytes);
    alignas(T) char aligned[sizeof(T)];  // NOLINT(*-avoid-c-arrays)
    std::memcpy(aligned, bytes.data(), sizeof(T));
    return view({aligned, sizeof(T)});
  }
};

template <Sequence T>
struct Stored<T> {
  using Element = typename T::value_type;
  using View = std::conditional_t<std::is_same_v<T, std::string>, std::string_view,
                                  std::span<const Element>>;
  using In = View;

  static std::string_view bytes(In value, std::string& /*scratch*/) {
    return {reinterpret_cast<const char*>(value.data()), value.size() * sizeof(Element)};
  }
  static void check(std::string_view bytes) {
    if (bytes.size() % sizeof(Element) != 0) detail::throw_wrong_size(bytes.size(), typeid(T));
  }
  static View view(std::string_view bytes) {
    return {reinterpret_cast<const Element*>(bytes.data()), bytes.size() / sizeof(Element)};
  }
  static T load(std::string_view bytes) {
    if constexpr (std::is_same_v<T, std::string>) {
      return T(bytes);
    } else {
      check(bytes);
      T value(bytes.size() / sizeof(Element));
      bytes.copy(reinterpret_cast<char*>(value.data()), bytes.size());
      return value;
    }
  }
};

template <Encoded T>
struct Stored<T> {
  using In = const T&;
  using View = T;

  static std::string_view bytes(In value, std::string& scratch) {
    scratch.clear();
    Codec<T>::encode(value, scratch);
    return scratch;
  }
  static void check(std::string_view /*bytes*/) {}
  static View view(std::string_view bytes) { return load(bytes); }
  static T load(std::string_view bytes) { return Codec<T>::decode(bytes); }
};

/// What a root remembers of a type. It is the same under GCC and Clang.
template <class T>
std::string type_tag() {
  if constexpr (std::is_same_v<T, std::string>) {
    return "string";
  } else if constexpr (Sequence<T>) {
    return "vector<" + type_tag<typename T::value_type>() + ">";
  } else if constexpr (Flat<T>) {
    return std::string(typeid(T).name()) + "[" + std::to_string(sizeof(T)) + "]";
  } else {
    return typeid(T).name();
  }
}

}  // namespace farheap
