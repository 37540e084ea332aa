// A stored type and every type that it reaches, as a table that can be saved and compared.
// docs/internals/heap-format.md gives its text.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/detail/shape.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::runtime {

/// Whether two classes may be taken for the same although their names differ.
enum class Renaming : bool { kRefused, kAllowed };

class Layout {
 public:
  using Kind = detail::Shape::Kind;

  struct Part {
    std::size_t type = 0;
    /// Empty if it cannot be seen, and then the offset means nothing. A bit-field has its width for
    /// a name, as in `3-bit`, and its offset is in bits.
    std::string name;
    std::size_t offset = 0;
  };
  struct Type {
    Kind kind = Kind::kOpaque;
    /// Mangled. For a standard type or a far pointer, the plain name of its template.
    std::string name;
    std::size_t size = 0;
    /// As `Shape::details`, or enumerators as in `kRed=0,kGreen=1`. Empty if not seen.
    std::string details;
    std::vector<Part> parts;
    /// As `Shape::stored_as`, and it may be this type itself. Releases up to 0.7 did not say.
    std::optional<std::size_t> stored_as;
  };

  explicit Layout(detail::Shape::Maker root);
  /// Throws `TypeMismatch` if `text()` did not write it.
  explicit Layout(std::string_view text);

  std::string text() const;
  /// Whether the root holds any itself, and not only behind a `Ptr`.
  bool has_owning_fields() const;
  /// Whether any type says what it is `stored_as`.
  bool says_how_parts_are_stored() const;
  /// Whether it gives the width of any bit-field in a struct of over 32 KiB, as 0.5 never did.
  bool has_widths_in_large_structs() const;
  /// As those of `RootType`.
  bool points_to_owners() const;
  bool has_programs_types() const;
  bool has_plain_pointers() const;
  bool has_plain_pointers_in_objects() const;
  /// The types with a codec of their program's own that may hide a far pointer. Where the layout
  /// does not say, it goes by the type's fields.
  std::vector<std::string> codecs_that_hide_pointers() const;
  /// The root is type 0.
  const Type& operator[](std::size_t type) const { return types_[type]; }
  std::size_t size() const { return types_.size(); }
  /// The type, much as a program would write it.
  std::string spell(std::size_t type) const { return spell(type, 0); }

 private:
  std::string spell(std::size_t type, int depth) const;
  /// Whether the type or a part of it passes the test. It follows no far pointer.
  bool holds(std::size_t start, FunctionRef<bool(const Type&)> test) const;

  std::vector<Type> types_;
};

/// Says where a program of layout `wanted` would first misread data of layout `stored`. What only
/// one of them can see is not compared.
std::optional<std::string> find_difference(const Layout& stored, const Layout& wanted,
                                           Renaming renaming);

}  // namespace farheap::runtime
