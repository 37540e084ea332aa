// Writes and reads messages with numbered fields, in the Protocol Buffers encoding.
//
// A frame has exactly one field, whose number is the kind of the message that it holds. Scalars are
// varints, and are written even when zero. A vector or a set is a repeated field, and a map repeats
// a struct with the key as field 1 and the value as field 2. A stored struct is a field of bytes.
// Decoding never reads out of bounds, and allocates only in proportion to the frame.
#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/varint.hpp>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "protocol/numbered_fields.hpp"
#include "protocol/wire.hpp"

namespace farheap::protocol {

template <std::uint32_t... Numbers>
consteval bool are_distinct() {
  std::array<std::uint32_t, sizeof...(Numbers)> numbers{Numbers...};
  std::ranges::sort(numbers);
  return std::ranges::adjacent_find(numbers) == numbers.end();
}

template <class K, class V>
struct MapEntry {
  K key;
  V value;
  FARHEAP_NUMBERED_FIELDS(field<1>(key), field<2>(value))
};

/// An item of a vector of vectors. Repeating its own items would not show where it ends.
template <class Items>
struct InnerVector {
  Items items;
  FARHEAP_NUMBERED_FIELDS(field<1>(items))
};

/// Not protozero's writer, which appends a byte at a time and leaves out a struct with no bytes.
class NumberedWriter {
 public:
  std::string finish() && {
    out_.resize(size_);
    return std::move(out_);
  }

  template <Scalar T>
  void put(std::uint32_t number, T value) {
    put_key(number, protozero::pbf_wire_type::varint);
    put_varint(static_cast<std::uint64_t>(value));
  }
  void put(std::uint32_t number, const std::string& text) {
    put_key(number, protozero::pbf_wire_type::length_delimited);
    put_varint(text.size());
    size_ += text.copy(room_for(text.size()), text.size());
  }
  template <class T>
  void put(std::uint32_t number, const std::optional<T>& value) {
    if (value) put(number, *value);
  }
  template <class T>
  void put(std::uint32_t number, const std::vector<T>& items) {
    for (const T& item : items) put(number, item);
  }
  template <class T>
  void put(std::uint32_t number, const std::vector<std::vector<T>>& vectors) {
    for (const auto& items : vectors) put(number, InnerVector<const std::vector<T>&>{items});
  }
  template <class T>
  void put(std::uint32_t number, const std::set<T>& items) {
    for (const T& item : items) put(number, item);
  }
  template <class K, class V>
  void put(std::uint32_t number, const std::map<K, V>& items) {
    for (const auto& [key, value] : items) put(number, MapEntry<const K&, const V&>{key, value});
  }
  template <HasFields T>
  void put(std::uint32_t number, const T& stored) {
    put(number, encode(stored));
  }
  template <HasNumberedFields T>
  void put(std::uint32_t number, const T& value) {
    put_key(number, protozero::pbf_wire_type::length_delimited);
    put_varint(0);  // Most lengths take one byte.
    const std::size_t start = size_;
    put_fields(value.numbered_fields());
    const std::size_t length = size_ - start;
    if (const auto more = static_cast<std::size_t>(protozero::length_of_varint(length) - 1)) {
      char* const end = room_for(more);
      std::copy_backward(end - length, end, end + more);
      size_ += more;
    }
    protozero::add_varint_to_buffer(&out_[start - 1], length);
  }

 private:
  char* room_for(std::size_t bytes) {
    if (out_.size() - size_ < bytes) out_.resize(2 * (size_ + bytes));
    return out_.data() + size_;
  }
  void put_varint(std::uint64_t value) {
    size_ += static_cast<std::size_t>(
        protozero::add_varint_to_buffer(room_for(protozero::max_varint_length), value));
  }
  void put_key(std::uint32_t number, protozero::pbf_wire_type type) {
    put_varint((std::uint64_t{number} << 3) | static_cast<std::uint64_t>(type));
  }
  template <class... Field>
  void put_fields(const std::tuple<Field...>& fields) {
    static_assert(are_distinct<Field::kNumber...>(), "two fields have the same number");
    (put(Field::kNumber, std::get<Field>(fields).value), ...);
  }

  std::string out_;
  std::size_t size_ = 0;  // The rest of `out_` is room.
};

/// Each `get` reads the field that `in` stands at. Malformed input makes it return false, or throw
/// `protozero::exception`.
class NumberedReader {
 public:
  explicit NumberedReader(std::size_t frame_bytes)
      : room_bytes_(kSpareRoomBytes + (kRoomForEachByte * frame_bytes)) {}

