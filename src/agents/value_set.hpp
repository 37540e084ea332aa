// The constants of an `is_in`, which its instruction carries as text.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/batch.hpp"

namespace farheap::agents {

/// The column has no nulls.
std::string encode_value_set(const Column& values);
/// Throws `InvalidArgument` if the text is malformed.
Column decode_value_set(ColumnType type, std::string_view text);

/// An index of the text, which it does not copy, since a list may be long.
class ValueSet {
 public:
  /// It takes up to this many times the text's size.
  static constexpr std::size_t kMostGrowth = 4;

  /// The text must outlast it. Throws `InvalidArgument` if that is malformed.
  ValueSet(ColumnType type, std::string_view text);

  /// Gives null for a null cell.
  void test(const Column& cells, Column& out) const;

 private:
  static constexpr std::uint32_t kEmpty = UINT32_MAX;

  std::string_view value_at(std::size_t offset) const;
  std::size_t offset_after(std::size_t offset) const;
  /// The slot that has this value, or else the empty one where it belongs.
  std::size_t locate(std::string_view value) const;
  bool contains(std::string_view value) const { return offsets_[locate(value)] != kEmpty; }
  bool contains(const Column& cells, std::size_t row) const;

  ColumnType type_;
  std::string_view text_;
  std::uint64_t seed_;
  /// Of the values in the text. Linear probing, at most half full.
  std::vector<std::uint32_t> offsets_;
};

}  // namespace farheap::agents
