#include "inspect/key_bytes.hpp"

#include <absl/numeric/int128.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <array>
#include <utility>

#include "containers/common/bytes_of.hpp"
#include "farheap/errors.hpp"
#include "farheap/object_space.hpp"
#include "inspect/value_json.hpp"

namespace farheap::inspect {
namespace {

using runtime::Layout;
using Kind = Layout::Kind;

constexpr int kMostKeyDepth = 32;

[[noreturn]] void throw_underivable(const std::string& type, std::string_view advice = "") {
  throw InvalidArgument(
      fmt::format("the stored bytes of {} cannot be derived from text; give the key's bytes in "
                  "hexadecimal, with --hex{}",
                  type, advice));
}

// It follows `PartWriter` in farheap/field_codec.hpp.
class KeyWriter {
 public:
  explicit KeyWriter(const Layout& layout) : layout_(layout) {}

  KeyBytes key;

  /// As it lies in memory.
  void put_flat(std::size_t row, const Json& value, int depth) {
    const Layout::Type& type = layout_[row];
    if (++depth > kMostKeyDepth) refuse(row);
    if (type.kind == Kind::kStandard && type.name == "pair") return put_pair(row, value, depth);
    const std::size_t size = flat_bytes(layout_, row).value_or(0);
    if (size == 0 || size > kMaxKeyBytes) refuse(row);
    if (value.is_object() && value.contains("$bytes")) return put_hex(row, value["$bytes"], size);
    switch (type.kind) {
      case Kind::kBool:
        expect(value.is_boolean(), row, value);
        return key.bytes.push_back(value == true ? 1 : 0);
      case Kind::kSigned:
      case Kind::kUnsigned:
        return put_integer(row, value);
      case Kind::kEnum:
        for (const Enumerator& enumerator : enumerators_of(type)) {
          if (value == enumerator.name) return void(key.bytes += enumerator.bytes);
        }
        return put_integer(row, value);
      case Kind::kFarPointer:
        return put_pointer(row, value);
      case Kind::kArray:
        return put_flat_array(row, value, depth);
      case Kind::kStruct:
        return put_flat_struct(row, value, depth);
      default:
        refuse(row);
    }
  }

  void put_parts(std::size_t row, const Json& value, int depth) {
    const Layout::Type& type = layout_[row];
    if (++depth > kMostKeyDepth) refuse(row);
    if (type.kind == Kind::kStruct) {
      for (std::size_t index = 0; index < type.parts.size(); ++index)
        put(type.parts[index].type, field(row, value, index), depth);
    } else if (type.kind == Kind::kArray || is_collection(type)) {
      put_elements(row, value, depth);
    } else if (type.kind != Kind::kStandard) {
      refuse(row);
    } else if (type.name == "optional") {
      put_count(value.is_null() ? 0 : 1);
      if (!value.is_null()) put(type.parts.at(0).type, value, depth);
    } else if (type.name == "variant") {
      expect(value.is_object() && value.contains("$index") && value.contains("$value") &&
                 value["$index"].is_number_unsigned() && value["$index"] < type.parts.size(),
             row, value);
      const auto index = value["$index"].get<std::size_t>();
      put_count(index);
      put(type.parts[index].type, value["$value"], depth);
    } else {
      expect(value.is_array() && value.size() == type.parts.size(), row, value);
      for (std::size_t index = 0; index < type.parts.size(); ++index)
        put(type.parts[index].type, value[index], depth);
    }
  }

  void expect(bool is_as_expected, std::size_t row, const Json& value) const {
    if (is_as_expected) return;
    throw InvalidArgument(fmt::format("{} is no {}; write a key as values are shown, in JSON",
                                      value.dump(-1, ' ', false, Json::error_handler_t::replace),
                                      layout_.spell(row)));
  }

 private:
  [[noreturn]] void refuse(std::size_t row) const { throw_underivable(layout_.spell(row)); }

  void put(std::size_t row, const Json& value, int depth) {
    if (flat_bytes(layout_, row)) return put_flat(row, value, depth);
    if (layout_[row].kind == Kind::kArray && may_be_flat(layout_, row)) refuse(row);
    put_parts(layout_[row].stored_as.value_or(row), value, depth);
    if (may_hide_codec(layout_, row)) key.doubt = "a part of it may have a Codec";
  }

  void put_count(std::size_t count) {
    for (; count >= 0x80; count >>= 7) key.bytes.push_back(static_cast<char>(count | 0x80));
    key.bytes.push_back(static_cast<char>(count));
  }

  std::string bytes_in(std::size_t row, const Json& hex) const {
    const auto bytes = hex.is_string() ? from_hex(hex.get<std::string>()) : std::nullopt;
    expect(bytes.has_value(), row, hex);
    return bytes.value_or("");
  }

  void put_hex(std::size_t row, const Json& hex, std::size_t size) {
    const std::string bytes = bytes_in(row, hex);
    expect(bytes.size() == size, row, hex);
    key.bytes += bytes;
  }

  void put_integer(std::size_t row, const Json& value) {
    const Layout::Type& type = layout_[row];
    expect(value.is_number_integer() || value.is_string(), row, value);
    if (type.size > sizeof(__uint128_t)) refuse(row);
    const std::string digits = value.is_string() ? value.get<std::string>() : value.dump();
    const int unused = 128 - (8 * static_cast<int>(type.size));
    absl::int128 with_sign = 0;
    absl::uint128 bits = 0;
    if (type.kind != Kind::kUnsigned && absl::SimpleAtoi(digits, &with_sign) &&
        with_sign <= absl::Int128Max() >> unused && with_sign >= absl::Int128Min() >> unused) {
      bits = static_cast<absl::uint128>(with_sign);
    } else {
      expect(type.kind != Kind::kSigned && absl::SimpleAtoi(digits, &bits) &&
                 bits <= absl::Uint128Max() >> unused,
             row, value);
    }
    const std::array words{absl::Uint128Low64(bits), absl::Uint128High64(bits)};
    key.bytes += containers::bytes_of(words).substr(0, type.size);
  }

