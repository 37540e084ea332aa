#include "frame/query/bulk_rows.hpp"

#include <algorithm>
#include <utility>

#include "frame/query/parallel.hpp"

namespace farheap::frame {

using agents::Columns;

// A column at a time, which stays in the processor's cache and is the only one held twice.
Columns pick_from_runs(std::vector<Columns> runs, agents::Indices picked, unsigned threads) {
  const std::size_t width = runs.front().size();
  const std::size_t step =
      std::max(kLeastThreadCells / (picked.size() + 1), width / (std::size_t{2} * threads)) + 1;
  Columns result(width);
  Columns joined(threads);
  run_ordered((width + step - 1) / step, threads, [&](unsigned thread, std::uint64_t item) {
    Column& whole = joined[thread];
    for (std::size_t i = item * step; i < std::min(width, (item + 1) * step); ++i) {
      whole.clear();
      result[i].type = whole.type = runs.front()[i].type;
      for (Columns& run : runs) {
        const Column part = std::move(run[i]);
        agents::append_range(whole, part, 0, part.size());
      }
      agents::append_picked(result[i], whole, picked);
    }
    return nullptr;
  });
  return result;
}

// Each slice ends in a group that is not full, so it has a dozen or more.
std::size_t slice_rows(const Columns& rows) {
  constexpr std::size_t kMostRows = 4 * agents::kMaxGroupRows;
  constexpr std::size_t kSliceBytes = std::size_t{4} << 20;
  const std::size_t row_bytes = agents::decoded_bytes(rows) / (agents::row_count(rows) + 1) + 1;
  return std::min(kSliceBytes / row_bytes + 1, kMostRows);
}

void pack_slices(const Columns& rows, unsigned threads, FunctionRef<void(PackedRows)> take) {
  const std::vector<const Column*> columns = agents::borrow(rows);
  const std::size_t count = agents::row_count(rows);
  const std::size_t slices = std::max<std::size_t>(count / slice_rows(rows), 1);
  std::vector<agents::GroupEncoder> encoders(threads);
  run_ordered(slices, threads, [&](unsigned thread, std::uint64_t i) -> Delivery {
    PackedRows packed{
        pack_groups(columns, i * count / slices, (i + 1) * count / slices, encoders[thread])};
    if (packed.groups.empty()) return nullptr;
    return [take, packed = std::move(packed)]() mutable { take(std::move(packed)); };
  });
}

}  // namespace farheap::frame
