// The encoding of data messages and of all that is stored: little-endian, fixed-width, with no
// padding and no field tags. Control messages have numbered fields instead (numbered_fields.hpp).
//
// A struct names its fields once, with FARHEAP_FIELDS. Strings, vectors and maps carry a 32-bit
// count, an optional one byte, and a variant its one-byte index, so a variant of messages is a
// protocol: append new alternatives at its end. Decoding never reads out of bounds, and allocates
// only in proportion to the bytes that it has consumed. A decoded `string_view` borrows the input.
// A type with a layout of its own has `put_to` and `get_from` instead of fields.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

/// Lists a struct's members in wire order. The list may be empty.
#define FARHEAP_FIELDS(...)                       \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace farheap::protocol {

static_assert(std::endian::native == std::endian::little);

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;
template <class T>
concept HasFields = requires(const T& value) { value.fields(); };
template <class T>
concept HasOwnLayout = requires { &T::put_to; };

/// Unchecked access for hot paths that have already tested their bounds.
template <Scalar T>
T load(const char* at) {
  T value;
  std::memcpy(&value, at, sizeof value);
  return value;
}

template <Scalar T>
char* store(char* at, T value) {
  std::memcpy(at, &value, sizeof value);
  return at + sizeof value;
}

inline char* store_bytes(char* at, std::string_view bytes) {
  if (!bytes.empty()) std::memcpy(at, bytes.data(), bytes.size());
  return at + bytes.size();
}

/// Appends encoded values to a string.
class WireWriter {
 public:
  explicit WireWriter(std::string& out) : out_(out) {}

  template <Scalar T>
  void put(T value) {
    out_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }
  void put(std::string_view text) {
    put_count(text.size());
    out_.append(text);
  }
  template <class T>
  void put(const std::vector<T>& items) {
    put_count(items.size());
    for (const T& item : items) put(item);
  }
  template <class K, class V>
  void put(const std::map<K, V>& items) {
    put_count(items.size());
    for (const auto& [key, value] : items) {
      put(key);
      put(value);
    }
  }
  template <class T, std::size_t N>
  void put(const std::array<T, N>& items) {
    for (const T& item : items) put(item);
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class... T>
  void put(const std::variant<T...>& value) {
    put(static_cast<std::uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { this->put(alternative); }, value);
  }
  template <HasFields T>
  void put(const T& message) {
    std::apply([&](const auto&... field) { (this->put(field), ...); }, message.fields());
  }
  template <HasOwnLayout T>
  void put(const T& value) {
    value.put_to(*this);
  }

 private:
  void put_count(std::size_t count) { put(static_cast<std::uint32_t>(count)); }

  std::string& out_;
};

/// Consumes encoded values. After any `get` has returned false, the input is malformed.
class WireReader {
 public:
  explicit WireReader(std::string_view input) : rest_(input) {}

  std::string_view rest() const { return rest_; }

  [[nodiscard]] bool get_bytes(std::size_t count, std::string_view& bytes) {
    if (count > rest_.size()) return false;
    bytes = rest_.substr(0, count);
    rest_.remove_prefix(count);
    return true;
  }

  /// An enum that names its highest value `kLast` is checked against it.
  template <Scalar T>
  [[nodiscard]] bool get(T& value) {
    if (rest_.size() < sizeof value) return false;
    value = load<T>(rest_.data());
    rest_.remove_prefix(sizeof value);
    if constexpr (requires { T::kLast; }) return value <= T::kLast;
    return true;
  }
  [[nodiscard]] bool get(bool& value) {
    std::uint8_t byte = 0;
    if (!get(byte) || byte > 1) return false;
    value = byte == 1;
    return true;
  }
  [[nodiscard]] bool get(std::string_view& text) {
    std::uint32_t count = 0;
    return get(count) && get_bytes(count, text);
  }
  [[nodiscard]] bool get(std::string& text) {
    std::string_view view;
    if (!get(view)) return false;
    text = view;
    return true;
  }
  template <class T>
  [[nodiscard]] bool get(std::vector<T>& items) {
    items.clear();
    return get_each([&] { return get(items.emplace_back()); });
  }
  template <class K, class V>
  [[nodiscard]] bool get(std::map<K, V>& items) {
    items.clear();
    return get_each([&] {
      K key{};
      // Keys come in order, once each, so a map has only one encoding.
      return get(key) && (items.empty() || items.rbegin()->first < key) &&
             get(items[std::move(key)]);
    });
  }
  template <class T, std::size_t N>
  [[nodiscard]] bool get(std::array<T, N>& items) {
    return std::apply([&](auto&... item) { return (this->get(item) && ...); }, items);
  }
  template <class T>
  [[nodiscard]] bool get(std::optional<T>& value) {
    bool present = false;
    value.reset();
    return get(present) && (!present || get(value.emplace()));
  }
  template <class... T>
  [[nodiscard]] bool get(std::variant<T...>& value) {
    std::uint8_t index = 0;
    return get(index) && get_alternative(index, value, std::index_sequence_for<T...>{});
  }
  template <HasFields T>
  [[nodiscard]] bool get(T& message) {
    return std::apply([&](auto&... field) { return (this->get(field) && ...); }, message.fields());
  }
  template <HasOwnLayout T>
  [[nodiscard]] bool get(T& value) {
    return value.get_from(*this);
  }

 private:
  template <class GetItem>
  bool get_each(GetItem get_item) {
    std::uint32_t count = 0;
    if (!get(count) || count > rest_.size()) return false;
    for (; count > 0; --count) {
      if (!get_item()) return false;
    }
    return true;
  }

  template <class Variant, std::size_t... I>
  bool get_alternative(std::size_t index, Variant& value, std::index_sequence<I...> /*indices*/) {
    return ((index == I && get(value.template emplace<I>())) || ...);
  }

  std::string_view rest_;
};

template <class T>
std::string encode(const T& value) {
  std::string bytes;
  WireWriter(bytes).put(value);
  return bytes;
}

/// Empty unless `bytes` is exactly one well-formed `T`.
template <class T>
std::optional<T> decode(std::string_view bytes) {
  std::optional<T> value(std::in_place);
  WireReader reader(bytes);
  if (!reader.get(*value) || !reader.rest().empty()) value.reset();
  return value;
}

}  // namespace farheap::protocol
