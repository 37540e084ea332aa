#include "frame/model.hpp"

#include <algorithm>
#include <map>

#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

Row pick(const Row& row, const std::vector<std::size_t>& columns) {
  Row picked;
  for (const std::size_t column : columns) picked.push_back(row[column]);
  return picked;
}

std::string show(const Row& row) {
  std::string text;
  for (const Cell& cell : row) {
    const auto* time = std::get_if<Timestamp>(&cell);
    text += time != nullptr ? std::to_string(time->time_since_epoch().count())
                            : ::testing::PrintToString(cell);
    text += ' ';
  }
  return text;
}

}  // namespace

const Schema& sample_schema() {
  static const Schema schema = {{"id", ColumnType::kInt64},    {"kind", ColumnType::kInt64},
                                {"user", ColumnType::kInt64},  {"price", ColumnType::kFloat64},
                                {"note", ColumnType::kString}, {"time", ColumnType::kTimestamp},
                                {"paid", ColumnType::kBool}};
  return schema;
}

Row sample_row(std::uint64_t seed, std::int64_t id) {
  std::array<std::uint64_t, 8> words{};
  pattern(seed * 1'000'003 + id, sizeof words).copy(reinterpret_cast<char*>(&words), sizeof words);
  const auto below = [&](std::size_t word, std::uint64_t bound) {
    return static_cast<std::int64_t>((words[word] >> 16) % bound);
  };
  // Stretches of repeated and of unique notes exercise both of the string encodings.
  const bool repeats = id / 3000 % 3 == 0;
  Row row = {
      id,
      below(kKind, 7) - (id / 5000 % 2),
      below(kUser, 20'000) * 461'168'601'842'738 - 4'611'686'018'427'387'904,
      static_cast<double>(below(kPrice, 4000) - 500) / 4,
      repeats ? pattern(below(kNote, 9), below(kNote, 9)) : pattern(words[kNote], below(0, 400)),
      Timestamp(std::chrono::seconds(below(kTime, 4'000'000'000) - 1'000'000'000)),
      below(kPaid, 3) == 0};
  for (std::size_t column = kKind; column < row.size(); ++column) {
    if ((words[7] >> (8 * column)) % 16 == 0 && id / 2000 % 4 != 1) row[column] = {};
  }
  return row;
}

Table sample_table(std::uint64_t seed, std::int64_t first, std::int64_t count) {
  Table rows;
  for (std::int64_t id = first; id < first + count; ++id) rows.push_back(sample_row(seed, id));
  return rows;
}

Batch batch_of(const Schema& schema, const Table& rows) {
  Batch batch(schema);
  for (const Row& row : rows) batch.push_back(row);
  return batch;
}

Table table_of(const Batch& batch) {
  Table rows;
  for (std::size_t row = 0; row < batch.size(); ++row) rows.push_back(batch.row(row));
  return rows;
}

Table filtered(const Table& rows, const std::function<bool(const Row&)>& keep) {
  Table kept;
  std::ranges::copy_if(rows, std::back_inserter(kept), keep);
  return kept;
}

Table projected(const Table& rows, const std::vector<std::size_t>& columns) {
  Table result;
  for (const Row& row : rows) result.push_back(pick(row, columns));
  return result;
}

Table grouped(const Table& rows, const std::vector<std::size_t>& keys, std::size_t value) {
  std::map<Row, std::vector<Cell>> groups;
  if (keys.empty()) groups[{}];
  for (const Row& row : rows) groups[pick(row, keys)].push_back(row[value]);
  Table result;
  for (auto& [key, cells] : groups) {
    Row& row = result.emplace_back(key);
    row.emplace_back(std::ssize(cells));
    std::erase_if(cells, is_null);
    double sum = 0;
    for (const Cell& cell : cells) sum += std::get<double>(cell);
    row.insert(row.end(), {std::ssize(cells), sum, {}, {}, {}});
    if (cells.empty()) continue;
    row.resize(row.size() - 3);
    row.insert(row.end(), {sum / cells.size(), std::ranges::min(cells), std::ranges::max(cells)});
  }
  return result;
}

std::vector<NamedAggregate> all_aggregates(const std::string& value) {
  return {{"rows", count_rows()},      {"count", col(value).count()}, {"sum", col(value).sum()},
          {"mean", col(value).mean()}, {"min", col(value).min()},     {"max", col(value).max()}};
}

Table sorted(Table rows, const std::vector<ModelKey>& keys) {
  std::stable_sort(rows.begin(), rows.end(), [&](const Row& a, const Row& b) {
    for (const auto [column, descending] : keys) {
      if (a[column] == b[column]) continue;
      if (is_null(a[column]) || is_null(b[column])) return is_null(b[column]);
      return (a[column] < b[column]) != descending;
    }
    return false;
  });
  return rows;
}

Table joined(const Table& left, std::size_t left_key, const Table& right, JoinKind kind) {
  std::multimap<Cell, const Row*> index;
  for (const Row& row : right) {
    if (!is_null(row[0])) index.emplace(row[0], &row);
  }
  Table result;
  for (const Row& row : left) {
    const auto [first, last] = index.equal_range(row[left_key]);
    for (auto match = first; match != last; ++match) {
      Row& pair = result.emplace_back(row);
      pair.insert(pair.end(), match->second->begin() + 1, match->second->end());
    }
    if (first == last && kind == JoinKind::kLeft) {
      result.emplace_back(row).resize(row.size() + right.at(0).size() - 1);
    }
  }
  return result;
}

::testing::AssertionResult same_rows(const Table& actual, const Table& expected) {
  const auto [got, wanted] = std::ranges::mismatch(actual, expected);
  if (got == actual.end() && wanted == expected.end()) return ::testing::AssertionSuccess();
  return ::testing::AssertionFailure()
         << actual.size() << " rows for " << expected.size() << "; row " << got - actual.begin()
         << " is\n"
         << (got == actual.end() ? "missing" : show(*got)) << "\nand should be\n"
         << (wanted == expected.end() ? "absent" : show(*wanted));
}

::testing::AssertionResult same_rows_in_any_order(Table actual, Table expected) {
  std::sort(actual.begin(), actual.end());
  std::sort(expected.begin(), expected.end());
  return same_rows(actual, expected);
}

std::string refusal(const std::function<void()>& call) {
  try {
    call();
  } catch (const InvalidArgument& error) {
    return error.what();
  }
  return "nothing was thrown";
}

}  // namespace farheap::testing