  void put_pointer(std::size_t row, const Json& value) {
    const Json& text = value.is_object() && value.contains("$pointer") ? value["$pointer"] : value;
    std::optional<ObjectId> id;
    if (text.is_null()) id.emplace();
    if (text.is_string()) id = parse_pointer(text.get<std::string>());
    expect(id.has_value(), row, value);
    const ObjectId stored = id.value_or(ObjectId{});
    key.bytes += containers::bytes_of(stored);
  }

  // The size of the whole key shows that it has no padding.
  void put_pair(std::size_t row, const Json& value, int depth) {
    const Layout::Type& type = layout_[row];
    expect(value.is_array() && value.size() == type.parts.size(), row, value);
    for (std::size_t index = 0; index < type.parts.size(); ++index)
      put_flat(type.parts[index].type, value[index], depth);
  }

  void put_flat_array(std::size_t row, const Json& value, int depth) {
    const Layout::Type& type = layout_[row];
    const std::size_t element = type.parts.at(0).type;
    if (value.is_string() && is_character(layout_[element])) {
      std::string text = value.get<std::string>();
      expect(text.size() <= type.size, row, value);
      if (text.size() + 1 < type.size) key.doubt = "the bytes after its text may not be zeros";
      text.resize(type.size);
      key.bytes += text;
      return;
    }
    expect(value.is_array() && value.size() == type.size, row, value);
    for (const Json& each : value) put_flat(element, each, depth);
  }

  void put_flat_struct(std::size_t row, const Json& value, int depth) {
    const Layout::Type& type = layout_[row];
    const std::size_t start = key.bytes.size();
    if (type.parts.empty()) {
      key.bytes.append(type.size, '\0');
      key.doubt = "an empty part of it may be stored as any byte";
    }
    for (std::size_t index = 0; index < type.parts.size(); ++index) {
      const Layout::Part& part = type.parts[index];
      if (part.name.empty() || bit_width_of(part) != 0 || key.bytes.size() != start + part.offset)
        refuse(row);
      put_flat(part.type, field(row, value, index), depth);
    }
    if (key.bytes.size() != start + type.size) refuse(row);
  }

  void put_elements(std::size_t row, const Json& value, int depth) {
    const Layout::Type& type = layout_[row];
    const std::size_t element = type.parts.at(0).type;
    if (type.name == "basic_string" && layout_[element].size == 1) {
      expect(value.is_string() || value.contains("$bytes"), row, value);
      const std::string text =
          value.is_string() ? value.get<std::string>() : bytes_in(row, value["$bytes"]);
      put_count(text.size());
      key.bytes += text;
      return;
    }
    expect(value.is_array() && (type.kind != Kind::kArray || value.size() == type.size), row,
           value);
    if (type.kind != Kind::kArray) put_count(value.size());
    if (type.name.ends_with("set") || type.name.ends_with("map"))
      key.doubt = "its elements are stored in the program's order";
    for (const Json& each : value) put(element, each, depth);
  }

  /// A struct is an object, or an array of its fields.
  const Json& field(std::size_t row, const Json& value, std::size_t index) const {
    const std::string name = field_name(layout_[row], index);
    expect(value.size() == layout_[row].parts.size() && (value.is_array() || value.contains(name)),
           row, value);
    return value.is_array() ? value[index] : value[name];
  }

  const Layout& layout_;
};

/// Text that is no JSON may be a bare name, and a float may be an integer of over 64 bits.
Json parse_key_json(const std::string& text) {
  const auto is_shallow = [&](int depth, Json::parse_event_t /*event*/, const Json& /*parsed*/) {
    if (depth > kMostKeyDepth) throw InvalidArgument("the key is nested too deeply");
    return true;
  };
  Json value = Json::parse(text, is_shallow, /*allow_exceptions=*/false);
  return value.is_discarded() || value.is_number_float() ? Json(text) : value;
}

/// For a type whose codec derives from `FieldCodec`, and may or may not encode as that does.
std::string advice_on_field_codec(const Layout& layout, const Json& value) try {
  if (layout[0].kind != Kind::kFieldCodec) return {};
  KeyWriter writer(layout);
  writer.put_parts(layout[0].parts.at(0).type, value, 0);
  return fmt::format(". Unless its Codec has an encode of its own, they are {}",
                     to_hex(writer.key.bytes));
} catch (const InvalidArgument&) {
  return {};
}

}  // namespace

KeyBytes parse_key(const StoredType& type, const std::string& text) {
  using enum StoredType::Form;
  if (type.form == kString) return {text};
  if (type.form == kUnknown) throw_underivable(type.name + ", which has no stored layout,");
  const Json value = parse_key_json(text);
  if (type.form == kCodec) throw_underivable(type.name, advice_on_field_codec(*type.layout, value));
  KeyWriter writer(*type.layout);
  if (type.form == kParts) {
    writer.put_parts(type.row, value, 0);
  } else if (type.form == kFlatElements) {
    if (!value.is_array())
      throw InvalidArgument(fmt::format("write a {} as a JSON array", type.name));
    for (const Json& each : value) writer.put_flat(type.row, each, 0);
  } else {
    writer.put_flat(type.row, value, 0);
    if (writer.key.bytes.size() != type.bytes)
      throw_underivable(type.name + ", which has padding,");
  }
  return std::move(writer.key);
}

}  // namespace farheap::inspect
