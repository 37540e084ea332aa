#include "inspect/value_json.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "farheap/codec.hpp"
#include "frame/csv/text_input.hpp"

namespace farheap::inspect {
namespace {

using runtime::Layout;
using Kind = Layout::Kind;

/// Of nested values. It keeps the stack small, here and wherever the JSON goes.
constexpr int kMostValueDepth = 100;

/// The bytes do not fit their layout, or it does not say where a part ends.
struct Undecodable : std::exception {};

void check_decodable(bool is_decodable) {
  if (!is_decodable) throw Undecodable();
}

Json undecoded(const std::string& type, std::string_view bytes) {
  return {{"$type", type}, {"$bytes", to_hex(bytes)}};
}

bool is_utf8(std::string_view bytes) { return frame::sound_text_bytes(bytes) == bytes.size(); }

Json text_json(std::string_view bytes) {
  return is_utf8(bytes) ? Json(bytes) : undecoded("string", bytes);
}

__uint128_t load_bits(std::string_view bytes) {
  __uint128_t bits = 0;
  check_decodable(!bytes.empty() && bytes.size() <= sizeof bits);
  std::memcpy(&bits, bytes.data(), bytes.size());
  return bits;
}

/// JSON's readers keep no number beyond 64 bits, so a wider type is a string of digits.
Json integer_json(const Layout::Type& type, __uint128_t bits, std::size_t width) {
  const bool is_wide = type.size > sizeof(std::uint64_t);
  if (type.kind != Kind::kSigned)
    return is_wide ? Json(fmt::to_string(bits)) : Json(static_cast<std::uint64_t>(bits));
  const std::size_t unused = 128 - width;
  const __int128_t number = static_cast<__int128_t>(bits << unused) >> unused;
  return is_wide ? Json(fmt::to_string(number)) : Json(static_cast<std::int64_t>(number));
}

template <class Float>
Json float_json(std::string_view bytes) {
  const Float number = Stored<Float>::load(bytes);
  const std::string shortest = fmt::to_string(number);
  double wide = 0;
  return std::isfinite(number) && absl::SimpleAtod(shortest, &wide) ? Json(wide) : Json(shortest);
}

// A layout does not say whether an enumeration is signed.
Json enum_json(const Layout::Type& type, std::string_view bytes) {
  for (const Enumerator& enumerator : enumerators_of(type)) {
    if (enumerator.bytes == bytes) return enumerator.name;
  }
  check_decodable((bytes.back() & 0x80) == 0);
  return integer_json(type, load_bits(bytes), bytes.size() * 8);
}

Json pointer_json(const std::string& target, std::string_view bytes) {
  constexpr std::uint64_t kIdMask = (std::uint64_t{1} << 48) - 1;
  ObjectId id = Stored<ObjectId>::load(bytes);
  if (id.number >> 63 != 0) id.number &= kIdMask;  // Up to 0.5, a serial number could lie above.
  if (id.number == 0) return nullptr;
  return {{"$type", target}, {"$pointer", format_pointer(id)}};
}

bool counts_long_ticks(const std::string& type) {
  constexpr std::string_view kDuration = "std::chrono::duration<long,";
  return type.starts_with(kDuration) ||
         (type.starts_with("std::chrono::time_point<") && type.find(kDuration) != type.npos);
}

class ValueReader {
 public:
  explicit ValueReader(const Layout& layout) : layout_(layout) {}

  /// `bytes` start with the value as it lies in memory, and may go on with padding.
  Json flat(std::size_t row, std::string_view bytes, int depth) const {
    bytes = bytes.substr(0, flat_bytes(layout_, row).value_or(bytes.size()));
    try {
      check_decodable(depth < kMostValueDepth && !bytes.empty() &&
                      bytes.size() == flat_bytes(layout_, row).value_or(bytes.size()));
      return decode_flat(row, bytes, depth + 1);
    } catch (const Undecodable&) {
      return undecoded(layout_.spell(row), bytes);
    }
  }

