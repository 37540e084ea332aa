#include "frame/query/splitters.hpp"

#include <algorithm>
#include <bit>
#include <ranges>

namespace farheap::frame {
namespace {
constexpr std::size_t kMostStartBytes = 4096;
}  // namespace

Splitters::Splitters(const agents::RowOrder& order, const agents::Columns& sample,
                     std::size_t most_ranges)
    : order_(order) {
  const std::size_t sampled = agents::row_count(sample);
  const std::size_t ranges = std::min(most_ranges, sampled);
  const std::vector<std::uint32_t> sorted = order.positions(agents::borrow(sample));
  std::vector<std::uint32_t> picked;
  for (std::size_t i = 1; i < ranges; ++i) {
    picked.push_back(sorted[i * sampled / ranges]);
  }
  for (const Column& column : sample) {
    agents::append_picked(rows_.emplace_back(Column{.type = column.type}), column, picked);
  }
  const Column& key = rows_[order.first_column()];
  if (key.type == ColumnType::kString) {
    std::size_t last = key.size() - 1;
    while (last > 0 && key.is_null(last)) --last;
    usual_start_ = agents::common_start(key.text(0).substr(0, kMostStartBytes), key.text(last));
  }
  order.prefixes(key, prefixes_, usual_start_);
  prefixes_.resize(std::bit_ceil(ranges), UINT64_MAX);
}

std::vector<std::uint32_t> Splitters::range_of_each(agents::Rows rows) const {
  std::vector<std::uint64_t> prefixes;
  order_.prefixes(*rows[order_.first_column()], prefixes, usual_start_);
  // One step of every row's binary search at a time, so that no step waits for the last.
  std::vector<std::uint32_t> passed(prefixes.size());
  for (auto step = static_cast<std::uint32_t>(prefixes_.size() / 2); step > 0; step /= 2) {
    for (std::size_t row = 0; row < passed.size(); ++row) {
      passed[row] +=
          step & -static_cast<std::uint32_t>(prefixes_[passed[row] + step - 1] < prefixes[row]);
    }
  }
  const std::vector<const Column*> splitters = agents::borrow(rows_);
  const auto count = static_cast<std::uint32_t>(agents::row_count(rows_));
  for (std::size_t row = 0; row < passed.size(); ++row) {
    if (prefixes_[passed[row]] != prefixes[row]) continue;
    const auto is_reached = [&](std::uint32_t splitter) {
      return prefixes_[splitter] == prefixes[row] && !order_.less(rows, row, splitters, splitter);
    };
    const auto later = std::views::iota(passed[row], count);
    passed[row] +=
        static_cast<std::uint32_t>(std::ranges::partition_point(later, is_reached) - later.begin());
  }
  return passed;
}

}  // namespace farheap::frame
