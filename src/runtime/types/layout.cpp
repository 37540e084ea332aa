#include "runtime/types/layout.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/demangled.hpp"
#include "farheap/errors.hpp"
#include "farheap/field_codec.hpp"
#include "runtime/types/standard_names.hpp"

namespace farheap::runtime {
namespace {

using detail::Shape;

// In the order of `Shape::Kind`.
constexpr std::array<std::string_view, 15> kKindNames{
    "bool",    "int",    "uint",     "float",  "address",    "enum",  "array", "standard",
    "pointer", "struct", "nameless", "opaque", "incomplete", "codec", "parts"};
static_assert(kKindNames.size() == static_cast<std::size_t>(Shape::Kind::kFieldCodec) + 1);

// It goes among the details of a standard type, where release 0.7 has none, and so compares none.
constexpr std::string_view kStoredAs = "as=";

std::string name_of_shape(const Shape& shape) {
  if (shape.pointer_type == nullptr) return {};
  std::string mangled = shape.pointer_type->name() + 1;  // Without the `P` of the pointer.
  if (shape.kind != Shape::Kind::kStandard && shape.kind != Shape::Kind::kFarPointer)
    return mangled;
  const std::string plain = demangled(mangled);
  const std::string head = plain.substr(0, plain.find('<'));
  return head.substr(head.rfind(':') + 1);
}

bool in_identifier(unsigned char c) {
  return absl::ascii_isalnum(c) || c == '_' || c == '$' || c >= 0x80;
}

std::string last_identifier(std::string_view text) {
  const auto last = std::find_if(text.rbegin(), text.rend(), in_identifier);
  const auto first = std::find_if_not(last, text.rend(), in_identifier);
  return {first.base(), last.base()};
}

// Each value has as many commas within it as the others, from the names of enclosing templates.
std::string list_enumerators(detail::PrintedValues printed) {
  const std::vector<std::string> pieces = absl::StrSplit(printed.text, ',');
  if (pieces.size() % printed.count != 0) return {};
  std::vector<std::string> enumerators;
  for (std::size_t value = 0; value < printed.count; ++value) {
    const std::string name =
        last_identifier(pieces[((value + 1) * pieces.size() / printed.count) - 1]);
    if (name.empty() || absl::ascii_isdigit(static_cast<unsigned char>(name.front()))) continue;
    enumerators.push_back(fmt::format("{}={}", name, value));
  }
  return fmt::format("{}", fmt::join(enumerators, ","));
}

std::string list_enumerators(const std::vector<detail::Enumerator>& declared) {
  std::vector<std::string> enumerators;
  for (const auto& [declaration, value] : declared) {
    const std::string_view text = declaration;
    const std::string_view name(text.begin(), std::ranges::find_if_not(text, in_identifier));
    enumerators.push_back(fmt::format("{}={}", name, value));
  }
  return fmt::format("{}", fmt::join(enumerators, ","));
}

void check_readable(bool readable) {
  if (!readable) {
    throw TypeMismatch("this library cannot read the layout that a root was stored with");
  }
}

std::size_t parse_layout_number(const std::string& text) {
  std::size_t number = 0;
  check_readable(absl::SimpleAtoi(text, &number));
  return number;
}

// Up to 0.5, a build with no GNU extensions took these for classes.
Layout::Type with_wide_number_known(Layout::Type type) {
  if (type.kind != Layout::Kind::kOpaque) return type;
  if (type.name == "n") return {Layout::Kind::kSigned, "", type.size};
  if (type.name == "o") return {Layout::Kind::kUnsigned, "", type.size};
  if (type.name == "g") return {Layout::Kind::kFloat, "", type.size};
  return type;
}

Layout::Type parse_layout_line(const std::string& line) {
  constexpr std::size_t kFixedCells = 4;
  const std::vector<std::string> cells = absl::StrSplit(line, ' ');
  check_readable(cells.size() >= kFixedCells);
  const auto* kind = std::ranges::find(kKindNames, cells[0]);
  check_readable(kind != kKindNames.end());
  const auto unless_dash = [](const std::string& cell) { return cell == "-" ? "" : cell; };
  Layout::Type type{static_cast<Layout::Kind>(kind - kKindNames.begin()), unless_dash(cells[1]),
                    parse_layout_number(cells[2]), unless_dash(cells[3])};
  if (type.kind == Layout::Kind::kStandard && type.details.starts_with(kStoredAs))
    type.stored_as = parse_layout_number(std::exchange(type.details, "").substr(kStoredAs.size()));
  for (std::size_t i = kFixedCells; i < cells.size(); ++i) {
    const std::vector<std::string> pieces = absl::StrSplit(cells[i], ':');
    check_readable(pieces.size() == 1 || pieces.size() == 3);
    Layout::Part& part = type.parts.emplace_back(Layout::Part{parse_layout_number(pieces[0])});
    if (pieces.size() == 1) continue;
    part.name = pieces[1];
    part.offset = parse_layout_number(pieces[2]);
  }
  return type;
}

bool is_owning_field(const Layout::Type& type) {
  return type.kind == Layout::Kind::kFarPointer && type.name != "Ptr";
}

// Such as a class with private fields.
bool may_hold_anything(const Layout::Type& type) {
  return type.kind == Layout::Kind::kOpaque && !is_wholly_standard(type.name);
}

bool may_be_plain_pointer(const Layout::Type& type) {
  return (type.kind == Layout::Kind::kFarPointer && type.name == "Ptr") ||
         may_hold_anything(type) || type.name == typeid(ObjectId).name();
}

}  // namespace

Layout::Layout(Shape::Maker root) {
  std::vector<Shape::Maker> makers{root};
  const auto row_of = [&](Shape::Maker maker) {
    const auto row = static_cast<std::size_t>(std::ranges::find(makers, maker) - makers.begin());
    if (row == makers.size()) makers.push_back(maker);
    return row;
  };
  while (types_.size() < makers.size()) {
    const Shape shape = makers[types_.size()]();
    Type type{shape.kind, name_of_shape(shape), shape.size, shape.details};
    if (shape.enumerators.count != 0) type.details = list_enumerators(shape.enumerators);
    if (shape.list_enumerators != nullptr)
      type.details = list_enumerators(shape.list_enumerators());
    for (std::size_t i = 0; i < shape.parts.size(); ++i) {
      Part& part = type.parts.emplace_back(Part{row_of(shape.parts[i])});
      if (i < shape.bit_fields.size() && shape.bit_fields[i].width != 0) {
        part.name = fmt::format("{}-bit", shape.bit_fields[i].width);
        part.offset = shape.bit_fields[i].first;
      }
      if (i >= shape.locations.size() || !shape.locations[i]) continue;
      part.name = last_identifier(shape.locations[i]->text);
      part.offset = shape.size == 0 ? 0 : shape.locations[i]->offset;
    }
    if (shape.stored_as != nullptr) type.stored_as = row_of(shape.stored_as);
    types_.push_back(std::move(type));
  }
}

Layout::Layout(std::string_view text) {
  const std::string whole(text);
  const std::vector<std::string> lines = absl::StrSplit(whole, '\n', absl::SkipEmpty());
  for (const std::string& line : lines)
    types_.push_back(with_wide_number_known(parse_layout_line(line)));
  check_readable(!types_.empty());
  for (const Type& type : types_) {
    for (const Part& part : type.parts) check_readable(part.type < types_.size());
    check_readable(type.stored_as.value_or(0) < types_.size());
  }
}

bool Layout::holds(std::size_t start, FunctionRef<bool(const Type&)> test) const {
  std::vector<bool> reached(types_.size());
  for (std::vector<std::size_t> waiting{start}; !waiting.empty();) {
    const Type& type = types_[waiting.back()];
    waiting.pop_back();
    if (test(type)) return true;
    if (type.kind == Kind::kFarPointer) continue;
    for (const Part& part : type.parts) {
      if (!reached[part.type]) waiting.push_back(part.type);
      reached[part.type] = true;
    }
  }
  return false;
}

bool Layout::has_owning_fields() const { return holds(0, &is_owning_field); }

bool Layout::points_to_owners() const {
  return std::ranges::any_of(types_, [this](const Type& type) {
    if (may_hold_anything(type) || type.kind == Kind::kIncomplete) return true;
    return type.kind == Kind::kFarPointer &&
           std::ranges::any_of(type.parts,
                               [this](const Part& to) { return holds(to.type, &is_owning_field); });
  });
}

bool Layout::says_how_parts_are_stored() const {
  return std::ranges::any_of(types_, [](const Type& type) { return type.stored_as.has_value(); });
}

bool Layout::has_widths_in_large_structs() const {
  constexpr std::size_t kLargeStructBytes = std::size_t{32} << 10;
  const auto has_width = [](const Part& part) { return part.name.ends_with("-bit"); };
  return std::ranges::any_of(types_, [&](const Type& type) {
    return type.size > kLargeStructBytes && std::ranges::any_of(type.parts, has_width);
  });
}

bool Layout::has_programs_types() const {
  return std::ranges::any_of(types_, [](const Type& type) {
    const bool has_fields = type.kind == Kind::kStruct || type.kind == Kind::kNameless ||
                            type.kind == Kind::kOpaque || type.kind == Kind::kFieldCodec;
    return (has_fields || type.kind == Kind::kEnum) && type.name != typeid(ObjectId).name() &&
           !is_wholly_standard(type.name);
  });
}

bool Layout::has_plain_pointers() const {
  return std::ranges::any_of(types_, may_be_plain_pointer);
}

bool Layout::has_plain_pointers_in_objects() const {
  return std::ranges::any_of(types_, [this](const Type& type) {
    return type.kind == Kind::kFarPointer &&
           std::ranges::any_of(type.parts, [this](const Part& to) {
             return holds(to.type, &may_be_plain_pointer);
           });
  });
}

std::vector<std::string> Layout::codecs_that_hide_pointers() const {
  std::vector<std::string> hiding;
  const auto may_be_pointer = [](const Type& type) {
    return type.kind == Kind::kFarPointer || type.kind == Kind::kAddress ||
           type.kind == Kind::kOpaque || type.name == typeid(ObjectId).name();
  };
  for (std::size_t row = 0; row < types_.size(); ++row) {
    const Type& type = types_[row];
    if (type.kind != Kind::kCodec && type.kind != Kind::kFieldCodec) continue;
    // Release 0.3 did not say, nor whether a codec derived from `FieldCodec` had its own encode.
    if (type.details.empty() ? holds(row, may_be_pointer) : type.details != detail::kShows) {
      hiding.push_back(type.name);
    }
  }
  return hiding;
}

std::string Layout::text() const {
  const auto or_dash = [](const std::string& cell) { return cell.empty() ? "-" : cell; };
  std::string text;
  for (const Type& type : types_) {
    const std::string details =
        type.stored_as ? fmt::format("{}{}", kStoredAs, *type.stored_as) : type.details;
    text += fmt::format("{} {} {} {}", kKindNames.at(static_cast<std::size_t>(type.kind)),
                        or_dash(type.name), type.size, or_dash(details));
    for (const Part& part : type.parts) {
      text += fmt::format(" {}", part.type);
      if (!part.name.empty()) text += fmt::format(":{}:{}", part.name, part.offset);
    }
    text += '\n';
  }
  return text;
}

std::string Layout::spell(std::size_t type, int depth) const {
  constexpr int kMaxDepth = 6;
  if (depth > kMaxDepth) return "...";
  const Type& spelt = types_[type];
  const auto arguments = [&] {
    std::vector<std::string> parts;
    for (const Part& part : spelt.parts) parts.push_back(spell(part.type, depth + 1));
    return fmt::format("{}", fmt::join(parts, ", "));
  };
  switch (spelt.kind) {
    case Kind::kBool:
      return "bool";
    case Kind::kSigned:
    case Kind::kUnsigned:
    case Kind::kFloat:
      return fmt::format("{}{}", kKindNames.at(static_cast<std::size_t>(spelt.kind)),
                         spelt.size * 8);
    case Kind::kAddress:
      return "an address";
    case Kind::kArray:
      return fmt::format("array<{}, {}>", arguments(), spelt.size);
    case Kind::kStandard:
    case Kind::kFarPointer:
      if (spelt.name == "basic_string" && arguments().ends_with("int8")) return "string";
      return fmt::format("{}<{}>", spelt.name, arguments());
    case Kind::kCodec:
      return demangled(spelt.name) + " through its Codec";
    case Kind::kFieldCodec:
      return demangled(spelt.name) + " through FieldCodec";
    default:
      return spelt.name.empty() ? "an unnamed type" : demangled(spelt.name);
  }
}

}  // namespace farheap::runtime

void farheap::detail::throw_undecodable(const std::type_info& type) {
  throw TypeMismatch(
      fmt::format("a far object does not hold a {}; use the type and the Codec that made it",
                  demangled(type.name())));
}