  Json flat_elements(std::size_t row, std::string_view bytes, std::size_t each, int depth) const {
    check_decodable(each != 0 && bytes.size() % each == 0);
    Json elements = Json::array();
    for (; !bytes.empty(); bytes.remove_prefix(each))
      elements.push_back(flat(row, bytes.substr(0, each), depth));
    return elements;
  }

  /// All the bytes are the type's parts.
  Json whole(std::size_t row, std::string_view bytes, int depth) const {
    Json value = take_parts(row, bytes, depth);
    check_decodable(bytes.empty());
    return value;
  }

  // A codec that derives from `FieldCodec` may have an `encode` of its own.
  Json coded(std::size_t row, std::string_view bytes, int depth) const {
    const Layout::Type& type = layout_[row];
    Json value = undecoded(layout_.spell(row), bytes);
    if (type.kind != Kind::kFieldCodec || type.parts.size() != 1) return value;
    try {
      Json fields = whole(type.parts[0].type, bytes, depth);
      value["$as_fields"] = std::move(fields);
    } catch (const Undecodable&) {  // NOLINT(bugprone-empty-catch)
      // So it has.
    }
    return value;
  }

 private:
  Json decode_flat(std::size_t row, std::string_view bytes, int depth) const {
    const Layout::Type& type = layout_[row];
    switch (type.kind) {
      case Kind::kBool:
      case Kind::kSigned:
      case Kind::kUnsigned:
        return whole_number(type, load_bits(bytes), bytes.size() * 8);
      case Kind::kFloat:
        check_decodable(bytes.size() == sizeof(float) || bytes.size() == sizeof(double));
        return bytes.size() == sizeof(float) ? float_json<float>(bytes) : float_json<double>(bytes);
      case Kind::kEnum:
        return enum_json(type, bytes);
      case Kind::kFarPointer:
        check_decodable(type.parts.size() == 1);
        return pointer_json(layout_.spell(type.parts[0].type), bytes);
      case Kind::kArray:
        return flat_array(row, bytes, depth);
      case Kind::kStruct:
        return flat_struct(type, bytes, depth);
      case Kind::kStandard:
        return flat_standard(type, bytes, depth);
      default:
        check_decodable(counts_long_ticks(layout_.spell(row)));
        check_decodable(bytes.size() == sizeof(std::int64_t));
        return {{"$type", layout_.spell(row)}, {"$ticks", Stored<std::int64_t>::load(bytes)}};
    }
  }

  static Json whole_number(const Layout::Type& type, __uint128_t bits, std::size_t width) {
    if (type.kind != Kind::kBool) return integer_json(type, bits, width);
    check_decodable(bits <= 1);
    return bits == 1;
  }

  // Characters may be small numbers, so their text comes with their bytes.
  Json flat_array(std::size_t row, std::string_view bytes, int depth) const {
    const Layout::Type& type = layout_[row];
    const auto each =
        type.parts.size() == 1 ? flat_bytes(layout_, type.parts[0].type) : std::nullopt;
    check_decodable(each && type.size != 0);
    const std::string_view text = bytes.substr(0, bytes.find('\0'));
    if (!is_character(layout_[type.parts[0].type]) || text.empty() || !is_utf8(text) ||
        std::ranges::any_of(text, absl::ascii_iscntrl)) {
      return flat_elements(type.parts[0].type, bytes, each.value_or(0), depth);
    }
    return {{"$text", text}, {"$bytes", to_hex(bytes)}};
  }

