#include "scenarios/frame_operations/tables.hpp"

#include <fmt/format.h>

#include <numeric>
#include <utility>

#include "harness/random.hpp"

namespace farheap::bench {
namespace {

constexpr std::size_t kWideColumns = 500;

std::vector<std::uint64_t> shuffled_numbers(std::uint64_t count, Random& random) {
  std::vector<std::uint64_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  for (; count > 1; --count) std::swap(numbers[count - 1], numbers[random.below(count)]);
  return numbers;
}

std::int64_t sparse_id(std::uint64_t number) { return static_cast<std::int64_t>(scatter(number)); }

}  // namespace

Batch make_mixed_table(std::uint64_t rows) {
  using enum ColumnType;
  Batch table({{"id", kInt64},
               {"few", kInt64},
               {"many", kInt64},
               {"sparse", kInt64},
               {"skewed", kInt64},
               {"price", kFloat64},
               {"real", kFloat64},
               {"word", kString},
               {"name", kString},
               {"time", kTimestamp}});
  Random random(1);
  for (const std::uint64_t number : shuffled_numbers(rows, random)) {
    const std::uint64_t key = number / kRowsAKey;
    auto column = table.columns.begin();
    column++->push_int(sparse_id(number));
    column++->push_int(static_cast<std::int64_t>(number % kFewKeys));
    column++->push_int(static_cast<std::int64_t>(key * 7));
    key % 2 == 0 ? column++->push_null() : column++->push_int(static_cast<std::int64_t>(key * 7));
    column++->push_int(sparse_id(number % 2 == 0 ? 0 : number));
    column++->push_float(static_cast<double>(random.below(100'000)) / 100);
    column++->push_float(random.exponential(1));
    column++->push_text(fmt::format("w{:x}", scatter(number % kWordKeys) >> 24));
    column++->push_text(fmt::format("customer/{:016x}", scatter(key)));
    column->push_int(static_cast<std::int64_t>(1'500'000'000 + random.below(200'000'000)) *
                     1'000'000);
  }
  return table;
}

Batch make_wide_table(std::uint64_t rows) {
  Schema schema = {{"id", ColumnType::kInt64}, {"few", ColumnType::kInt64}};
  while (schema.size() < kWideColumns) {
    schema.push_back({fmt::format("c{}", schema.size()), ColumnType::kFloat64});
  }
  Batch table(schema);
  Random random(2);
  for (const std::uint64_t number : shuffled_numbers(rows, random)) {
    table.columns[0].push_int(sparse_id(number));
    table.columns[1].push_int(static_cast<std::int64_t>(number % kFewKeys));
    for (std::size_t i = 2; i < kWideColumns; ++i) {
      table.columns[i].push_float(static_cast<double>(random.below(100'000)) / 1000);
    }
  }
  return table;
}

Batch make_long_table(std::uint64_t rows) {
  Batch table({{"id", ColumnType::kInt64}, {"text", ColumnType::kString}});
  Random random(3);
  for (const std::uint64_t number : shuffled_numbers(rows, random)) {
    std::string text(200, 'p');
    Random words(number / kRowsAKey);
    for (std::uint64_t left = 10 + words.below(80); left > 0; --left) {
      text += fmt::format("{:x}, ", words.next());
    }
    table.columns[0].push_int(sparse_id(number));
    table.columns[1].push_text(text);
  }
  return table;
}

}  // namespace farheap::bench