  template <std::unsigned_integral T>
  bool get(protozero::pbf_reader& in, T& value) {
    if (in.wire_type() != protozero::pbf_wire_type::varint) return false;
    const std::uint64_t wide = in.get_uint64();
    value = static_cast<T>(wide);
    return wide <= std::uint64_t{std::numeric_limits<T>::max()};
  }
  template <class T>
    requires std::is_enum_v<T>
  bool get(protozero::pbf_reader& in, T& value) {
    std::underlying_type_t<T> number = 0;
    if (!get(in, number)) return false;
    value = T{number};
    if constexpr (requires { T::kLast; }) return value <= T::kLast;
    return true;
  }
  static bool get(protozero::pbf_reader& in, std::string& text) {
    if (!has_bytes(in)) return false;
    text = in.get_bytes();
    return true;
  }
  template <class T>
  bool get(protozero::pbf_reader& in, std::optional<T>& value) {
    return get(in, value.emplace());
  }
  template <class T>
  bool get(protozero::pbf_reader& in, std::vector<T>& items) {
    return take_room(sizeof(T)) && get(in, items.emplace_back());
  }
  template <class T>
  bool get(protozero::pbf_reader& in, std::vector<std::vector<T>>& vectors) {
    if (!take_room(sizeof(std::vector<T>))) return false;
    InnerVector<std::vector<T>&> inner{vectors.emplace_back()};
    return get(in, inner);
  }
  template <class T>
  bool get(protozero::pbf_reader& in, std::set<T>& items) {
    T item{};
    return take_room(sizeof item) && get(in, item) && items.insert(std::move(item)).second;
  }
  template <class K, class V>
  bool get(protozero::pbf_reader& in, std::map<K, V>& items) {
    MapEntry<K, V> entry{};
    return take_room(sizeof entry) && get(in, entry) &&
           items.emplace(std::move(entry.key), std::move(entry.value)).second;
  }
  template <HasFields T>
  bool get(protozero::pbf_reader& in, T& stored) {
    if (!has_bytes(in)) return false;
    const protozero::data_view bytes = in.get_view();
    WireReader reader({bytes.data(), bytes.size()});
    return reader.get(stored) && reader.rest().empty();
  }
  template <HasNumberedFields T>
  bool get(protozero::pbf_reader& in, T& value) {
    if (!has_bytes(in)) return false;
    for (protozero::pbf_reader fields = in.get_message(); fields.next();) {
      if (!get_or_skip(fields, value.numbered_fields())) return false;
    }
    return true;
  }
  template <class... Message>
  bool get(protozero::pbf_reader& in, std::variant<Message...>& message) {
    const std::uint32_t kind = ((in.tag() == Message::kKind) || ...) ? in.tag() : kUnknownKind;
    return ((kind == Message::kKind && get(in, message.template emplace<Message>())) || ...);
  }

 private:
  /// Two bytes can stand for an empty item of any size.
  static constexpr std::size_t kRoomForEachByte = 16;
  static constexpr std::size_t kSpareRoomBytes = 65536;

  static bool has_bytes(const protozero::pbf_reader& in) {
    return in.wire_type() == protozero::pbf_wire_type::length_delimited;
  }

  bool take_room(std::size_t bytes) {
    if (bytes > room_bytes_) return false;
    room_bytes_ -= bytes;
    return true;
  }

  template <class... Field>
  bool get_or_skip(protozero::pbf_reader& in, [[maybe_unused]] const std::tuple<Field...>& fields) {
    [[maybe_unused]] const std::uint32_t number = in.tag();
    if (((number != Field::kNumber) && ...)) {
      in.skip();
      return true;
    }
    return ((number == Field::kNumber && get(in, std::get<Field>(fields).value)) || ...);
  }

  std::size_t room_bytes_;
};

/// One of the messages has `kUnknownKind`.
template <class... Message>
std::string encode_numbered(const std::variant<Message...>& message) {
  static_assert(are_distinct<Message::kKind...>(), "two messages have the same kind");
  static_assert(((Message::kKind >= kFirstKind) && ...));
  NumberedWriter writer;
  std::visit([&]<class One>(const One& one) { writer.put(One::kKind, one); }, message);
  return std::move(writer).finish();
}

/// Empty unless the frame is exactly one well-formed message.
template <class Variant>
std::optional<Variant> decode_numbered(std::string_view frame) {
  std::optional<Variant> message(std::in_place);
  try {
    protozero::pbf_reader in(frame.data(), frame.size());
    if (!in.next() || !NumberedReader(frame.size()).get(in, *message) || in.next()) message.reset();
  } catch (const protozero::exception&) {
    message.reset();
  }
  return message;
}

}  // namespace farheap::protocol
