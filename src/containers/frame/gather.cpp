// Rows by position. Only the objects that hold them are read, and servers send only those rows.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "containers/frame/operators.hpp"
#include "containers/frame/row_scan.hpp"
#include "containers/frame/table.hpp"

namespace farheap::frame {
namespace {

/// Every request of a call carries all of the call's row numbers.
constexpr std::size_t kRowsACall = 2048;

}  // namespace

Batch gather(const Job& job, std::span<const std::uint64_t> rows, std::size_t limit_bytes) {
  if (job.source.is_map() || !job.plan.filters.empty()) {
    throw UsageError(
        "the rows of a map or a filtered view have no positions; collect() them first");
  }
  std::vector<std::uint64_t> wanted(rows.begin(), rows.end());
  std::ranges::sort(wanted);
  wanted.erase(std::ranges::unique(wanted).begin(), wanted.end());
  if (!wanted.empty() && wanted.back() >= job.source.extent.rows) {
    throw InvalidArgument(
        fmt::format("there is no row {} among {} rows", wanted.back(), job.source.extent.rows));
  }

  Batch found(job.schema);
  std::atomic<std::size_t> found_bytes = 0;
  const std::size_t calls = (wanted.size() + kRowsACall - 1) / kRowsACall;
  run_ordered(calls, job.resources.threads,
              [&](unsigned /*thread*/, std::uint64_t call) -> Delivery {
                const auto rest = std::span(wanted).subspan(call * kRowsACall);
                const auto some = rest.first(std::min(kRowsACall, rest.size()));
                Job part = job;
                if (calls > 1) part.resources = job.resources.one_thread();
                part.plan.rows.emplace(some.begin(), some.end());
                part.only = parts_holding(job.source, some);
                agents::Columns got = agents::empty_columns(job.plan.output_types());
                const bool fits = visit_rows(part, [&](const agents::Columns& batch) {
                  if ((found_bytes += agents::decoded_bytes(batch)) > limit_bytes) throw StopScan();
                  agents::append_all(got, agents::borrow(batch));
                });
                if (!fits) throw StopScan();
                return [&found, got = std::move(got)] {
                  agents::append_all(found.columns, agents::borrow(got));
                };
              });
  if (found.size() != wanted.size()) throw UsageError("the vector shrank during gather()");

  std::vector<std::uint32_t> order(rows.size());
  std::ranges::transform(rows, order.begin(), [&](std::uint64_t row) {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(wanted, row) - wanted.begin());
  });
  Batch result(job.schema);
  agents::append_picked(result.columns, agents::borrow(found.columns), order);
  return result;
}

}  // namespace farheap::frame
