// Names a part of a vector's element, or of a map's key or value, as a column that queries can use.
//
//   field("cents", &Order::cents)       a member of the element or value
//   field<double>("price")              the whole element or value
//   key_field<std::uint64_t>("id")      the whole key, or with a member pointer, part of it
//
// A field is an integer of up to 64 bits, an enum, a float, a double, a bool, a `Timestamp`, a
// character array (up to its first NUL) or a whole `std::string`. A query that reads a
// `std::uint64_t` too large for an int64 throws `InvalidArgument`, unless the field is
// `wrapping()`.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <string>
#include <type_traits>
#include <utility>

#include "farheap/batch.hpp"
#include "farheap/detail/as_bytes.hpp"

namespace farheap {

namespace detail {

enum class FieldEncoding : std::uint8_t {
  kSigned,
  kUnsigned,
  kFloat,
  kBool,
  kTimestamp,
  kCharArray,
  kWholeString,
  kLast = kWholeString,
};

template <class T>
constexpr FieldEncoding field_encoding() {
  if constexpr (std::is_enum_v<T>) {
    return field_encoding<std::underlying_type_t<T>>();
  } else if constexpr (std::is_same_v<T, bool>) {
    return FieldEncoding::kBool;
  } else if constexpr (std::is_integral_v<T>) {
    static_assert(sizeof(T) <= sizeof(std::int64_t),
                  "a column holds at most 64 bits; store this integer as two members");
    return std::is_signed_v<T> ? FieldEncoding::kSigned : FieldEncoding::kUnsigned;
  } else if constexpr (std::is_same_v<T, float> || std::is_same_v<T, double>) {
    return FieldEncoding::kFloat;
  } else if constexpr (std::is_same_v<T, Timestamp>) {
    return FieldEncoding::kTimestamp;
  } else if constexpr (std::is_same_v<T, std::string>) {
    return FieldEncoding::kWholeString;
  } else {
    static_assert(std::is_same_v<T, std::array<char, sizeof(T)>> ||
                      (std::rank_v<T> == 1 && std::is_same_v<std::remove_extent_t<T>, char>),
                  "this type cannot be a column");
    return FieldEncoding::kCharArray;
  }
}

struct FieldPlace {
  std::string name;
  bool in_key = false;
  FieldEncoding encoding = FieldEncoding::kSigned;
  std::uint32_t offset = 0;
  std::uint32_t bytes = 0;
};

template <class Part>
FieldPlace place_of(std::string name, bool in_key, std::uint32_t offset = 0) {
  return {std::move(name), in_key, field_encoding<Part>(), offset, sizeof(Part)};
}

template <class Record, class Member>
std::uint32_t offset_of(Member Record::* member) {
  static_assert(CopiesAsBytes<Record>, "agents read only types stored as they are");
  const auto record = from_bytes<Record>(std::array<char, sizeof(Record)>{});
  return static_cast<std::uint32_t>(reinterpret_cast<const char*>(std::addressof(record.*member)) -
                                    reinterpret_cast<const char*>(std::addressof(record)));
}

}  // namespace detail

template <class Record, bool kInKey>
struct RecordField {
  detail::FieldPlace place;

  /// Reads an unsigned 64-bit field as the int64 with the same bits, which suits hashes and IDs.
  RecordField wrapping() const {
    RecordField wrapped = *this;
    if (place.encoding == detail::FieldEncoding::kUnsigned && place.bytes == sizeof(std::int64_t)) {
      wrapped.place.encoding = detail::FieldEncoding::kSigned;
    }
    return wrapped;
  }
};

template <class Record>
RecordField<Record, false> field(std::string name) {
  return {detail::place_of<Record>(std::move(name), false)};
}
template <class Record, class Member>
RecordField<Record, false> field(std::string name, Member Record::* member) {
  return {detail::place_of<Member>(std::move(name), false, detail::offset_of(member))};
}
template <class Key>
RecordField<Key, true> key_field(std::string name) {
  return {detail::place_of<Key>(std::move(name), true)};
}
template <class Key, class Member>
RecordField<Key, true> key_field(std::string name, Member Key::* member) {
  return {detail::place_of<Member>(std::move(name), true, detail::offset_of(member))};
}

}  // namespace farheap
