#include "containers/frame/join_table.hpp"

#include <algorithm>
#include <utility>

namespace farheap::frame {
namespace {

using agents::Columns;

constexpr std::uint32_t kNone = agents::KeyTable::kAbsent;
constexpr std::size_t kMaxBatchRows = 1 << 16;

std::size_t widest_row_bytes(const Columns& rows) {
  std::size_t bytes = rows.size() * sizeof(std::int64_t);
  for (const Column& column : rows) {
    if (column.type != ColumnType::kString) continue;
    std::size_t longest = 0;
    for (std::size_t i = 0; i < column.size(); ++i) {
      longest = std::max(longest, column.text(i).size());
    }
    bytes += longest;
  }
  return bytes;
}

agents::Types types_at(const Columns& rows, const std::vector<std::size_t>& columns) {
  agents::Types types;
  for (const Column* column : columns_at(rows, columns)) types.push_back(column->type);
  return types;
}

}  // namespace

std::vector<const Column*> columns_at(const Columns& rows,
                                      const std::vector<std::size_t>& columns) {
  std::vector<const Column*> picked;
  picked.reserve(columns.size());
  for (const std::size_t column : columns) picked.push_back(&rows[column]);
  return picked;
}

JoinTable::JoinTable(const JoinShape& shape, Columns right)
    : shape_(shape),
      right_(std::move(right)),
      widest_row_bytes_(widest_row_bytes(right_)),
      keys_(types_at(right_, shape.right_keys)) {
  for (const std::size_t key : shape.right_keys) right_[key].valid.clear();
  keys_.insert(columns_at(right_, shape.right_keys), next_);
  first_.assign(keys_.size(), kNone);
  for (auto row = static_cast<std::uint32_t>(next_.size()); row-- > 0;) {
    next_[row] = std::exchange(first_[next_[row]], row);
  }
  for (Column& column : right_) column.push_null();
}

void JoinTable::probe(const Columns& left, std::size_t batch_bytes,
                      FunctionRef<bool(std::size_t, bool)> keep,
                      FunctionRef<void(const Columns&)> emit) const {
  const std::size_t batch_rows = std::clamp<std::size_t>(
      batch_bytes / (widest_row_bytes_ + widest_row_bytes(left)), 1, kMaxBatchRows);
  std::vector<std::uint32_t> left_rows;
  std::vector<std::uint32_t> right_rows;
  const auto flush = [&] {
    Columns joined;
    const auto add = [&](const Column& from, agents::Indices rows) {
      agents::append_picked(joined.emplace_back(Column{.type = from.type}), from, rows);
    };
    for (const Column& column : left) add(column, left_rows);
    for (const std::size_t column : shape_.right_values) add(right_[column], right_rows);
    emit(joined);
    left_rows.clear();
    right_rows.clear();
  };
  const auto pair = [&](std::uint32_t left_row, std::uint32_t right_row) {
    left_rows.push_back(left_row);
    right_rows.push_back(right_row);
    if (left_rows.size() == batch_rows) flush();
  };

  std::vector<std::uint32_t> ids;
  keys_.find(columns_at(left, shape_.left_keys), ids);
  for (std::uint32_t row = 0; row < ids.size(); ++row) {
    const bool matched = ids[row] != kNone;
    if (keep(row, matched) && !matched) pair(row, static_cast<std::uint32_t>(next_.size()));
    if (!matched) continue;
    for (std::uint32_t other = first_[ids[row]]; other != kNone; other = next_[other]) {
      pair(row, other);
    }
  }
  if (!left_rows.empty()) flush();
}

}  // namespace farheap::frame