  Json flat_struct(const Layout::Type& type, std::string_view bytes, int depth) const {
    const auto start_of = [](const Layout::Part& part) {
      return bit_width_of(part) != 0 ? part.offset / 8 : part.offset;
    };
    Json fields = Json::object();
    for (std::size_t index = 0; index < type.parts.size(); ++index) {
      const Layout::Part& part = type.parts[index];
      const std::size_t start = start_of(part);
      check_decodable(!part.name.empty() && start < bytes.size());
      std::size_t end = bytes.size();
      for (const Layout::Part& other : type.parts) {
        if (start_of(other) > start && !flat_bytes(layout_, part.type))
          end = std::min(end, start_of(other));
      }
      Json field = bit_width_of(part) != 0
                       ? bit_field(part, bytes)
                       : flat(part.type, bytes.substr(start, end - start), depth);
      fields[field_name(type, index)] = std::move(field);
    }
    return fields;
  }

  Json bit_field(const Layout::Part& part, std::string_view bytes) const {
    const std::size_t width = bit_width_of(part);
    const Layout::Type& type = layout_[part.type];
    check_decodable(width <= 64 && part.offset + width <= bytes.size() * 8);
    const __uint128_t bits = (load_bits(bytes.substr(part.offset / 8, 9)) >> (part.offset % 8)) &
                             ((__uint128_t{1} << width) - 1);
    if (type.kind != Kind::kEnum) return whole_number(type, bits, width);
    const bool may_be_negative = bits >> (width - 1) != 0;
    const auto number = static_cast<std::uint64_t>(bits);
    const std::string_view low(reinterpret_cast<const char*>(&number),
                               std::min(type.size, sizeof number));
    check_decodable(!low.empty());
    Json value = enum_json(type, low);
    return value.is_string() || !may_be_negative ? value : undecoded(layout_.spell(part.type), low);
  }

  // Every standard library lays out an optional and a pair in this way. They differ on the rest.
  Json flat_standard(const Layout::Type& type, std::string_view bytes, int depth) const {
    check_decodable(!type.parts.empty());
    const Layout::Type& first = layout_[type.parts[0].type];
    const std::size_t first_bytes = flat_bytes(layout_, type.parts[0].type).value_or(bytes.size());
    check_decodable(first_bytes < bytes.size() &&
                    (first.kind != Kind::kStruct || !first.parts.empty()));
    if (type.name == "optional") {
      check_decodable(bytes[first_bytes] == 0 || bytes[first_bytes] == 1);
      return bytes[first_bytes] == 0 ? Json() : flat(type.parts[0].type, bytes, depth);
    }
    check_decodable(type.name == "pair" && type.parts.size() == 2);
    const Layout::Type& second = layout_[type.parts[1].type];
    const bool is_pointer = second.kind == Kind::kFarPointer;
    check_decodable(is_pointer || (second.kind <= Kind::kEnum && second.size != 0));
    const std::size_t alignment = is_pointer ? alignof(ObjectId) : second.size;
    const std::size_t start = (first_bytes + alignment - 1) / alignment * alignment;
    check_decodable(start < bytes.size());
    return Json::array({flat(type.parts[0].type, bytes, depth),
                        flat(type.parts[1].type, bytes.substr(start), depth)});
  }

  // The rest follows `PartReader` in farheap/field_codec.hpp.
  Json take(std::size_t row, std::string_view& rest, int depth) const {
    const Kind kind = layout_[row].kind;
    if (kind == Kind::kCodec || kind == Kind::kFieldCodec)
      return coded(row, take_bytes(rest, take_count(rest)), depth);
    if (const auto bytes = flat_bytes(layout_, row))
      return flat(row, take_bytes(rest, *bytes), depth);
    check_decodable(kind != Kind::kArray || !may_be_flat(layout_, row));
    check_decodable(!may_hide_codec(layout_, row));
    return take_parts(layout_[row].stored_as.value_or(row), rest, depth);
  }

