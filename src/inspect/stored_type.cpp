#include "inspect/stored_type.hpp"

#include <absl/numeric/int128.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "base/demangled.hpp"
#include "farheap/object_id.hpp"

namespace farheap::inspect {
namespace {

using runtime::Layout;
using Kind = Layout::Kind;
using Form = StoredType::Form;

// In the order of `RootKind`.
constexpr std::array<std::string_view, 12> kRootKindNames{
    "object", "HashMap", "HashSet", "OrderedMap", "OrderedSet", "Cache",
    "Vector", "Queue",   "List",    "ListMap",    "DataFrame",  "custom"};
static_assert(kRootKindNames.size() == static_cast<std::size_t>(RootKind::kCustom) + 1);

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

/// Takes off a final `[note]`, and returns the note.
std::string remove_note(std::string_view& tag) {
  const std::size_t start = tag.rfind('[');
  if (!tag.ends_with(']') || start == std::string_view::npos) return {};
  std::string note(tag.substr(start + 1, tag.size() - start - 2));
  tag = tag.substr(0, start);
  return note;
}

std::size_t size_in(const std::string& note) {
  std::size_t size = 0;
  return absl::SimpleAtoi(note, &size) ? size : 0;
}

/// A layout's word for the number with this mangled name, or nothing if it is no number.
std::string_view kind_of_number(std::string_view mangled) {
  if (mangled == "Ds" || mangled == "Di" || mangled == "Du") return "uint";
  if (mangled.size() != 1) return {};
  const auto is_among = [&](std::string_view codes) { return codes.find(mangled) != codes.npos; };
  if (mangled == "b") return "bool";
  if (mangled == "c") return std::numeric_limits<char>::is_signed ? "int" : "uint";
  if (mangled == "w") return std::numeric_limits<wchar_t>::is_signed ? "int" : "uint";
  if (is_among("asilxn")) return "int";
  if (is_among("htjmyo")) return "uint";
  return is_among("fdeg") ? "float" : "";
}

/// Hands a root's layouts, in order, to the types in its name that have one.
class TagReader {
 public:
  explicit TagReader(const std::string& layouts) : layouts_(runtime::split_layouts(layouts)) {}

  StoredType read(std::string_view tag) {
    if (tag == "string") return {"string", Form::kString};
    if (!tag.ends_with('>') || !remove_prefix(tag, "vector<")) return read_named(tag);
    StoredType type = read_named(tag.substr(0, tag.size() - 1));
    return {fmt::format("vector<{}>", type.name),
            type.form == Form::kFlat ? Form::kFlatElements : Form::kUnknown, type.layout};
  }

 private:
  StoredType read_named(std::string_view tag) {
    const std::string note = remove_note(tag);
    StoredType type{.name = demangled(std::string(tag)), .bytes = size_in(note)};
    if (const std::string_view number = kind_of_number(tag); !number.empty() && type.bytes != 0) {
      type.layout = std::make_shared<Layout>(fmt::format("{} - {} -", number, type.bytes));
    } else if (next_ < layouts_.size()) {
      type.layout = std::make_shared<Layout>(layouts_[next_++]);
    } else {
      return type;
    }
    type.name = type.layout->spell(0);
    type.form = type.bytes != 0 ? Form::kFlat : note == "parts" ? Form::kParts : Form::kCodec;
    return type;
  }

