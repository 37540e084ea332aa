// How C++ values become the bytes of far objects. storable.hpp says which types can, and how to
// write a `Codec` for any other.
#pragma once

#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <typeinfo>
#include <vector>

#include "farheap/detail/field_walk.hpp"
#include "farheap/detail/owning_types.hpp"
#include "farheap/detail/shape.hpp"
#include "farheap/errors.hpp"
#include "farheap/field_codec.hpp"
#include "farheap/storable.hpp"

namespace farheap {

/// The conversions for one type:
/// - `In` is how a value is passed in, and `bytes(in, scratch)` gives its stored form;
/// - `View` is how it is read in place, from `view(bytes)`;
/// - `load(bytes)` makes a copy, from bytes of any alignment.
template <class T>
struct Stored : detail::ShowsOwningFields<T> {
  static_assert(!detail::HoldsClaims<T>,
                "farheap cannot see what lies beside this type's owning fields. If it is only "
                "plain data, derive the class's Codec from farheap::AsBytes, and give that "
                "`static constexpr bool kCopiesAsBytes = true;`");
  static_assert(
      Storable<T>,
      "this type needs a farheap::Codec: it, or the field named below, holds a view or a "
      "raw pointer, or cannot be moved or taken apart. See docs/reference/types.md, which also "
      "shows how to store addresses anyway");
};

namespace detail {
[[noreturn]] void throw_wrong_size(std::size_t stored_bytes, const std::type_info& type);
}

template <Flat T>
struct Stored<T> : detail::ShowsOwningFields<T> {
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
struct Stored<T> : detail::ShowsOwningFields<T> {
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
      if constexpr (detail::HoldsClaims<T>) detail::name_objects(value);
      return value;
    }
  }
};

template <Encoded T>
struct Stored<T> : detail::ShowsOwningFields<T> {
  using In = const T&;
  using View = T;

  static std::string_view bytes(In value, std::string& scratch) {
    scratch.clear();
    if constexpr (HasCodec<T>) {
      detail::encode_with_codec(value, scratch);
    } else {
      FieldCodec<T>::encode(value, scratch);
    }
    return scratch;
  }
  static void check(std::string_view /*bytes*/) {}
  static View view(std::string_view bytes) { return load(bytes); }
  static T load(std::string_view bytes) {
    if constexpr (detail::HoldsClaims<T> && std::is_move_constructible_v<T>) {
      T value = decode(bytes);
      detail::name_objects(value);
      return value;
    } else {
      return decode(bytes);
    }
  }

 private:
  static T decode(std::string_view bytes) {
    if constexpr (HasCodec<T>) {
      return detail::decode_with_codec<T>(bytes);
    } else {
      return FieldCodec<T>::decode(bytes);
    }
  }
};

/// What a root remembers of a type: its name, and the layout of every type that it reaches. A
/// container's own tag includes that of each type that it stores.
template <class T>
std::string type_tag() {
  if constexpr (std::is_same_v<T, std::string>) {
    return "string";
  } else if constexpr (Sequence<T>) {
    return std::string("vector<").append(type_tag<typename T::value_type>()).append(">");
  } else {
    std::string tag = typeid(T).name();
    if constexpr (!HasCodec<T>) {
      tag.append("[").append(Flat<T> ? std::to_string(sizeof(T)) : "parts").append("]");
    }
    if constexpr (!detail::AnyNumber<T>) {
      detail::require_seen_or_vouched_for<std::remove_cv_t<T>>();
      static const std::string& layout =
          *new std::string(detail::describe(detail::maker_of<T, false>()));
      tag += layout;
    } else if constexpr (!detail::format_of_number<std::remove_cv_t<T>>().empty()) {
      tag += detail::describe_number(typeid(T), detail::format_of_number<std::remove_cv_t<T>>());
    }
    return tag;
  }
}

}  // namespace farheap
