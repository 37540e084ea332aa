// Rows by position. Only the objects that hold them are read, and servers send only those rows.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "agents/word_sort.hpp"
#include "frame/query/bulk_rows.hpp"
#include "frame/query/operators.hpp"
#include "frame/query/row_scan.hpp"
#include "frame/query/table.hpp"

namespace farheap::frame {
namespace {

using agents::Columns;

/// Every request of a call carries all of the call's row numbers.
constexpr std::size_t kRowsACall = 2048;

struct Wanted {
  explicit Wanted(std::span<const std::uint64_t> asked) : places(asked.size()) {
    std::vector<agents::RowWord> entries(asked.size());
    for (std::uint32_t i = 0; i < entries.size(); ++i) entries[i] = {asked[i], i};
    std::vector<agents::RowWord> scratch;
    agents::sort_by_word(entries, scratch);
    for (const agents::RowWord& entry : entries) {
      if (rows.empty() || rows.back() != entry.word) rows.push_back(entry.word);
      places[entry.row] = static_cast<std::uint32_t>(rows.size() - 1);
    }
  }

  /// Ascending, and each once.
  std::vector<std::uint64_t> rows;
  /// Where among those each row that was asked for is.
  std::vector<std::uint32_t> places;
};

/// These ascending rows, in several runs.
std::vector<Columns> read_rows(const Job& job, std::span<const std::uint64_t> rows,
                               std::size_t limit_bytes) {
  const std::size_t call_rows = std::min(
      kRowsACall,
      std::max(kLeastThreadCells / job.schema.size(), rows.size() / job.resources.threads + 1));
  std::vector<Columns> runs((rows.size() + call_rows - 1) / call_rows);
  std::atomic<std::size_t> bytes = 0;
  run_ordered(runs.size(), job.resources.threads, [&](unsigned /*thread*/, std::uint64_t call) {
    const auto rest = rows.subspan(call * call_rows);
    const auto some = rest.first(std::min(call_rows, rest.size()));
    Job part = job;
    if (runs.size() > 1) part.resources = job.resources.one_thread();
    part.plan.rows.emplace(some.begin(), some.end());
    part.only = PartList(parts_holding(job.source, some));
    Columns& run = runs[call] = agents::empty_columns(job.plan.output_types());
    agents::reserve_rows(run, some.size());
    const bool fits = visit_rows(part, [&](const Columns& batch) {
      if ((bytes += agents::decoded_bytes(batch)) > limit_bytes) throw StopScan();
      agents::append_all(run, agents::borrow(batch));
    });
    if (!fits) throw StopScan();
    if (agents::row_count(run) != some.size()) {
      throw UsageError("the vector shrank during gather()");
    }
    return nullptr;
  });
  return runs;
}

}  // namespace

Batch gather(const Job& job, std::span<const std::uint64_t> rows, std::size_t limit_bytes) {
  if (job.source.is_map() || !job.plan.filters.empty()) {
    throw UsageError(
        "the rows of a map or a filtered view have no positions; collect() them first");
  }
  Batch result(job.schema);
  if (rows.empty()) return result;
  const Wanted wanted(rows);
  const std::uint64_t first = job.source.dropped.rows;
  if (wanted.rows.front() < first) {
    throw InvalidArgument(fmt::format("row {} has been dropped, and the first is now {}",
                                      wanted.rows.front(), first));
  }
  if (wanted.rows.back() - first >= job.source.extent.rows) {
    throw InvalidArgument(fmt::format("there is no row {} among {} rows", wanted.rows.back(),
                                      job.source.extent.rows));
  }
  result.columns = pick_from_runs(read_rows(job, wanted.rows, limit_bytes), wanted.places,
                                  job.resources.threads);
  return result;
}

}  // namespace farheap::frame