  std::vector<std::string> layouts_;
  std::size_t next_ = 0;
};

}  // namespace

std::string_view name_of(RootKind kind) {
  return kRootKindNames.at(static_cast<std::size_t>(kind));
}

RootShape::RootShape(const runtime::RootType& type) : name(type.name) {
  TagReader tags(type.layouts);
  if (type.is_object) {
    kind = RootKind::kObject;
    name = types.emplace_back(tags.read(type.name)).name;
    return;
  }
  if (type.name == name_of(RootKind::kDataFrame)) kind = RootKind::kDataFrame;
  std::string_view tag = type.name;
  const std::string note = remove_note(tag);
  if (!tag.ends_with('>')) return;
  tag.remove_suffix(1);
  using enum RootKind;
  for (const RootKind known : {kHashMap, kOrderedMap, kCache, kListMap, kVector, kQueue, kList}) {
    if (!remove_prefix(tag, fmt::format("{}<", name_of(known)))) continue;
    const std::vector<std::string> arguments = absl::StrSplit(std::string(tag), ',');
    if (arguments.size() != (known == kVector || known == kQueue || known == kList ? 1 : 2)) return;
    std::vector<std::string> names;
    for (const std::string& argument : arguments)
      names.push_back(types.emplace_back(tags.read(argument)).name);
    kind = known;
    if (note == "set" && (known == kHashMap || known == kOrderedMap)) {
      kind = known == kHashMap ? kHashSet : kOrderedSet;
      names.pop_back();
    }
    chunk_bytes = size_in(note);
    name = fmt::format("{}<{}>", name_of(kind), absl::StrJoin(names, ", "));
    return;
  }
}

StoredType StoredType::of_target(std::shared_ptr<const Layout> layout, std::size_t row) {
  const Layout& rows = *layout;
  const Layout::Type& type = rows[row];
  StoredType target{rows.spell(row), Form::kParts, std::move(layout), row};
  const bool has_one_part = type.kind == Kind::kStandard && type.parts.size() == 1;
  const std::size_t element = has_one_part ? type.parts[0].type : row;
  if (type.kind == Kind::kCodec || type.kind == Kind::kFieldCodec) {
    target.form = Form::kCodec;
  } else if (has_one_part && type.name == "basic_string" && is_character(rows[element])) {
    target.form = Form::kString;
  } else if (has_one_part && type.name == "vector" && rows[element].kind != Kind::kBool &&
             may_be_flat(rows, element)) {
    target.form = flat_bytes(rows, element) ? Form::kFlatElements : Form::kUnknown;
    target.row = element;
  } else if (may_be_flat(rows, row)) {
    target.bytes = flat_bytes(rows, row).value_or(0);
    target.form = target.bytes != 0 ? Form::kFlat : Form::kUnknown;
  }
  return target;
}

std::optional<std::size_t> flat_bytes(const Layout& layout, std::size_t row) {
  std::size_t elements = 1;
  // The bound ends an array that a malformed layout has put inside itself.
  for (std::size_t depth = 0; depth < layout.size(); ++depth) {
    const Layout::Type& type = layout[row];
    if (type.kind != Kind::kArray || type.parts.size() != 1) {
      const std::size_t bytes = type.kind == Kind::kFarPointer ? sizeof(ObjectId) : type.size;
      if (bytes == 0 || __builtin_mul_overflow(elements, bytes, &elements) || elements == 0) break;
      return elements;
    }
    if (__builtin_mul_overflow(elements, type.size, &elements)) break;
    row = type.parts[0].type;
  }
  return std::nullopt;
}

bool may_be_flat(const Layout& layout, std::size_t row) {
  std::vector<bool> reached(layout.size());
  for (std::vector<std::size_t> waiting{row}; !waiting.empty();) {
    const std::size_t next = waiting.back();
    waiting.pop_back();
    if (reached[next] || flat_bytes(layout, next)) continue;
    reached[next] = true;
    const Layout::Type& type = layout[next];
    if ((type.kind != Kind::kArray && type.kind != Kind::kStandard) || is_collection(type))
      return false;
    for (const Layout::Part& part : type.parts) waiting.push_back(part.type);
  }
  return true;
}

bool may_hide_codec(const Layout& layout, std::size_t row) {
  const Layout::Type& type = layout[row];
  const auto may_have_codec = [&](const Layout::Part& part) {
    return layout[part.type].kind > Kind::kFloat && layout[part.type].kind != Kind::kFarPointer;
  };
  return type.kind == Kind::kStandard && !type.stored_as && type.name != "tuple" &&
         may_be_flat(layout, row) && std::ranges::any_of(type.parts, may_have_codec);
}

bool is_collection(const Layout::Type& type) {
  return type.kind == Kind::kStandard && type.parts.size() == 1 && type.name != "optional" &&
         type.name != "variant" && type.name != "tuple";
}

bool is_character(const Layout::Type& type) {
  return type.size == 1 &&
         type.kind == (std::numeric_limits<char>::is_signed ? Kind::kSigned : Kind::kUnsigned);
}

std::size_t bit_width_of(const Layout::Part& part) {
  return part.name.ends_with("-bit") ? size_in(part.name.substr(0, part.name.find('-'))) : 0;
}

std::vector<Enumerator> enumerators_of(const Layout::Type& type) {
  std::vector<Enumerator> enumerators;
  const std::vector<std::string> listed = absl::StrSplit(type.details, ',', absl::SkipEmpty());
  for (const std::string& entry : listed) {
    const std::size_t equals = entry.find('=');
    absl::int128 value = 0;
    if (equals == std::string::npos || !absl::SimpleAtoi(entry.substr(equals + 1), &value) ||
        type.size > sizeof(std::uint64_t)) {
      continue;
    }
    const std::uint64_t bits = absl::Int128Low64(value);
    enumerators.push_back(
        {entry.substr(0, equals), {reinterpret_cast<const char*>(&bits), type.size}});
  }
  return enumerators;
}

}  // namespace farheap::inspect