  Json take_parts(std::size_t row, std::string_view& rest, int depth) const {
    const Layout::Type& type = layout_[row];
    check_decodable(++depth < kMostValueDepth);
    if (type.kind == Kind::kStruct) {
      Json fields = Json::object();
      for (std::size_t index = 0; index < type.parts.size(); ++index) {
        Json field = take(type.parts[index].type, rest, depth);
        fields[field_name(type, index)] = std::move(field);
      }
      return fields;
    }
    Json elements = Json::array();
    if (is_collection(type) || (type.kind == Kind::kArray && type.parts.size() == 1)) {
      const std::size_t count = type.kind == Kind::kArray ? type.size : take_count(rest);
      check_decodable(count <= rest.size());
      if (type.name == "basic_string" && layout_[type.parts[0].type].size == 1)
        return text_json(take_bytes(rest, count));
      while (elements.size() < count) elements.push_back(take(type.parts[0].type, rest, depth));
      return elements;
    }
    check_decodable(type.kind == Kind::kStandard);
    if (type.name == "optional" && type.parts.size() == 1) {
      const std::size_t count = take_count(rest);
      check_decodable(count <= 1);
      return count == 0 ? Json() : take(type.parts[0].type, rest, depth);
    }
    if (type.name == "variant") {
      const std::size_t index = take_count(rest);
      check_decodable(index < type.parts.size());
      Json value = take(type.parts[index].type, rest, depth);
      return {{"$index", index}, {"$value", std::move(value)}};
    }
    for (const Layout::Part& part : type.parts) elements.push_back(take(part.type, rest, depth));
    return elements;
  }

  static std::string_view take_bytes(std::string_view& rest, std::size_t size) {
    check_decodable(size <= rest.size());
    return std::exchange(rest, rest.substr(size)).substr(0, size);
  }

  static std::size_t take_count(std::string_view& rest) {
    std::size_t count = 0;
    for (unsigned shift = 0;; shift += 7) {
      check_decodable(shift < 35);
      const auto byte = static_cast<unsigned char>(take_bytes(rest, 1)[0]);
      count |= std::size_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return count;
    }
  }

  const Layout& layout_;
};

}  // namespace

Json to_json(const StoredType& type, std::string_view bytes) try {
  using enum StoredType::Form;
  if (type.form == kString) return text_json(bytes);
  check_decodable(type.form != kUnknown);
  const ValueReader reader(*type.layout);
  if (type.form == kCodec) return reader.coded(type.row, bytes, 0);
  if (type.form == kParts) return reader.whole(type.row, bytes, 0);
  if (type.form == kFlatElements)
    return reader.flat_elements(type.row, bytes, flat_bytes(*type.layout, type.row).value_or(0), 0);
  check_decodable(bytes.size() == type.bytes);
  return reader.flat(type.row, bytes, 0);
} catch (const Undecodable&) {
  return undecoded(type.name, bytes);
}

std::string field_name(const Layout::Type& type, std::size_t index) {
  const Layout::Part& part = type.parts[index];
  const bool is_seen = !part.name.empty() && bit_width_of(part) == 0 && is_utf8(part.name) &&
                       !part.name.starts_with('$') &&
                       std::ranges::count(type.parts, part.name, &Layout::Part::name) == 1;
  return is_seen ? part.name : std::to_string(index);
}

std::string to_hex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

std::optional<std::string> from_hex(const std::string& text) {
  if (text.size() % 2 != 0 || !std::ranges::all_of(text, absl::ascii_isxdigit)) return std::nullopt;
  return absl::HexStringToBytes(text);
}

std::string format_pointer(ObjectId id) { return fmt::format("{:016x}:{}", id.heap, id.number); }

std::optional<ObjectId> parse_pointer(const std::string& text) {
  const std::size_t colon = text.find(':');
  ObjectId id;
  if (colon == std::string::npos || !absl::SimpleHexAtoi(text.substr(0, colon), &id.heap) ||
      !absl::SimpleAtoi(text.substr(colon + 1), &id.number)) {
    return std::nullopt;
  }
  return id;
}

}  // namespace farheap::inspect
