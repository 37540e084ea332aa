#include "frame/query/join_table.hpp"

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

bool is_identity(agents::Indices rows) {
  for (std::size_t i = 0; i < rows.size(); ++i) {
    if (rows[i] != i) return false;
  }
  return true;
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

JoinShape JoinShape::swapped() const {
  JoinShape other{build_keys, probe_keys, outputs};
  for (Output& output : other.outputs) output.from_build = !output.from_build;
  return other;
}

JoinTable::JoinTable(const JoinShape& shape, Columns build, Outer outer)
    : shape_(shape),
      outer_(outer),
      build_(std::move(build)),
      widest_row_bytes_(widest_row_bytes(build_)),
      keys_(types_at(build_, shape.build_keys)) {
  keys_.reserve(agents::row_count(build_));
  keys_.insert(columns_at(build_, shape.build_keys), next_);
  if (is_identity(next_)) {
    next_ = std::vector<std::uint32_t>();
  } else {
    first_.assign(keys_.size(), kNone);
  }
  for (auto row = static_cast<std::uint32_t>(next_.size()); row-- > 0;) {
    next_[row] = std::exchange(first_[next_[row]], row);
  }
  if (outer == Outer::kBuild) matched_keys_ = std::vector<std::atomic<bool>>(keys_.size());
  if (outer != Outer::kProbe) return;
  for (Column& column : build_) column.push_null();
}

void JoinTable::probe(const Columns& rows, std::size_t batch_bytes,
                      FunctionRef<bool(std::size_t, bool)> keep,
                      FunctionRef<void(agents::Rows)> emit) const {
  const std::size_t batch_rows = std::clamp<std::size_t>(
      batch_bytes / (widest_row_bytes_ + widest_row_bytes(rows)), 1, kMaxBatchRows);
  std::vector<std::uint32_t> ids;
  keys_.find(columns_at(rows, shape_.probe_keys), ids);

  std::vector<std::uint32_t> probe_rows;
  std::vector<std::uint32_t> build_rows;
  probe_rows.reserve(std::min(batch_rows, ids.size()));
  build_rows.reserve(probe_rows.capacity());
  const auto pair = [&](std::uint32_t probe_row, std::uint32_t build_row) {
    probe_rows.push_back(probe_row);
    build_rows.push_back(build_row);
    if (probe_rows.size() < batch_rows) return;
    emit_pairs(rows, probe_rows, build_rows, emit);
    probe_rows.clear();
    build_rows.clear();
  };
  for (std::uint32_t row = 0; row < ids.size(); ++row) {
    const bool matched = ids[row] != kNone;
    if (outer_ == Outer::kProbe && keep(row, matched) && !matched) {
      pair(row, static_cast<std::uint32_t>(agents::row_count(build_) - 1));
    }
    if (!matched) continue;
    if (outer_ == Outer::kBuild && !matched_keys_[ids[row]]) matched_keys_[ids[row]] = true;
    if (first_.empty()) {
      pair(row, ids[row]);
      continue;
    }
    for (std::uint32_t other = first_[ids[row]]; other != kNone; other = next_[other]) {
      pair(row, other);
    }
  }
  if (!probe_rows.empty()) emit_pairs(rows, probe_rows, build_rows, emit);
}

Columns JoinTable::unmatched() const {
  std::vector<std::uint32_t> ids;
  keys_.find(columns_at(build_, shape_.build_keys), ids);
  std::vector<std::uint32_t> picked;
  for (std::uint32_t row = 0; row < ids.size(); ++row) {
    if (!matched_keys_[ids[row]]) picked.push_back(row);
  }
  Columns rows;
  for (const Column& column : build_) {
    agents::append_picked(rows.emplace_back(Column{.type = column.type}), column, picked);
  }
  return rows;
}

void JoinTable::emit_pairs(const Columns& rows, agents::Indices probe_rows,
                           agents::Indices build_rows, FunctionRef<void(agents::Rows)> emit) const {
  // When each row has one match, as in a look-up, its own columns need no copy.
  const bool whole = probe_rows.size() == agents::row_count(rows) && is_identity(probe_rows);
  Columns picked(shape_.outputs.size());
  std::vector<const Column*> joined;
  for (const auto [from_build, column] : shape_.outputs) {
    const Column& from = (from_build ? build_ : rows)[column];
    Column& to = picked[joined.size()];
    to.type = from.type;
    joined.push_back(whole && !from_build ? &from : &to);
    if (joined.back() == &to) agents::append_picked(to, from, from_build ? build_rows : probe_rows);
  }
  emit(joined);
}

}  // namespace farheap::frame
