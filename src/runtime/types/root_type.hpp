// The type of a root: a name such as `HashMap<m[8],5Order[16]>`, and the layouts of the types in
// it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/types/layout.hpp"

namespace farheap::runtime {

/// What a root's type says of the pointers in it that own nothing.
struct PlainPointers {
  /// The objects that it leads to may have some.
  bool are_in_objects = false;
  /// A codec may store them as other bytes.
  bool may_be_hidden = false;
};

struct RootType {
  /// Takes apart what a container's `type_tag()` gave.
  static RootType from_tag(std::string_view tag, bool is_object);

  /// The name, as a program would write it.
  std::string spell() const;
  /// The mangled names in it of the types that have a `Codec`.
  std::vector<std::string> types_with_codecs() const;
  /// Whether it reaches a type that could change and keep its name.
  bool has_programs_types() const;
  /// Whether it may reach a pointer that owns nothing, and so may lead into any heap unannounced.
  std::optional<PlainPointers> plain_pointers() const;
  /// Whether any far pointer that it reaches may lead to an object with owning fields.
  bool points_to_owners() const;

  bool is_object = false;
  std::string name;
  /// The text of each, and a blank line. Empty if it holds only numbers and strings, or if it was
  /// stored by a library that kept no layouts.
  std::string layouts;
  /// Of the numbers in the name whose format depends on the ABI, as in `char is signed; `.
  std::string number_formats;
};

/// Whether two `RootType::name`s are those of one type.
bool is_same_root_name(const std::string& a, const std::string& b);

/// The text of each layout, without the blank lines.
std::vector<std::string> split_layouts(const std::string& layouts);

/// Says why a program cannot read a root of type `stored` as `wanted`, if it cannot.
std::optional<std::string> find_difference(const RootType& stored, const RootType& wanted,
                                           Renaming renaming);

}  // namespace farheap::runtime
