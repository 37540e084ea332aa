#include "runtime/types/root_type.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "base/demangled.hpp"
#include "runtime/types/lambda_names.hpp"

namespace farheap::runtime {
namespace {

// In a tag, these enclose each layout.
constexpr char kLayoutStart = '\x02';
constexpr char kLayoutEnd = '\x03';
// And this one, with the same end, the format of a number.
constexpr char kFormatStart = '\x04';

// Replaces each mangled name in a root's name, where they stand between brackets and commas.
template <class Replace>
std::string with_types_replaced(const std::string& name, Replace replace) {
  std::string result;
  for (std::size_t at = 0; at < name.size();) {
    const std::size_t end = std::min(name.find_first_of("<>[],", at), name.size());
    const std::string word = name.substr(at, end - at);
    const bool is_type = !word.empty() && name[end] != '<' && name[end] != ']';
    result += (is_type ? replace(word) : word) + name.substr(end, 1);
    at = end + 1;
  }
  return result;
}

bool is_class_name(const std::string& type) {
  return absl::ascii_isdigit(type[0]) || type[0] == 'N' || type[0] == 'Z' || type.starts_with("St");
}

std::string without_class_names(const std::string& name) {
  return with_types_replaced(
      name, [](const std::string& type) { return is_class_name(type) ? std::string() : type; });
}

std::optional<std::string> find_layout_difference(const RootType& stored, const RootType& wanted,
                                                  Renaming renaming) {
  if (stored.layouts == wanted.layouts) return std::nullopt;
  const std::vector<std::string> old = split_layouts(stored.layouts);
  const std::vector<std::string> now = split_layouts(wanted.layouts);
  if (old.size() != now.size()) return std::nullopt;  // Then one is unknown, or the names differ.
  for (std::size_t i = 0; i < old.size(); ++i) {
    if (auto found = find_difference(Layout(old[i]), Layout(now[i]), renaming)) return found;
  }
  return std::nullopt;
}

}  // namespace

RootType RootType::from_tag(std::string_view tag, bool is_object) {
  RootType type{is_object};
  std::string* text = &type.name;
  for (const char c : tag) {
    if (c == kLayoutStart) {
      text = &type.layouts;
    } else if (c == kFormatStart) {
      text = &type.number_formats;
    } else if (c == kLayoutEnd) {
      text = &type.name;
    } else {
      *text += c;
    }
  }
  return type;
}

std::string RootType::spell() const { return with_types_replaced(name, demangled); }

std::vector<std::string> RootType::types_with_codecs() const {
  std::vector<std::string> types;
  with_types_replaced(name, [&](const std::string& type) {
    if (is_class_name(type) && name.find(type + '[') == std::string::npos) types.push_back(type);
    return type;
  });
  return types;
}

bool RootType::has_programs_types() const {
  return std::ranges::any_of(split_layouts(layouts), [](const std::string& text) {
    return Layout(text).has_programs_types();
  });
}

std::optional<PlainPointers> RootType::plain_pointers() const {
  PlainPointers pointers;
  bool has_any = false;
  for (const std::string& text : split_layouts(layouts)) {
    const Layout layout(text);
    if (!layout.has_plain_pointers()) continue;
    has_any = true;
    pointers.are_in_objects |= layout.has_plain_pointers_in_objects();
    pointers.may_be_hidden |= !layout.codecs_that_hide_pointers().empty();
  }
  return has_any ? std::optional(pointers) : std::nullopt;
}

bool RootType::points_to_owners() const {
  return std::ranges::any_of(split_layouts(layouts), [](const std::string& text) {
    return Layout(text).points_to_owners();
  });
}

bool is_same_root_name(const std::string& a, const std::string& b) {
  return a == b ||
         with_types_replaced(a, comparable_name) == with_types_replaced(b, comparable_name);
}

std::vector<std::string> split_layouts(const std::string& layouts) {
  return absl::StrSplit(layouts, "\n\n", absl::SkipEmpty());
}

std::optional<std::string> find_difference(const RootType& stored, const RootType& wanted,
                                           Renaming renaming) {
  const bool same_name = renaming == Renaming::kAllowed
                             ? without_class_names(stored.name) == without_class_names(wanted.name)
                             : is_same_root_name(stored.name, wanted.name);
  std::optional<std::string> in_layout = find_layout_difference(stored, wanted, renaming);
  if (same_name && stored.is_object == wanted.is_object) return in_layout;
  return fmt::format("it holds {}, not {}{}", stored.spell(), wanted.spell(),
                     in_layout ? ": " + *in_layout : "");
}

}  // namespace farheap::runtime

std::string farheap::detail::describe_number(const std::type_info& type, std::string_view format) {
  return fmt::format("{}{} is {}; {}", runtime::kFormatStart, demangled(type.name()), format,
                     runtime::kLayoutEnd);
}

std::string farheap::detail::describe(Shape::Maker root) {
  return fmt::format("{}{}\n{}", runtime::kLayoutStart, runtime::Layout(root).text(),
                     runtime::kLayoutEnd);
}
