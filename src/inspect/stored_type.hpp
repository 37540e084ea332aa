// What a heap's records say of a root and its types. docs/internals/heap-format.md has their form.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/types/root_type.hpp"

namespace farheap::inspect {

/// A type that is a whole key, element or object.
struct StoredType {
  enum class Form : std::uint8_t {
    /// Nothing tells what its bytes mean.
    kUnknown,
    kFlat,
    kString,
    /// Flat elements, end to end. `row` and `bytes` are those of one.
    kFlatElements,
    kParts,
    kCodec,
  };

  /// The type of the objects behind a pointer, from the row that the pointer names.
  static StoredType of_target(std::shared_ptr<const runtime::Layout> layout, std::size_t row);

  /// As a program would write it.
  std::string name;
  Form form = Form::kUnknown;
  /// Null if there is no record of it, and for a string.
  std::shared_ptr<const runtime::Layout> layout;
  std::size_t row = 0;
  /// Zero unless it is flat, even if it has no layout.
  std::size_t bytes = 0;
};

enum class RootKind : std::uint8_t {
  kObject,
  kHashMap,
  kHashSet,
  kOrderedMap,
  kOrderedSet,
  kCache,
  kVector,
  kQueue,
  kList,
  kListMap,
  kDataFrame,
  /// A container of the program's own.
  kCustom,
};

std::string_view name_of(RootKind kind);

struct RootShape {
  explicit RootShape(const runtime::RootType& type);

  RootKind kind = RootKind::kCustom;
  /// As a program would write it.
  std::string name;
  /// The key's and the value's, or only the value's.
  std::vector<StoredType> types;
  /// Zero unless a vector has a size of its own.
  std::size_t chunk_bytes = 0;
};

// What a layout tells of one of its rows.
/// Its size in memory.
std::optional<std::size_t> flat_bytes(const runtime::Layout& layout, std::size_t row);
/// False only if it cannot be trivially copyable. A layout does not say so of a standard type.
bool may_be_flat(const runtime::Layout& layout, std::size_t row);
/// For a part of what is stored part by part. Up to 0.7, the layout of a flat optional, variant or
/// pair did not show its parts' codecs.
bool may_hide_codec(const runtime::Layout& layout, std::size_t row);
bool is_collection(const runtime::Layout::Type& type);
/// A `char` or an `int8_t`, which a layout does not tell apart.
bool is_character(const runtime::Layout::Type& type);
/// Zero unless it is a bit-field.
std::size_t bit_width_of(const runtime::Layout::Part& part);

struct Enumerator {
  std::string name;
  /// As in memory.
  std::string bytes;
};
std::vector<Enumerator> enumerators_of(const runtime::Layout::Type& type);

}  // namespace farheap::inspect
