// The plainest possible dataframe, a row at a time in RAM, for tests to compare answers with.
#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <functional>
#include <ostream>
#include <string>
#include <vector>

#include "farheap/dataframe.hpp"

namespace farheap {

inline void PrintTo(const Cell& cell, std::ostream* out) {  // NOLINT(readability-identifier-naming)
  std::visit([&](const auto& value) { *out << ::testing::PrintToString(value); }, cell);
  *out << " (alternative " << cell.index() << ')';
}

}  // namespace farheap

namespace farheap::testing {

using Row = std::vector<Cell>;
using Table = std::vector<Row>;

/// The columns of `sample_row`. Its floats are multiples of 1/4, so their sums are exact in any
/// order.
enum SampleColumn : std::uint8_t { kId, kKind, kUser, kPrice, kNote, kTime, kPaid };
const Schema& sample_schema();
/// It depends only on its arguments. Every column but the first has nulls.
Row sample_row(std::uint64_t seed, std::int64_t id);
Table sample_table(std::uint64_t seed, std::int64_t first, std::int64_t count);

Batch batch_of(const Schema& schema, const Table& rows);
Table table_of(const Batch& batch);
inline Table table_of(const FrameView& view) { return table_of(view.to_batch()); }
inline bool is_null(const Cell& cell) { return cell.index() == 0; }

Table filtered(const Table& rows, const std::function<bool(const Row&)>& keep);
Table projected(const Table& rows, const std::vector<std::size_t>& columns);
/// The keys, and then the count of rows and the count, sum, mean, minimum and maximum of `value`.
Table grouped(const Table& rows, const std::vector<std::size_t>& keys, std::size_t value);
/// The same aggregates, for a frame.
std::vector<NamedAggregate> all_aggregates(const std::string& value);
struct ModelKey {
  std::size_t column;
  bool descending = false;
};
Table sorted(Table rows, const std::vector<ModelKey>& keys);
/// The right side's key is its first column.
Table joined(const Table& left, std::size_t left_key, const Table& right, JoinKind kind);

::testing::AssertionResult same_rows(const Table& actual, const Table& expected);
::testing::AssertionResult same_rows_in_any_order(Table actual, Table expected);

/// The message of the `InvalidArgument` that `call` throws.
std::string refusal(const std::function<void()>& call);

}  // namespace farheap::testing
