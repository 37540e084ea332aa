#include "frame/query/check_batch.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "agents/logical_types.hpp"
#include "farheap/errors.hpp"

namespace farheap::frame {
namespace {

std::string_view find_fault(const Column& column, const Field& field, std::size_t rows) {
  const ColumnType type = field.type;
  if (column.type != type || type > ColumnType::kLast) return "does not have its field's type";
  if (!agents::has_valid_type(field)) return "has no valid type";
  if (column.size() != rows) return "does not have as many rows as the first";
  if (column.ints.size() + column.floats.size() != rows) return "has values in the wrong buffer";
  if (type != ColumnType::kString && !column.chars.empty()) return "has text, but is not a string";
  const auto is_flag = [](auto value) { return value == 0 || value == 1; };
  if ((!column.valid.empty() && column.valid.size() != rows) ||
      !std::ranges::all_of(column.valid, is_flag)) {
    return "does not have a 0 or a 1 in `valid` for each row";
  }
  if (type == ColumnType::kBool) {
    for (std::size_t row = 0; row < rows; ++row) {
      if (!column.is_null(row) && !is_flag(column.ints[row]))
        return "holds a bool that is not 0 or 1";
    }
  }
  if (type == ColumnType::kString && rows > 0 &&
      (column.ints.front() < 0 || !std::ranges::is_sorted(column.ints) ||
       column.ints.back() > std::ssize(column.chars))) {
    return "has string ends that do not ascend within `chars`";
  }
  return {};
}

}  // namespace

void check_batch(const Batch& batch) {
  if (batch.columns.size() != batch.schema.size()) {
    throw InvalidArgument(fmt::format("the batch has {} columns for {} fields",
                                      batch.columns.size(), batch.schema.size()));
  }
  for (std::size_t i = 0; i < batch.columns.size(); ++i) {
    const std::string_view fault = find_fault(batch.columns[i], batch.schema[i], batch.size());
    if (fault.empty()) continue;
    throw InvalidArgument(fmt::format("the batch's column {:?} {}", batch.schema[i].name, fault));
  }
}

}  // namespace farheap::frame
