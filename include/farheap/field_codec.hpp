// Stores a value part by part. docs/internals/heap-format.md gives the bytes.
//
// Types that need it get it unasked. Ask for it to leave the padding out of a key:
//
//   template <>
//   struct farheap::Codec<Key> : farheap::FieldCodec<Key> {};
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <typeinfo>
#include <utility>

#include "farheap/detail/unnamed_bits.hpp"
#include "farheap/storable.hpp"

namespace farheap {
namespace detail {

/// A string or vector whose elements are copied all at once.
template <class T>
concept CopiedInOneRun = CopiedWhole<typename T::value_type> && requires(T& values) {
  values.data();
  values.resize(0);
} && std::is_default_constructible_v<typename T::value_type>;

/// Calls `visit` with each part that lies within the value's own bytes.
template <class T, class Visit>
void for_each_inline_part(const T& value, const Visit& visit) {
  if constexpr (kFormOf<T> == Form::kStruct) {
    for_each_field(value, visit);
  } else if constexpr (kFormOf<T> == Form::kTuple) {
    std::apply([&](const auto&... elements) { (visit(elements), ...); }, value);
  } else if constexpr (kFormOf<T> == Form::kOptional) {
    if (value.has_value()) visit(*value);
  } else if constexpr (kFormOf<T> == Form::kVariant) {
    std::visit(visit, value);
  } else if constexpr (kFormOf<T> == Form::kArray) {
    for (const auto& element : value) visit(element);
  }
}

/// The byte at this address, if a part that is stored as its own bytes lies there, or else zero.
template <class T>
char stored_byte_at(std::uintptr_t address, const T& value) {
  char byte = 0;
  for_each_inline_part(value, [&]<class Part>(const Part& part) {
    const std::uintptr_t offset = address - reinterpret_cast<std::uintptr_t>(std::addressof(part));
    if (offset >= sizeof(Part)) return;
    if constexpr (!HasCodec<Part> && CopiedWhole<Part>) {
      std::string bytes(reinterpret_cast<const char*>(std::addressof(part)), sizeof(Part));
      clear_unused_bits<Part>(bytes);
      byte = static_cast<char>(byte | bytes[offset]);
    } else if constexpr (!HasCodec<Part>) {
      byte = static_cast<char>(byte | stored_byte_at(address, part));
    }
  });
  return byte;
}

/// An empty part takes a byte. It is that of the part whose address it shares in `whole`, which is
/// the value or a collection's element, and otherwise zero. So equal values have equal bytes.
class PartWriter {
 public:
  explicit PartWriter(std::string& out) : out_(out) {}

  template <class T, class Whole>
  void put(const T& value, const Whole& whole) {
    if constexpr (HasCodec<T>) {
      std::string bytes;
      encode_with_codec(value, bytes);
      put_count(bytes.size());
      out_.append(bytes);
    } else if constexpr (CopiedWhole<T> && std::is_empty_v<T> && sizeof(T) == 1) {
      out_.push_back(
          stored_byte_at(reinterpret_cast<std::uintptr_t>(std::addressof(value)), whole));
    } else if constexpr (CopiedWhole<T>) {
      put_whole(std::addressof(value), 1);
    } else {
      put_parts(value, whole);
    }
  }

  template <class T, class Whole>
  void put_parts(const T& value, const Whole& whole) {
    if constexpr (kFormOf<T> == Form::kCollection) {
      put_count(value.size());
      if constexpr (CopiedInOneRun<T>) {
        put_whole(value.data(), value.size());
      } else {
        for (const typename T::value_type& element : value) put(element, element);
      }
    } else {
      if constexpr (kFormOf<T> == Form::kOptional) put_count(value.has_value() ? 1 : 0);
      if constexpr (kFormOf<T> == Form::kVariant) put_count(value.index());
      for_each_inline_part(value, [&](const auto& part) { this->put(part, whole); });
    }
  }

 private:
  template <class T>
  void put_whole(const T* values, std::size_t count) {
    const std::size_t start = out_.size();
    out_.append(reinterpret_cast<const char*>(values), count * sizeof(T));
    clear_unused_bits<T>(std::span(out_).subspan(start));
  }
  void put_count(std::size_t count) {
    for (; count >= 0x80; count >>= 7) out_.push_back(static_cast<char>(count | 0x80));
    out_.push_back(static_cast<char>(count));
  }

  std::string& out_;
};

template <class T>
consteval bool takes_no_bytes() {
  constexpr Form kForm = kFormOf<T>;
  if constexpr (HasCodec<T> || CopiedWhole<T> ||
                (kForm != Form::kTuple && kForm != Form::kStruct && kForm != Form::kArray)) {
    return false;
  } else if constexpr (requires { requires Parts<T>::kLength == 0; }) {
    return true;
  } else {
    return []<class... Types>(TypeList<Types...>) {
      return (takes_no_bytes<std::remove_const_t<Types>>() && ...);
    }(PartsOf<T>{});
  }
}

[[noreturn]] void throw_undecodable(const std::type_info& type);

/// Throws `TypeMismatch` for bytes that no `PartWriter` wrote for the type.
class PartReader {
 public:
  PartReader(std::string_view bytes, const std::type_info& whole) : rest_(bytes), whole_(whole) {}

