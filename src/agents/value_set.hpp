// The constants of an `is_in`, which its instruction carries as text.
#pragma once

#include <string>
#include <string_view>

#include "agents/key_table.hpp"

namespace farheap::agents {

/// The column has no nulls.
std::string encode_value_set(const Column& values);

class ValueSet {
 public:
  /// Throws `InvalidArgument` if the text is malformed.
  ValueSet(ColumnType type, std::string_view text);

  /// Gives null for a null cell.
  void test(const Column& cells, Column& out);

 private:
  KeyTable table_;
  std::vector<std::uint32_t> ids_;
};

}  // namespace farheap::agents