  template <class T>
  T take() {
    if constexpr (HasCodec<T>) {
      return decode_with_codec<T>(take_bytes(take_count()));
    } else if constexpr (CopiedWhole<T>) {
      ByteArray<sizeof(T)> bytes;
      take_into(bytes);
      return from_bytes<T>(bytes);
    } else {
      return take_parts<T>(PartsOf<T>{});
    }
  }

  // Braces evaluate their elements in order.
  template <class T, class... Types>
  T take_parts(TypeList<Types...> /*parts*/) {
    if constexpr (kFormOf<T> == Form::kOptional) {
      if (take_choice(2) == 0) return std::nullopt;
      return T(std::in_place, take<std::remove_const_t<Types>>()...);
    } else if constexpr (kFormOf<T> == Form::kVariant) {
      return take_alternative<T>(take_choice(sizeof...(Types)));
    } else if constexpr (kFormOf<T> == Form::kCollection) {
      return take_collection<T>();
    } else if constexpr (kFormOf<T> == Form::kArray) {
      T value{};
      for (auto& element : value) take_into(element);
      return value;
    } else if constexpr (kFormOf<T> == Form::kTuple || kBuiltFromFields<T, TypeList<Types...>>) {
      return T{take<std::remove_const_t<Types>>()...};
    } else {
      T value = T();
      for_each_field(value, [this](auto& field) { this->take_into(field); });
      return value;
    }
  }

  void finish() const { check(rest_.empty()); }

 private:
  template <class T>
  void take_into(T& value) {
    if constexpr (CopiedWhole<T>) {
      std::memcpy(static_cast<void*>(std::addressof(value)), take_bytes(sizeof(T)).data(),
                  std::is_empty_v<T> ? 0 : sizeof(T));  // An empty field may overlap another.
    } else if constexpr (std::is_array_v<T>) {
      for (auto& element : value) take_into(element);
    } else {
      value = take<T>();
    }
  }

  template <class T, std::size_t kIndex = 0>
  T take_alternative(std::size_t index) {
    if constexpr (kIndex + 1 < std::variant_size_v<T>) {
      if (index != kIndex) return take_alternative<T, kIndex + 1>(index);
    }
    using Alternative = std::remove_const_t<std::variant_alternative_t<kIndex, T>>;
    return T(std::in_place_index<kIndex>, take<Alternative>());
  }

  template <class T>
  T take_collection() {
    using Element = typename T::value_type;
    const std::size_t count = take_count();
    check(takes_no_bytes<Element>() || count <= rest_.size());
    T values;
    if constexpr (CopiedInOneRun<T>) {
      const std::string_view bytes = take_bytes(count * sizeof(Element));
      values.resize(count);
      bytes.copy(reinterpret_cast<char*>(values.data()), bytes.size());
    } else if constexpr (requires { values.capacity(); }) {
      values.reserve(count);
      for (std::size_t i = 0; i < count; ++i) values.push_back(take<Element>());
    } else {
      for (std::size_t i = 0; i < count; ++i) values.insert(values.end(), take<Element>());
      check(values.size() == count);  // A new comparison may take two of a set's keys for one.
    }
    return values;
  }

  std::string_view take_bytes(std::size_t size) {
    check(size <= rest_.size());
    const std::string_view bytes(rest_.data(), size);
    rest_.remove_prefix(size);
    return bytes;
  }
  std::size_t take_count() {
    constexpr unsigned kMaxCountBits = 35;
    std::size_t count = 0;
    for (unsigned shift = 0;; shift += 7) {
      check(shift < kMaxCountBits);
      const auto byte = static_cast<unsigned char>(take_bytes(1)[0]);
      count |= std::size_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return count;
    }
  }
  std::size_t take_choice(std::size_t choices) {
    const std::size_t choice = take_count();
    check(choice < choices);
    return choice;
  }
  void check(bool valid) const {
    if (!valid) throw_undecodable(whole_);
  }

  std::string_view rest_;
  const std::type_info& whole_;
};

}  // namespace detail

/// A `Codec` of your own may call these for the parts of its type.
template <class T>
struct FieldCodec : detail::PartByPart {
  /// Only `detail::HasOwnCodec` names this.
  static void encode(detail::PartByPart);
  static void encode(const T& value, std::string& out) {
    static_assert(detail::can_store_parts<T>(), "a part of this type needs a farheap::Codec");
    detail::PartWriter(out).put_parts(value, value);
  }
  static T decode(std::string_view bytes) {
    detail::PartReader reader(bytes, typeid(T));
    T value = reader.take_parts<T>(detail::PartsOf<T>{});
    reader.finish();
    return value;
  }
};

}  // namespace farheap
